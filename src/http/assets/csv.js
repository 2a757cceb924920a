// Formats the rows of a result exactly as the API's format=csv does (transfer/formula_escape.h).

const FORMULA = String.raw`(?:[=@]|[+-](?![\d.]*$))`;
const ESCAPE_POSITIONS = new RegExp(
  String.raw`^(?='*(?:[\t\r]| *${FORMULA}))|(?<=[;\t\r\n])(?='*[ "]*${FORMULA})`, "g");
const NUMBER_WITH_EXPONENT = /^[+-][\d.]+[eE][+-]?\d+$/;

function formatCell(text, byteOrderMark) {
  const escaped = NUMBER_WITH_EXPONENT.test(text) ? text : text.replace(ESCAPE_POSITIONS, "'");
  const needsQuotes = escaped.startsWith(byteOrderMark) || /[",;\0-\x1f]/.test(escaped);
  return needsQuotes ? `"${escaped.replaceAll('"', '""')}"` : escaped;
}

const formatBinaryCell = (base64) =>
  Uint8Array.from(formatCell(atob(base64), "\xef\xbb\xbf"), (byte) => byte.charCodeAt(0));

// Returns parts of a Blob. `binaryCells` maps the indexes of the cells that are not UTF-8 to their base64.
export function formatCsvRow(cells, binaryCells) {
  const parts = cells.map((text, index) =>
    (binaryCells?.has(index) ? formatBinaryCell(binaryCells.get(index)) : formatCell(text, "\ufeff")));
  if (binaryCells) return parts.flatMap((part, index) => [part, index + 1 < parts.length ? "," : "\n"]);
  // Readers skip an empty line, so a single empty cell is quoted.
  return [`${parts.join(",") || '""'}\n`];
}
