// A copy of the rows of one route, which /v1/changes keeps current.
//
// A window of changes has raw records. It only tells which times are outdated, and /v1/records
// then supplies the rows of those times. So the server alone evaluates filters and columns. That
// read may be newer than the window, but the next window then marks the same times again.

import { fetchBody, getFieldBytes } from "./page.js";
import { fetchPages, selectCells } from "./record_set.js";
import { convertToKeyTime } from "./times.js";

export const MAX_LIVE_ROWS = 100000;
// Two outdated times are read in one request unless more rows than this lie between them.
const MAX_GAP_ROWS = 500;
const MAX_SPAN_ROWS = 5000;
// Dropped rows are read again once the rows are fewer than this share of those that were kept.
const MIN_KEPT_SHARE = 0.9;
const KEY_TIME_LENGTH = "2027-01-08T06:00:00.000000Z".length;

// Returns the index of the first of `items` for which `isBefore` is false.
function findPartitionPoint(items, isBefore) {
  let [low, high] = [0, items.length];
  while (low < high) {
    const middle = (low + high) >> 1;
    if (isBefore(items[middle])) low = middle + 1;
    else high = middle;
  }
  return low;
}

export class LiveRoute {
  columns = [];
  rows = []; // In key order. Each also has `keyTime`, and `arrivalTime` unless the first window had it.
  isProjected = false; // Some rows lack the columns that are not among `columnNames`.
  readTime = null; // The copy has every write that was acknowledged before it.
  #selection;
  #where;
  #columnNames;
  #signal;
  #cursor = "";
  #windowStartTime = null;
  #droppedTime = ""; // The rows up to this time were dropped for MAX_LIVE_ROWS.
  #keptRowCount = 0; // When rows were last dropped.

  // `selection` has `route`, `since`, `until` and `time_zone`. Its times must be absolute.
  constructor(selection, where, columnNames, signal) {
    [this.#selection, this.#where, this.#columnNames, this.#signal] = [selection, where, columnNames, signal];
  }

  get hasDroppedRows() {
    return this.#droppedTime !== "";
  }

  // Whether so many rows were erased that a new copy would have some of the dropped ones, if they exist.
  get needsNewCopy() {
    return this.rows.length < MIN_KEPT_SHARE * this.#keptRowCount;
  }

  // Applies one page. Returns whether any record has changed, and whether the window is complete. After
  // an error, the next call repeats the page.
  async readPage() {
    this.#windowStartTime ??= new Date();
    const page = await fetchBody("json", "v1/changes", { ...this.#selection, cursor: this.#cursor },
      { signal: this.#signal });
    const spans = this.#groupIntoSpans(this.#listOutdatedTimes(page));
    for (const span of spans) await this.#rereadSpan(span);
    this.#dropOldestRows();
    this.#cursor = page.cursor;
    if (page.complete) [this.readTime, this.#windowStartTime] = [this.#windowStartTime, null];
    return { hasChanged: [page.records, page.erased, page.lost].some((items) => items.length), isComplete: page.complete };
  }

  #listOutdatedTimes({ records, erased, lost }) {
    const prefix = getFieldBytes({ key: `${this.#selection.route}/` }, "key");
    const times = new Set(records.map((record) =>
      getFieldBytes(record, "key").slice(prefix.length, prefix.length + KEY_TIME_LENGTH)));
    for (const interval of [...erased, ...lost]) {
      const [from, to] = [getFieldBytes(interval, "from"), getFieldBytes(interval, "to")];
      // The keys of one time lie in [TIME + "/", TIME + "0").
      const begin = findPartitionPoint(this.rows, (row) => `${prefix}${row.keyTime}0` <= from);
      const end = findPartitionPoint(this.rows, (row) => to === null || `${prefix}${row.keyTime}/` < to);
      for (const row of this.rows.slice(begin, end)) times.add(row.keyTime);
    }
    return [...times].filter((time) => time > this.#droppedTime).sort();
  }

  // Returns the indexes at which the rows of the times from `first` through `last` begin and end.
  #findRows(first, last) {
    return [findPartitionPoint(this.rows, (row) => row.keyTime < first),
      findPartitionPoint(this.rows, (row) => row.keyTime <= last)];
  }

  #groupIntoSpans(times) {
    const countRows = (first, last) => this.#findRows(first, last).reduce((begin, end) => end - begin);
    const spans = [];
    for (const time of times) {
      const span = spans.at(-1);
      const isNear = span && countRows(span.last, time) <= MAX_GAP_ROWS && countRows(span.first, time) <= MAX_SPAN_ROWS;
      if (isNear) span.last = time;
      else spans.push({ first: time, last: time });
    }
    return spans;
  }

  async #rereadSpan({ first, last }) {
    const { route, time_zone } = this.#selection;
    const pages = await fetchPages(
      { from: `${route}/${first}/`, to: `${route}/${last}0`, require_time: true, time_zone, where: this.#where },
      this.#columnNames, this.#signal);
    this.isProjected ||= pages.some((page) => page.isProjected);
    this.columns = [...new Set([...this.columns, ...pages.flatMap((page) => (page.rows.length ? page.columns : []))])];
    const receivedRows = pages.flatMap((page) => {
      const indexes = this.columns.map((name) => page.columns.indexOf(name));
      return page.rows.map((row) => selectCells(row, indexes));
    });
    const timeIndex = this.columns.indexOf("time");
    const [begin, end] = this.#findRows(first, last);
    // An unchanged row keeps its object, and with that its element and any text selected in it.
    const serializeRow = ({ cells }) => JSON.stringify(cells).replace(/(,"")*]$/, "");
    const previousRows = new Map(this.rows.slice(begin, end).map((row) => [serializeRow(row), row]));
    const arrivalTime = this.readTime && Date.now();
    const rows = receivedRows.map((row) => {
      const text = serializeRow(row);
      const kept = previousRows.get(text) ?? { keyTime: convertToKeyTime(row.cells[timeIndex]), arrivalTime };
      previousRows.delete(text);
      return Object.assign(kept, row);
    });
    this.rows = this.rows.slice(0, begin).concat(rows, this.rows.slice(end));
  }

  #dropOldestRows() {
    if (this.rows.length <= MAX_LIVE_ROWS) return;
    this.#droppedTime = this.rows.at(-MAX_LIVE_ROWS - 1).keyTime;
    this.rows = this.rows.slice(this.#findRows("", this.#droppedTime)[1]);
    this.#keptRowCount = this.rows.length;
  }
}
