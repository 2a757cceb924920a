// A table that creates elements only for the visible rows, so its cost is independent of its length.

import { createElement } from "./page.js";

const ROW_HEIGHT = 24; // Pixels, as in dashboard.css.
const OVERSCAN_ROWS = 20;
const MAX_COLUMN_CHARACTERS = 60;
const MAX_CELL_CHARACTERS = 2000;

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
      const length = rows.reduce((maximum, row) => Math.max(maximum, row[index].length), name.length);
      const heading = createElement("th", { textContent: name, scope: "col" });
      heading.style.width = `${Math.min(length, MAX_COLUMN_CHARACTERS) + 1}ch`;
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
    const createCell = (text) => {
      const textContent = text.slice(0, MAX_CELL_CHARACTERS);
      return createElement("td", { textContent, title: text.length > MAX_COLUMN_CHARACTERS ? textContent : "" });
    };
    const createSpacer = (rowCount) => {
      const spacer = createElement("tr", { ariaHidden: "true" });
      spacer.style.height = `${rowCount * ROW_HEIGHT}px`;
      return spacer;
    };
    this.#body.replaceChildren(
      createSpacer(begin),
      ...this.#rows.slice(begin, end).map((row, offset) =>
        createElement("tr", { ariaRowIndex: begin + offset + 2 }, row.map(createCell))),
      createSpacer(this.#rows.length - end));
  }
}
