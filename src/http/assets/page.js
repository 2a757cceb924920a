// Helpers of all dashboard modules. Keys, values and names come from users, so they reach the page
// only through textContent.

export const getElement = (id) => document.getElementById(id);
export const formatCount = (count) => count.toLocaleString("en");
export const sumValues = (items, name) => items.reduce((sum, item) => sum + item[name], 0);

export function formatBytes(bytes) {
  const exponent = Math.min(4, Math.floor(Math.log2(Math.max(bytes, 1)) / 10));
  const unit = ["B", "KiB", "MiB", "GiB", "TiB"][exponent];
  return `${(bytes / 1024 ** exponent).toFixed(exponent ? 1 : 0)} ${unit}`;
}

export function formatField(object, name) {
  const encoded = object[`${name}_base64`];
  return encoded === undefined ? object[name] : `base64:${encoded}`;
}

export const formatRange = (first, last) =>
  `[${formatField(first, "low") || "start"}, ${formatField(last, "high") ?? "end"})`;

export function createElement(tag, properties, children = []) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

export function setMessage(id, textContent, failed) {
  Object.assign(getElement(id), { textContent }).classList.toggle("failed", failed);
}

// `columns` maps each heading to a function that formats an item's cell.
export function renderTable(id, items, columns, isFailed = () => false) {
  const createCells = (tag, texts) => texts.map((textContent) => createElement(tag, { textContent }));
  const rows = items.map((item) => createElement(
    "tr", { className: isFailed(item) ? "failed" : "" },
    createCells("td", Object.values(columns).map((format) => format(item)))));
  if (rows.length) rows.unshift(createElement("tr", {}, createCells("th", Object.keys(columns))));
  getElement(id).replaceChildren(...rows);
}

export const formatQueryString = (parameters) =>
  new URLSearchParams(Object.entries(parameters).filter(([, value]) => value)).toString();

// Returns the body as `bodyType`: "json" or "text". An error has the API's `code`, or the
// code "no_response". `signal` cancels the request.
export async function fetchBody(bodyType, path, parameters = {}, { timeoutMs = 45000, signal } = {}) {
  let failure;
  try {
    const signals = [AbortSignal.timeout(timeoutMs), signal].filter(Boolean);
    const response = await fetch(`${path}?${formatQueryString(parameters)}`,
      { signal: AbortSignal.any(signals), cache: "no-store", headers: { "X-Requested-With": "dashboard" } });
    if (response.ok) return await response[bodyType]();
    failure = await response.json();
  } catch {
    failure = { code: "no_response", message: `The node ${location.host} does not answer.` };
  }
  throw Object.assign(new Error(failure.message), { code: failure.code });
}

// Runs `refresh` while the page is visible. `getDelayMs` maps its duration to the following delay.
export async function refreshRepeatedly(refresh, getDelayMs) {
  for (;;) {
    const startTime = performance.now();
    await refresh().catch(reportError);
    await new Promise((resolve) => setTimeout(resolve, getDelayMs(performance.now() - startTime)));
    while (document.hidden) {
      await new Promise((resolve) => document.addEventListener("visibilitychange", resolve, { once: true }));
    }
  }
}
