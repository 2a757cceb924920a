// A table that creates elements only for the visible rows, so its cost is independent of its length.

import { createElement } from "./page.js";

const ROW_HEIGHT = 24; // Pixels, as in dashboard.css.
const OVERSCAN_ROWS = 20;
const MAX_COLUMN_CHARACTERS = 60;
const MAX_CELL_CHARACTERS = 2000;

// Returns an upper estimate of the width of `text`, in digits. East Asian letters and emoji take two.
function estimateWidth(text) {
  if (text.length >= MAX_COLUMN_CHARACTERS) return MAX_COLUMN_CHARACTERS;
  return Math.min(MAX_COLUMN_CHARACTERS, text.length + (text.match(/[^ -\u07ff]/g)?.length ?? 0));
}

// Each row has one line, so control characters appear as their symbols, such as U+240A for a line feed.
function createCell(text, tag = "td") {
  const isCut = text.length > MAX_CELL_CHARACTERS;
  const title = isCut ? `${text.slice(0, MAX_CELL_CHARACTERS)}… (cut; the download has the rest)` : text;
  const textContent = title.replace(/[\0-\x1f]/g, (control) => String.fromCharCode(0x2400 + control.charCodeAt(0)));
  return createElement(tag, { textContent, title });
}

export class VirtualTable {
  #viewport;
  #table;
  #rows = [];
  #body = createElement("tbody", {});

  // The parent of `table` is its scrolling viewport.
  constructor(table) {
    this.#table = table;
    this.#viewport = table.parentElement;
    this.#viewport.addEventListener("scroll", () => this.#renderVisibleRows());
  }

  // `rows` are arrays of strings.
  setContent(columnNames, rows) {
    this.#rows = rows;
    this.#viewport.hidden = !rows.length;
    const headings = columnNames.map((name, index) => {
      const width = rows.reduce((maximum, row) => Math.max(maximum, estimateWidth(row[index])), estimateWidth(name));
      const heading = Object.assign(createCell(name, "th"), { scope: "col" });
      heading.style.width = `${width + 1}ch`;
      return heading;
    });
    this.#table.ariaRowCount = rows.length + 1;
    this.#table.replaceChildren(createElement("thead", {}, [createElement("tr", {}, headings)]), this.#body);
    this.#viewport.scrollTop = 0;
    this.#renderVisibleRows();
  }

  #renderVisibleRows() {
    const topIndex = Math.floor(this.#viewport.scrollTop / ROW_HEIGHT);
    const begin = Math.max(0, topIndex - OVERSCAN_ROWS);
    const end = Math.min(this.#rows.length, topIndex + Math.ceil(innerHeight / ROW_HEIGHT) + OVERSCAN_ROWS);
    const createSpacer = (rowCount) => {
      const spacer = createElement("tr", { ariaHidden: "true" });
      spacer.style.height = `${rowCount * ROW_HEIGHT}px`;
      return spacer;
    };
    this.#body.replaceChildren(
      createSpacer(begin),
      ...this.#rows.slice(begin, end).map((row, offset) =>
        createElement("tr", { ariaRowIndex: begin + offset + 2 }, row.map((text) => createCell(text)))),
      createSpacer(this.#rows.length - end));
  }
}
