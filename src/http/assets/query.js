// Runs the query of the form, once or as a live view.

import { hideChart, refreshChart } from "./count_chart.js";
import { LiveRoute, MAX_LIVE_ROWS } from "./live_route.js";
import {
  describeFailure, fetchBody, formatCount, formatQueryString, getElement, refreshRepeatedly, setMessage,
} from "./page.js";
import { fillFormFromUrl, readForm } from "./query_form.js";
import { fetchRows } from "./record_set.js";
import { clearRows, showRows, startColumnChoices } from "./result_view.js";
import { convertToKeyTime, formatDate, getResolvedTimes } from "./times.js";

const SAMPLE_ROWS = 100;
const LIVE_POLL_DELAY_MS = 1000;
const LIVE_CHART_DELAY_MS = 5000;
const MAX_LIVE_AGE_MS = 5000;
// The first window has every record of the range, and a route's history may be huge.
const DEFAULT_LIVE_SINCE = "3h ago";

const form = getElement("query");
// Cancels the latest query. A browser has only six connections to a server.
let queryController = new AbortController();
let submittedSearch = null;
// Of the latest query: `query`, and once it has them `result`, `showResult` and `drawChart`.
let current = {};

function describeCount(count, query, description) {
  const noun = `${query.where.length ? "matching " : ""}${count === 1 ? "record" : "records"}`;
  return `${formatCount(count)} ${noun}${description ? ` of ${description} (${query.time_zone})` : ""}.`;
}

// Returns the signal that cancels the next query.
function clearResult() {
  clearRows();
  hideChart();
  for (const id of ["query-status", "read-time"]) setMessage(id, "", false);
  queryController.abort();
  queryController = new AbortController();
  return queryController.signal;
}

function updateQuery(changes) {
  Object.assign(current.query, changes);
  history.replaceState(null, "", `?${formatQueryString(current.query)}`);
}

// Key order is time order only within one route. Rows without a time come last.
function sortNewestFirst(rows, timeIndex) {
  const entries = rows.map((row) => ({ row, time: convertToKeyTime(row.cells[timeIndex]) }));
  return entries.sort((a, b) => (a.time < b.time) - (a.time > b.time)).map(({ row }) => row);
}

// Returns the time between the first and the last of the rows that have one.
function measureSpanMs({ columns, rows }) {
  const timeIndex = columns.indexOf("time");
  const times = rows.map((row) => Date.parse(row.cells[timeIndex])).filter(Number.isFinite);
  return times.reduce((a, b) => Math.max(a, b), -Infinity) - times.reduce((a, b) => Math.min(a, b), Infinity);
}

// Replaces the times by the keys that they resolved to, since "2h ago" would now mean other keys.
const pinRange = ({ from, from_base64, to, to_base64 }) => ({ from, from_base64, to, to_base64 });

// A mistyped column matches nothing. Returns a sentence that names it, or "".
async function describeAbsentColumns(range, where, signal) {
  const names = where.flatMap((text) => text.match(/^\s*(?:value\.)?([^"=!<>]+?)\s*[=!<>]/)?.[1] ?? []);
  const sample = names.length && await fetchRows({ ...range, limit: SAMPLE_ROWS }, [], signal).catch(() => null);
  if (!sample?.count) return "";
  const knownNames = ["key", "value", ...sample.columns.map((name) => name.replace(/^value\./, ""))];
  const name = names.find((name) => !knownNames.includes(name));
  return name ? ` The first records have no column “${name}”, but ${sample.columns.join(", ")}.` : "";
}

function startChart(selection, getSpanMs, signal) {
  const { query } = current;
  let chartController = new AbortController();
  current.drawChart = () => {
    chartController.abort();
    chartController = new AbortController();
    return refreshChart({ ...selection, where: query.where, time_zone: query.time_zone }, query.interval, getSpanMs(),
      AbortSignal.any([signal, chartController.signal]));
  };
  return current.drawChart;
}

async function searchOnce(query, onResolved, showStatus, signal) {
  const { route, prefix, since, until, time_zone, where, limit, reverse } = query;
  if (!route && !prefix && !limit) return showStatus("Enter a route or a key prefix.", true);
  const needsSorting = reverse && !route && !prefix.includes("/");
  if (needsSorting && limit) {
    return showStatus("“Newest first” with a limit needs a route, because records are stored by route.", true);
  }
  // Keys without a time would otherwise use up the limit of "Newest first".
  const require_time = Boolean(since || until || (reverse && limit));
  const readTime = new Date();
  const result = await fetchRows({ route, prefix, since, until, time_zone, where, limit, reverse, require_time },
    query.column, signal);
  signal.throwIfAborted();
  const timeIndex = result.columns.indexOf("time");
  if (needsSorting) result.rows = sortNewestFirst(result.rows, timeIndex);
  else if (reverse) result.rows.sort((a, b) => !a.cells[timeIndex] - !b.cells[timeIndex]);
  const times = onResolved(result);
  Object.assign(current, { result, showResult: () => showRows(result, query, Object.values(times)) });
  const description = current.showResult()(result.description ?? "");
  setMessage("read-time", `Read at ${formatDate(readTime, time_zone)}.`, false);

  const isComplete = !limit || result.count < Number(limit);
  const countText = describeCount(result.count, query, description);
  const part = reverse ? "The last" : "The first";
  showStatus(isComplete ? countText : `${part} ${countText}`);
  if (!result.count) return showStatus(countText + await describeAbsentColumns(pinRange(result), where, signal));
  if (!route && !prefix) return; // Counting would read the whole cluster.
  const spanMs = isComplete ? measureSpanMs(result) : undefined;
  if (spanMs !== -Infinity) startChart(pinRange(result), () => spanMs, signal)();
  if (isComplete) return;
  const total = await fetchBody("json", "v1/records", { ...pinRange(result), where, time_zone, require_time, count: true },
    { signal }).catch(() => null);
  showStatus(total ? `${part} ${formatCount(result.count)} of ${describeCount(total.count, query, description)}` :
    `${part} ${countText} The total is unknown.`);
}

async function followRoute(query, onResolved, showStatus, signal) {
  const { route, until, time_zone, where, limit } = query;
  if (!route || query.prefix) return showStatus("The live view needs a route, and no key prefix.", true);
  form.elements.since.value = query.since ||= DEFAULT_LIVE_SINCE;
  // This checks the filters too. A cursor is valid only for the times that it began with.
  const range = await fetchBody("json", "v1/records", { route, since: query.since, until, time_zone, where, limit: "0" }, { signal });
  signal.throwIfAborted();
  const times = onResolved(range);
  const columnNames = query.column;
  const createCopy = () => (current.result = new LiveRoute({ route, time_zone, ...times }, where, columnNames, signal));
  let copy = createCopy();
  let live = { rows: [] }; // What `copy` had when its latest window was complete.
  let absentColumnsText = "";
  const showResult = () => {
    const rows = live.rows.slice(-limit).reverse();
    const description = showRows({ columns: live.columns, rows }, query, Object.values(times))(range.description);
    const part = rows.length < live.rows.length ? `The last ${formatCount(rows.length)} of ` : "";
    showStatus(part + describeCount(live.rows.length, query, description) + (rows.length ? "" : absentColumnsText) +
      (live.hasDroppedRows ? ` Older ones are omitted; the live view keeps ${formatCount(MAX_LIVE_ROWS)}.` : ""));
  };
  current.showResult = showResult;

  let failure = null;
  const showAge = () => {
    if (signal.aborted) return clearInterval(ageTimer);
    if (!live.readTime) return showStatus(failure ? describeFailure(failure) : "Still reading the range…", Boolean(failure));
    const time = formatDate(live.readTime, time_zone);
    const isStale = Boolean(failure) || Date.now() - live.readTime > MAX_LIVE_AGE_MS;
    setMessage("read-time", isStale ? `Not current: last read at ${time}. Retrying. ${failure ? describeFailure(failure) : ""}` :
      `Live, newest first. Read at ${time}.`, isStale);
  };
  const ageTimer = setInterval(showAge, LIVE_POLL_DELAY_MS);
  let isChartOutdated = false;
  let hasUnshownChanges = false;
  const drawChart = startChart(pinRange(range), () => (live.hasDroppedRows ? undefined : measureSpanMs(live)), signal);
  refreshRepeatedly(async () => {
    if (!isChartOutdated || !live.readTime) return;
    isChartOutdated = false;
    await drawChart();
    await new Promise((resolve) => setTimeout(resolve, LIVE_CHART_DELAY_MS));
  }, () => LIVE_POLL_DELAY_MS / 4, signal);
  await refreshRepeatedly(async () => {
    try {
      if (copy.needsNewCopy) copy = createCopy();
      const isFirstWindow = !copy.readTime;
      for (let page = {}; !page.isComplete;) {
        page = await copy.readPage();
        signal.throwIfAborted();
        hasUnshownChanges ||= page.hasChanged || isFirstWindow;
      }
      live = { rows: copy.rows, columns: copy.columns, readTime: copy.readTime, hasDroppedRows: copy.hasDroppedRows };
      if (isFirstWindow && !live.rows.length) absentColumnsText = await describeAbsentColumns(pinRange(range), where, signal);
      signal.throwIfAborted();
      if (hasUnshownChanges) showResult();
      isChartOutdated ||= hasUnshownChanges || Boolean(failure);
      [hasUnshownChanges, failure] = [false, null];
    } catch (error) {
      failure = error;
    }
    showAge();
  }, () => LIVE_POLL_DELAY_MS, signal);
}

// With `pinsUrl`, the URL gets the resolved times, since "06:00" means another day tomorrow.
async function runQuery(query, pinsUrl = false) {
  const signal = clearResult();
  current = { query, beganWithSelection: query.column.length > 0 };
  const showStatus = (text, failed = false) => !signal.aborted && setMessage("query-status", text, failed);
  const onResolved = ({ description }) => {
    const times = getResolvedTimes(description);
    if (pinsUrl && description) updateQuery(times);
    return times;
  };
  showStatus("Searching…");
  try {
    await (query.live ? followRoute : searchOnce)(query, onResolved, showStatus, signal);
  } catch (error) {
    showStatus(describeFailure(error), true);
  }
}

function loadQueryFromUrl() {
  submittedSearch = null;
  fillFormFromUrl();
  if (location.search) runQuery(readForm());
  else clearResult();
}

function selectColumns(column) {
  updateQuery({ column });
  const { query, result, showResult } = current;
  // A live view would go on reading only the columns that it began with.
  if (result.isProjected || (query.live && current.beganWithSelection)) runQuery(query);
  else showResult();
}

export function startQueryForm() {
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    const query = readForm();
    // Other records may have other members, which the ticked columns would hide.
    if (query.route !== current.query?.route || query.prefix !== current.query?.prefix) query.column = [];
    const search = `?${formatQueryString(query)}`;
    if (search !== location.search && search !== submittedSearch) history.pushState(null, "", search);
    submittedSearch = search;
    runQuery(query, true);
  });
  form.elements.live.addEventListener("change", () => form.elements.route.value && form.requestSubmit());
  form.elements.interval.addEventListener("change", ({ target }) => {
    updateQuery({ interval: target.value });
    current.drawChart();
  });
  startColumnChoices(selectColumns);
  addEventListener("popstate", loadQueryFromUrl);
  loadQueryFromUrl();
}
