// The rows of the current query: their table, the choice of columns, and the download.

import { formatCsvRow } from "./csv.js";
import { createElement, getElement, reconcileItems } from "./page.js";
import { selectCells } from "./record_set.js";
import { createTimeFormatter } from "./times.js";
import { VirtualTable } from "./virtual_table.js";

const table = new VirtualTable(getElement("records"));

// Saves the rows that are shown. Another request could return other records.
function downloadCsv(columnNames, rows, fileName) {
  const parts = [{ cells: columnNames }, ...rows].flatMap((row) => formatCsvRow(row.cells, row.binaryCells));
  // Without a byte order mark, Excel does not read the file as UTF-8.
  const href = URL.createObjectURL(new Blob(["\ufeff", ...parts], { type: "text/csv; charset=utf-8" }));
  createElement("a", { href, download: fileName }).click();
  setTimeout(URL.revokeObjectURL, 60000, href);
}

function renderColumnChoices(knownNames, shownNames, hasSelection) {
  const createChoice = (name) => createElement("label", { className: "checkbox" },
    [createElement("input", { type: "checkbox", value: name }), createElement("bdi", { textContent: name })]);
  reconcileItems(getElement("column-choices"), knownNames, (name) => name, createChoice, ({ control }, name) => {
    control.checked = shownNames.includes(name);
    control.disabled = control.checked && shownNames.length === 1;
  });
  getElement("all-columns").hidden = !hasSelection;
}

// Calls `onChange` with the names of the columns that the user wants, or with none for all.
export function startColumnChoices(onChange) {
  getElement("column-choices").addEventListener("change", ({ currentTarget }) =>
    onChange([...currentTarget.querySelectorAll(":checked")].map((input) => input.value)));
  getElement("all-columns").addEventListener("click", () => onChange([]));
}

export function clearRows() {
  table.clear();
  getElement("download").hidden = true;
  getElement("columns").hidden = true;
}

// Shows `rows`, whose cells are those of `columns`. `times` also decide whether times need their
// offset. Returns the function that formats the times.
export function showRows({ columns, rows }, query, times) {
  const shownNames = query.column.length ? query.column : columns;
  const indexes = shownNames.map((name) => columns.indexOf(name));
  const timeIndex = columns.indexOf("time");
  const formatTimes = createTimeFormatter(times.concat(rows.map((row) => row.cells[timeIndex] ?? "")));
  table.setContent(
    shownNames.map((name) => (name === "time" ? `time (${query.time_zone})` : name)), rows,
    (row) => selectCells(row, indexes).cells.map((text, position) =>
      (shownNames[position] === "time" ? formatTimes(text) : text)));
  renderColumnChoices([...new Set([...columns, ...shownNames])], shownNames, query.column.length > 0);
  getElement("columns").hidden = !rows.length;
  Object.assign(getElement("download"), {
    hidden: !rows.length,
    onclick: () => downloadCsv(shownNames, rows.map((row) => selectCells(row, indexes)), `${query.route || "records"}.csv`),
  });
  return formatTimes;
}
