// The query form. Its fields are the page's URL parameters, so a query can be bookmarked or shared.

import { formatCsvRow } from "./csv.js";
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
// Cancels the latest query. A browser has only six connections to a node.
let queryController = new AbortController();
let submittedSearch = null;

function formatError({ code, message }) {
  const sentence = ERROR_SENTENCES[code] ?? message[0].toUpperCase() + message.slice(1);
  return sentence.endsWith(".") ? sentence : `${sentence}.`;
}

const TIME_WITH_OFFSET = /(\d{4}-\d\d-\d\d)T([\d:]+)(\.\d+)?([+-]\d\d:\d\d)/g;

// Returns a function that turns "2027-01-08T06:00:00.000000+01:00" into "2027-01-08 06:00:00". It
// keeps the offset if `texts` span a clock change, which may repeat an hour.
function createTimeFormatter(texts) {
  const offsets = new Set(texts.flatMap((text) => [...text.matchAll(TIME_WITH_OFFSET)].map((match) => match[4])));
  return (text) => text.replace(TIME_WITH_OFFSET, (_, date, time, fraction = "", offset) =>
    `${date} ${time}${fraction.replace(/\.?0*$/, "")}${offsets.size > 1 ? offset : ""}`);
}

// Returns the signal that cancels the next query.
function clearResult() {
  table.setContent([], []);
  downloadButton.hidden = true;
  setMessage("query-status", "", false);
  queryController.abort();
  queryController = new AbortController();
  return queryController.signal;
}

// Key order is time order only within one route. Rows without a time come last.
function sortNewestFirst(rows, timeIndex) {
  const entries = rows.map((row) => ({
    row,
    seconds: row[timeIndex] ? Date.parse(row[timeIndex].replace(/\.\d+/, "")) / 1000 : -Number.MAX_VALUE,
    fraction: Number(row[timeIndex].match(/\.\d+/)?.[0] ?? 0),
  }));
  return entries.sort((a, b) => b.seconds - a.seconds || b.fraction - a.fraction).map(({ row }) => row);
}

// Returns the description of the range, with its times formatted like those of the rows.
function showRows({ columns, rows, description = "" }, timeZone) {
  const timeIndex = columns.indexOf("time");
  const formatTimes = createTimeFormatter([description, ...rows.map((row) => row[timeIndex] ?? "")]);
  table.setContent(
    columns.map((name, index) => (index === timeIndex ? `time (${timeZone})` : name)),
    rows.map((row) => row.map((text, index) => (index === timeIndex ? formatTimes(text) : text))));
  return formatTimes(description);
}

// Replaces the times by the keys that they resolved to, since "2h ago" would now mean other keys.
const pinRange = ({ from, from_base64, to, to_base64 }) => ({ from, from_base64, to, to_base64 });

// Puts the resolved times into the URL, since "06:00" means another day tomorrow.
function pinUrl(query, { description }) {
  if (!description) return;
  const [, since, until] = description.match(/ from (its first record|\S+) until (its end|\S+)$/);
  const pinned = { ...query, since: query.since && since, until: query.until && until };
  history.replaceState(null, "", `?${formatQueryString(pinned)}`);
}

// Returns a map from each row that has binary cells to them. It stays valid if the rows are sorted.
function groupBinaryCells({ rows, binary_cells = [] }) {
  const cellsByRow = new Map(binary_cells.map(({ row }) => [rows[row], new Map()]));
  for (const { row, column, value_base64 } of binary_cells) cellsByRow.get(rows[row]).set(column, value_base64);
  return cellsByRow;
}

// Saves the rows that are shown. Another request could return other records.
function downloadCsv({ columns, rows }, binaryCells, fileName) {
  const parts = [columns, ...rows].flatMap((row) => formatCsvRow(row, binaryCells.get(row)));
  // Without a byte order mark, Excel does not read the file as UTF-8.
  const href = URL.createObjectURL(new Blob(["\ufeff", ...parts], { type: "text/csv; charset=utf-8" }));
  createElement("a", { href, download: fileName }).click();
  setTimeout(URL.revokeObjectURL, 60000, href);
}

async function runQuery(query, pinsUrl = false) {
  const signal = clearResult();
  const showStatus = (text, failed = false) => !signal.aborted && setMessage("query-status", text, failed);
  if (!query.route && !query.prefix && !query.limit) return showStatus("Enter a route or a key prefix.", true);
  const needsSorting = query.reverse && !query.route && !query.prefix.includes("/");
  if (needsSorting && query.limit) {
    return showStatus("“Newest first” with a limit needs a route, because records are stored by route.", true);
  }
  // Keys without a time would otherwise use up the limit of "Newest first".
  const require_time = Boolean(query.since || query.until || (query.reverse && query.limit));
  showStatus("Searching…");
  try {
    const result = await fetchBody("json", "v1/records", { ...query, require_time, columns: "all", cells: "text" }, { signal });
    if (signal.aborted) return;
    const binaryCells = groupBinaryCells(result);
    const timeIndex = result.columns.indexOf("time");
    if (needsSorting && timeIndex >= 0) result.rows = sortNewestFirst(result.rows, timeIndex);
    else if (query.reverse) result.rows.sort((a, b) => !a[timeIndex] - !b[timeIndex]);
    const description = showRows(result, query.time_zone);
    if (pinsUrl) pinUrl(query, result);
    downloadButton.onclick = () => downloadCsv(result, binaryCells, `${query.route.trim() || "records"}.csv`);
    downloadButton.hidden = !result.count;

    const range = description ? ` of ${description} (${query.time_zone})` : "";
    const describeCount = (count) => `${formatCount(count)} ${count === 1 ? "record" : "records"}${range}.`;
    if (!query.limit || result.count < Number(query.limit)) return showStatus(describeCount(result.count));
    const part = query.reverse ? "The last" : "The first";
    showStatus(`${part} ${describeCount(result.count)}`);
    if (!query.route && !query.prefix) return; // Counting would read the whole cluster.
    const total = await fetchBody("json", "v1/records", { ...pinRange(result), require_time, count: true }, { signal })
      .catch(() => null);
    showStatus(total ? `${part} ${formatCount(result.count)} of ${describeCount(total.count)}` :
      `${part} ${describeCount(result.count)} The total is unknown.`);
  } catch (error) {
    showStatus(formatError(error), true);
  }
}

const readForm = () => Object.fromEntries(new FormData(form));

function loadQueryFromUrl() {
  submittedSearch = null;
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
    if (search !== location.search && search !== submittedSearch) history.pushState(null, "", search);
    submittedSearch = search;
    runQuery(readForm(), true);
  });
  addEventListener("popstate", loadQueryFromUrl);
  loadQueryFromUrl();
}
