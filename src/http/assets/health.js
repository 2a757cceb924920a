// Polls /v1/status, and shows a health status only while the latest answer is recent.

import { renderCluster } from "./cluster_view.js";
import { markUnavailableRanges } from "./heat_map.js";
import { fetchBody, getElement, refreshRepeatedly } from "./page.js";

// The delay does not depend on a poll's duration: a poll is slow exactly when a node has failed.
const POLL_DELAY_MS = 2000;
const MAX_POLL_MS = 4000;

let status = null;
let statusTime = Date.now(); // Unlike performance.now(), it advances while the computer sleeps.
let pollError = null;

// Returns the text and the class of the health status.
function getHealthStatus(ageMs) {
  if (pollError && pollError.code !== "no_response") return ["Unknown: the status request failed", "unknown"];
  if (pollError || ageMs > POLL_DELAY_MS + MAX_POLL_MS) {
    return [`Unknown: no recent status from ${location.host}`, "unknown"];
  }
  if (!status) return ["Loading…", "unknown"];
  const [worst, ...others] = status.problems;
  if (!worst) return ["Healthy", "healthy"];
  return [worst.message + (others.length ? ` (and ${others.length} more)` : ""), worst.severity];
}

function renderHealth() {
  const ageMs = Date.now() - statusTime;
  const [textContent, className] = getHealthStatus(ageMs);
  const element = getElement("health");
  // A screen reader announces every assignment.
  if (element.textContent !== textContent) Object.assign(element, { textContent, className });
  element.title = pollError?.message ?? textContent;
  document.body.classList.toggle("stale", className === "unknown");
  if (status) getElement("age").textContent = `Figures are ${Math.round(ageMs / 1000)} s old`;
}

async function pollStatus() {
  try {
    status = await fetchBody("json", "v1/status");
    [statusTime, pollError] = [Date.now(), null];
    renderCluster(status);
    markUnavailableRanges(status);
  } catch (error) {
    pollError = error;
  }
  renderHealth();
}

export function startHealthMonitor() {
  refreshRepeatedly(pollStatus, () => POLL_DELAY_MS);
  setInterval(renderHealth, 500);
}
