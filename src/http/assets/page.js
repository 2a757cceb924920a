// Helpers of all dashboard modules. Keys, values and names come from users, so they reach the page
// only through textContent.

const MAX_UNWRAPPED_CHARACTERS = 32;
const ERROR_SENTENCES = {
  unavailable: "Some of these records cannot be reached right now. Try again shortly.",
  overloaded: "The cluster is too busy to answer. Try again shortly.",
  permission_denied: "You do not have permission to read these records.",
};

export const getElement = (id) => document.getElementById(id);
export const formatCount = (count) => count.toLocaleString("en");
export const sumValues = (items, name) => items.reduce((sum, item) => sum + item[name], 0);

export function formatBytes(bytes) {
  const exponent = Math.min(4, Math.floor(Math.log2(Math.max(bytes, 1)) / 10));
  const unit = ["B", "KiB", "MiB", "GiB", "TiB"][exponent];
  return `${(bytes / 1024 ** exponent).toFixed(exponent ? 1 : 0)} ${unit}`;
}

export function describeFailure({ code, message }) {
  const sentence = ERROR_SENTENCES[code] ?? message[0].toUpperCase() + message.slice(1);
  return sentence.endsWith(".") ? sentence : `${sentence}.`;
}

export function formatField(object, name) {
  const encoded = object[`${name}_base64`];
  return encoded === undefined ? object[name] : `base64:${encoded}`;
}

// Returns a string with one character for each byte, so that it compares like a key, or null.
export function getFieldBytes(object, name) {
  const encoded = object[`${name}_base64`];
  if (encoded !== undefined) return atob(encoded);
  return typeof object[name] === "string" ? String.fromCharCode(...new TextEncoder().encode(object[name])) : null;
}

export const formatRange = (first, last) =>
  `[${formatField(first, "low") || "start"}, ${formatField(last, "high") ?? "end"})`;

export function createElement(tag, properties, children = []) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

// An assignment would end a selection of the text, and make a screen reader announce it again.
export function setText(element, text) {
  if (element.textContent !== String(text)) element.textContent = text;
}

export function setMessage(id, text, failed) {
  setText(getElement(id), text);
  getElement(id).classList.toggle("failed", failed);
}

// Gives `parent` one child for each of `items`. An item whose key it had before keeps its element, so
// that a refresh keeps the focus and the selected text. `updateElement` runs for every item.
export function reconcileItems(parent, items, getKey, createItemElement, updateElement) {
  const unusedElements = new Map([...parent.children].map((element) => [element.itemKey, element]));
  const elements = items.map((item, index) => {
    const itemKey = getKey(item, index);
    const element = unusedElements.get(itemKey) ?? Object.assign(createItemElement(item), { itemKey });
    unusedElements.delete(itemKey);
    updateElement(element, item, index);
    return element;
  });
  const usedElements = new Set(elements);
  for (const element of [...parent.children]) if (!usedElements.has(element)) element.remove();
  // To move an element ends its selection, so the others move around a selected one.
  elements.reduceRight((next, element) => {
    const isPlaced = element.parentNode === parent &&
      (element.nextSibling === next || getSelection().containsNode(element, true));
    if (!isPlaced) parent.insertBefore(element, next);
    return element;
  }, null);
}

// `columns` maps each heading to a function that formats an item's cell. The first one identifies it.
export function renderTable(id, items, columns, isFailed = () => false) {
  const rows = items.map((item) =>
    ({ tag: "td", failed: isFailed(item), texts: Object.values(columns).map((format) => String(format(item))) }));
  if (rows.length) rows.unshift({ tag: "th", failed: false, texts: Object.keys(columns) });
  const updateCell = (cell, text) => {
    setText(cell, text);
    cell.classList.toggle("long", text.length > MAX_UNWRAPPED_CHARACTERS);
  };
  reconcileItems(getElement(id), rows, ({ tag, texts }) => tag + texts[0], () => createElement("tr", {}),
    (element, { tag, failed, texts }) => {
      element.classList.toggle("failed", Boolean(failed));
      reconcileItems(element, texts, (_, index) => index, () => createElement(tag, {}), updateCell);
    });
}

// An array repeats its parameter.
export const formatQueryString = (parameters) => new URLSearchParams(Object.entries(parameters)
  .flatMap(([name, value]) => (Array.isArray(value) ? value : [value].filter(Boolean)).map((text) => [name, text])))
  .toString();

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
    failure = { code: "no_response", message: `The server ${location.host} does not answer.` };
  }
  throw Object.assign(new Error(failure.message), { code: failure.code });
}

// Runs `refresh` while the page is visible, until `signal` is aborted. `getDelayMs` maps its duration to
// the following delay.
export async function refreshRepeatedly(refresh, getDelayMs, signal) {
  while (!signal?.aborted) {
    const startTime = performance.now();
    await refresh().catch(reportError);
    await new Promise((resolve) => setTimeout(resolve, getDelayMs(performance.now() - startTime)));
    while (document.hidden) {
      await new Promise((resolve) => document.addEventListener("visibilitychange", resolve, { once: true }));
    }
  }
}
