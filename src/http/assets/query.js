// The query form. Its fields are the page's URL parameters, so a query can be bookmarked or shared.

import { createElement, fetchBody, formatCount, formatQueryString, getElement, setMessage } from "./page.js";
import { VirtualTable } from "./virtual_table.js";

const ERROR_SENTENCES = {
  unavailable: "Some of these records cannot be reached right now, so none are shown. Try again shortly.",
  overloaded: "The cluster is too busy to answer. Try again shortly.",
  permission_denied: "You do not have permission to read these records.",
};

const form = getElement("query");
const downloadButton = getElement("download");
const table = new VirtualTable(getElement("records"));
// Identifies the latest query. The answer to any earlier one is discarded.
let queryNumber = 0;

function formatError({ code, message }) {
  const sentence = ERROR_SENTENCES[code] ?? message[0].toUpperCase() + message.slice(1);
  return sentence.endsWith(".") ? sentence : `${sentence}.`;
}

// Turns "2027-01-08T06:00:00+01:00" into "2027-01-08 06:00:00".
const shortenTimes = (text) => text.replace(/(\d{4}-\d\d-\d\d)T([\d:.]+)[+-]\d\d:\d\d/g, "$1 $2");

function clearResult() {
  table.setContent([], []);
  downloadButton.hidden = true;
  setMessage("query-status", "", false);
  return ++queryNumber;
}

function showRows({ columns, rows }, timeZone) {
  const timeIndex = columns.indexOf("time");
  if (timeIndex >= 0) {
    columns[timeIndex] = `time (${timeZone})`;
    for (const row of rows) row[timeIndex] = shortenTimes(row[timeIndex]);
  }
  table.setContent(columns, rows);
}

// Replaces the times by the keys that they resolved to, since "2h ago" would now mean other keys.
function pinRange({ time_zone, limit, reverse }, { from, from_base64, to, to_base64 }) {
  return { time_zone, limit, reverse, from, from_base64, to, to_base64 };
}

async function downloadCsv(parameters, fileName) {
  try {
    const csv = await fetchBody("blob", "v1/records", { ...parameters, columns: "all", format: "csv" });
    // Without a byte order mark, Excel does not read the file as UTF-8.
    const href = URL.createObjectURL(new Blob(["\ufeff", csv], { type: csv.type }));
    createElement("a", { href, download: fileName }).click();
    setTimeout(URL.revokeObjectURL, 60000, href);
  } catch (error) {
    setMessage("query-status", `The download failed. ${formatError(error)}`, true);
  }
}

async function runQuery(query) {
  const number = clearResult();
  const showStatus = (text, failed = false) => number === queryNumber && setMessage("query-status", text, failed);
  if (!query.route && !query.prefix && !query.limit) return showStatus("Enter a route or a key prefix.", true);
  showStatus("Searching…");
  try {
    const result = await fetchBody("json", "v1/records", { ...query, columns: "all" });
    if (number !== queryNumber) return;
    showRows(result, query.time_zone);
    const pinned = pinRange(query, result);
    downloadButton.onclick = () => downloadCsv(pinned, `${query.route.trim() || "records"}.csv`);
    downloadButton.hidden = !result.count;

    const range = result.description ? ` of ${shortenTimes(result.description)} (${query.time_zone})` : "";
    const describeCount = (count) => `${formatCount(count)} ${count === 1 ? "record" : "records"}${range}.`;
    if (!query.limit || result.count < Number(query.limit)) return showStatus(describeCount(result.count));
    const part = query.reverse ? "The last" : "The first";
    showStatus(`${part} ${describeCount(result.count)}`);
    if (!query.route && !query.prefix) return; // Counting would read the whole cluster.
    const total = await fetchBody("json", "v1/records", { ...pinned, limit: "", count: true }).catch(() => null);
    showStatus(total ? `${part} ${formatCount(result.count)} of ${describeCount(total.count)}` :
      `${part} ${describeCount(result.count)} The total is unknown.`);
  } catch (error) {
    showStatus(formatError(error), true);
  }
}

const readForm = () => Object.fromEntries(new FormData(form));

function loadQueryFromUrl() {
  const parameters = new URLSearchParams(location.search);
  const localZone = Intl.DateTimeFormat().resolvedOptions().timeZone;
  const zone = parameters.get("time_zone") || localZone;
  const zones = new Set([zone, localZone, "UTC", ...Intl.supportedValuesOf("timeZone")]);
  form.elements.time_zone.replaceChildren(...[...zones].map((name) => new Option(name, name)));
  for (const input of form.querySelectorAll("input")) {
    if (input.type === "checkbox") input.checked = parameters.get(input.name) === input.value;
    else input.value = parameters.get(input.name) ?? "";
  }
  if (location.search) runQuery(readForm());
  else clearResult();
}

export function startQueryForm() {
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    const search = `?${formatQueryString(readForm())}`;
    if (search !== location.search) history.pushState(null, "", search);
    runQuery(readForm());
  });
  addEventListener("popstate", loadQueryFromUrl);
  loadQueryFromUrl();
}
