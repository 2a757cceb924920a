// Formats the rows of a result exactly as the API's format=csv does (transfer/formula_escape.h).

const FORMULA = String.raw`(?:[=@]|[+-](?![\d.]*$))`;
const ESCAPE_POSITIONS = new RegExp(
  String.raw`^(?='*(?:[\t\r]| *${FORMULA}))|(?<=[;\t\r\n])(?='*[ "]*${FORMULA})`, "g");

function formatCell(text) {
  const escaped = text.replace(ESCAPE_POSITIONS, "'");
  return /^\ufeff|[",;\0-\x1f]/.test(escaped) ? `"${escaped.replaceAll('"', '""')}"` : escaped;
}

// Readers skip an empty line, so a single empty cell is quoted.
export const formatCsvRow = (cells) => `${cells.map(formatCell).join(",") || '""'}\n`;
