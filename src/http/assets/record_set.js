// Reads rows from /v1/records. A row has `cells`, which are strings, and `binaryCells`: undefined,
// or a map from the indexes of the cells that are not UTF-8 to their base64.

import { fetchBody } from "./page.js";

const isSizeError = (error) => error.message.includes("the result exceeds");

// Returns the API's result with such rows. It has all columns, so that one which is not ticked can
// be offered. Only if they are too large, or lack one of `columnNames`, it `isProjected` to those.
export async function fetchRows(parameters, columnNames, signal) {
  const fetchColumns = (columns) => fetchBody("json", "v1/records", { ...parameters, columns, cells: "text" }, { signal });
  let result = await fetchColumns("all")
    .catch((error) => (columnNames.length && isSizeError(error) ? null : Promise.reject(error)));
  const isProjected = !result || (result.count > 0 && columnNames.some((name) => !result.columns.includes(name)));
  if (isProjected) result = await fetchColumns([...new Set([...columnNames, "time"])].map((name) => JSON.stringify(name)).join(","));
  const rows = result.rows.map((cells) => ({ cells }));
  for (const { row, column, value_base64 } of result.binary_cells ?? []) {
    (rows[row].binaryCells ??= new Map()).set(column, value_base64);
  }
  return { ...result, rows, isProjected };
}

const FIRST_PAGE_ROWS = 1024;

// Returns the results that together have the rows of `parameters`: one, unless that is too large.
export async function fetchPages(parameters, columnNames, signal) {
  const pages = [];
  for (let limit; parameters;) {
    try {
      pages.push(await fetchRows({ ...parameters, limit }, columnNames, signal));
    } catch (error) {
      if (!isSizeError(error) || limit === 1) throw error;
      limit = limit ? limit / 4 : FIRST_PAGE_ROWS;
      continue;
    }
    const next = new URLSearchParams(pages.at(-1).next ?? "");
    parameters = next.size ? Object.fromEntries([...next.keys()].map((name) => [name, next.getAll(name)])) : null;
  }
  return pages;
}

// Returns the cells of `row` at `indexes`, as a row. A cell is empty if its index is out of range.
export const selectCells = (row, indexes) => ({
  cells: indexes.map((index) => row.cells[index] ?? ""),
  binaryCells: row.binaryCells && new Map(indexes.flatMap((index, position) =>
    (row.binaryCells.has(index) ? [[position, row.binaryCells.get(index)]] : []))),
});
