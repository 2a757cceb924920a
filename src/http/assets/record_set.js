// Reads rows from /v1/records. A row has `cells`, which are strings, and `binaryCells`: undefined,
// or a map from the indexes of the cells that are not UTF-8 to their base64.

import { fetchBody } from "./page.js";

// The parameter `columns` is split at commas, its names are trimmed, and "all" is no name.
const canRequestColumn = (name) => name !== "all" && name === name.trim() && /^[^,\0]+$/.test(name);

// Returns the API's result with such rows. It has all columns if `columnNames` is empty, and
// otherwise at least those and "time".
export async function fetchRows(parameters, columnNames, signal) {
  const isProjected = columnNames.length > 0 && columnNames.every(canRequestColumn);
  const columns = isProjected ? [...new Set([...columnNames, "time"])].join(",") : "all";
  const result = await fetchBody("json", "v1/records", { ...parameters, columns, cells: "text" }, { signal });
  const rows = result.rows.map((cells) => ({ cells }));
  for (const { row, column, value_base64 } of result.binary_cells ?? []) {
    (rows[row].binaryCells ??= new Map()).set(column, value_base64);
  }
  return { ...result, rows, isProjected };
}

// Returns the cells of `row` at `indexes`, as a row. A cell is empty if its index is out of range.
export const selectCells = (row, indexes) => ({
  cells: indexes.map((index) => row.cells[index] ?? ""),
  binaryCells: row.binaryCells && new Map(indexes.flatMap((index, position) =>
    (row.binaryCells.has(index) ? [[position, row.binaryCells.get(index)]] : []))),
});
