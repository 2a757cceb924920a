// A table that creates elements only for the visible rows, so its cost is independent of its length.

import { createElement, getElement, reconcileItems, setText } from "./page.js";

const ROW_HEIGHT = 24; // Pixels, as in dashboard.css.
const OVERSCAN_ROWS = 20;
const MAX_CELL_CHARACTERS = 300; // More than the widest column shows.
const HIGHLIGHT_MS = 4000;

// Each row has one line, so control characters appear as their symbols, such as U+240A for a line feed.
const formatLine = (text) => (text.length > MAX_CELL_CHARACTERS ? `${text.slice(0, MAX_CELL_CHARACTERS)}…` : text)
  .replace(/[\0-\x1f]/g, (control) => String.fromCharCode(0x2400 + control.charCodeAt(0)));

function updateCells(rowElement, tag, texts) {
  reconcileItems(rowElement, texts, (_, index) => index, () => createElement(tag, { dir: "auto" }), (cell, text) => {
    cell.fullText = text;
    setText(cell, formatLine(text));
  });
}

export class VirtualTable {
  #viewport;
  #table;
  #columnNames = [];
  #rows = [];
  #formatRow;
  #headings = createElement("tr", {});
  #body = createElement("tbody", {});

  // The parent of `table` is its scrolling viewport.
  constructor(table) {
    this.#table = table;
    this.#viewport = table.parentElement;
    this.#viewport.addEventListener("scroll", () => this.#renderVisibleRows());
    addEventListener("resize", () => this.#resetWidths());
    table.addEventListener("click", ({ target }) => getSelection().isCollapsed && this.#openCell(target));
    table.addEventListener("keydown", (event) => event.key === "Enter" && this.#openCell(event.target, event));
  }

  clear() {
    this.setContent([], [], null);
    this.#viewport.scrollTop = 0;
  }

  // `formatRow` maps each of `rows` to its strings. A row that was there before keeps its element, and
  // in a scrolled table its position. One with a recent `arrivalTime` is highlighted.
  setContent(columnNames, rows, formatRow) {
    const { scrollTop } = this.#viewport;
    const topIndex = Math.floor(scrollTop / ROW_HEIGHT);
    const newTopIndex = scrollTop > 0 ? rows.indexOf(this.#rows[topIndex]) : -1;
    const hasSameColumns = JSON.stringify(columnNames) === JSON.stringify(this.#columnNames);
    [this.#columnNames, this.#rows, this.#formatRow] = [columnNames, rows, formatRow];
    this.#viewport.hidden = !rows.length;
    this.#table.ariaRowCount = rows.length + 1;
    updateCells(this.#headings, "th", columnNames);
    if (!rows.length) return this.#table.replaceChildren();
    if (!this.#table.firstChild) this.#table.append(createElement("thead", {}, [this.#headings]), this.#body);
    const newScrollTop = scrollTop + (newTopIndex < 0 ? 0 : newTopIndex - topIndex) * ROW_HEIGHT;
    this.#renderVisibleRows(newScrollTop);
    if (newScrollTop !== scrollTop) this.#viewport.scrollTop = newScrollTop;
    if (!hasSameColumns) this.#resetWidths();
  }

  #resetWidths() {
    for (const heading of this.#headings.children) heading.style.minWidth = "";
    this.#renderVisibleRows();
  }

  #renderVisibleRows(scrollTop = this.#viewport.scrollTop) {
    const visibleCount = Math.ceil(innerHeight / ROW_HEIGHT);
    const topIndex = Math.min(Math.floor(scrollTop / ROW_HEIGHT), this.#rows.length);
    const begin = Math.max(0, topIndex - OVERSCAN_ROWS);
    const end = Math.min(this.#rows.length, topIndex + visibleCount + OVERSCAN_ROWS);
    const spacerRowCounts = new Map([["before", begin], ["after", this.#rows.length - end]]);
    const createRow = (row) => {
      const element = createElement("tr", { ariaHidden: String(spacerRowCounts.has(row)) });
      const highlightMs = row.arrivalTime + HIGHLIGHT_MS - Date.now();
      if (highlightMs > 0) element.animate({ background: ["#ffe9a8", "transparent"] }, highlightMs);
      return element;
    };
    reconcileItems(this.#body, ["before", ...this.#rows.slice(begin, end), "after"], (row) => row, createRow,
      (element, row, index) => {
        if (spacerRowCounts.has(row)) {
          element.style.height = `${spacerRowCounts.get(row) * ROW_HEIGHT}px`;
        } else {
          element.ariaRowIndex = begin + index + 1;
          updateCells(element, "td", this.#formatRow(row));
        }
      });
    this.#measureCells();
  }

  // The browser sizes the columns, since no estimate fits every script and fallback font. They never
  // shrink, or they would move with every scroll.
  #measureCells() {
    const cells = [...this.#table.querySelectorAll("th, td")];
    const cutFlags = cells.map((cell) => cell.scrollWidth > cell.clientWidth || cell.textContent !== cell.fullText);
    const headings = [...this.#headings.children];
    const widths = headings.map((heading) => heading.getBoundingClientRect().width);
    headings.forEach((heading, index) => { heading.style.minWidth = `${widths[index]}px`; });
    cells.forEach((cell, index) => {
      cell.classList.toggle("cut", cutFlags[index]);
      cell.title = cutFlags[index] ? "Open in full" : "";
      if (cutFlags[index]) cell.tabIndex = 0;
      else cell.removeAttribute("tabindex");
    });
  }

  #openCell(cell, keyEvent) {
    if (!cell.classList.contains("cut")) return;
    keyEvent?.preventDefault(); // The key would also press the dialog's button.
    getElement("cell-name").textContent = this.#columnNames[cell.cellIndex];
    getElement("cell-text").textContent = cell.fullText;
    getElement("cell").showModal();
  }
}
