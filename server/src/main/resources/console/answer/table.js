import { compareValues, isNumber } from "../api/values.js";
import { button, fill, h } from "../ui/dom.js";
import { count, number, visible } from "../ui/text.js";
import { ColumnWidths } from "./column-widths.js";
import { flagLabel, flagTest } from "./flag.js";
import { Grid } from "./grid.js";
import { RowOrder } from "./row-order.js";

/** Rows that can be sorted and filtered while they are still arriving. Flagged rows come first. */
export class Table {
  #search = h("input", {
    type: "search",
    placeholder: "Filter rows",
    "aria-label": "Filter rows",
    oninput: () => this.#arrange(),
  });
  #onlyFlagged = h("input", { type: "checkbox", onchange: () => this.#arrange() });
  #chip = h("span");
  #tally = h("span");
  #invitation = h("span", {}, "Choose a row to see why");
  #sort = null;
  #restriction = null;
  #rows;
  #order;
  #headers;
  #grid;
  #widths;
  #isFlagged;

  /**
   * @param rows an array that may grow; call `catchUp` when it has
   * @param flag which rows stand out; see flag.js
   * @param open hears which row the user chose
   * @param yielding see ColumnWidths
   * @param pinsFlag whether the flag's column stays in sight though it is far to the right
   */
  constructor(label, columns, rows, { flag, open, yielding, pinsFlag } = {}) {
    const flagColumn = columns.indexOf(flag?.column);
    this.#isFlagged = flagTest(flag, columns);
    this.#rows = rows;
    this.#order = new RowOrder(rows);
    this.#headers = columns.length
      ? columns.map((name, column) =>
          h(
            "div",
            { role: "columnheader", class: column === flagColumn && "of-flag" },
            button(visible(name), () => this.#sortBy(column)),
          ),
        )
      : [h("div", { role: "columnheader" }, h("span.unseen", {}, "Result"))];
    this.#grid = new Grid(label, this.#headers, (row) => this.#drawRow(row, flagColumn), open);
    this.#widths = new ColumnWidths(columns, yielding);
    this.element = h(
      pinsFlag ? "section.card.table.pins-flag" : "section.card.table",
      {},
      h(
        "div.bar",
        {},
        this.#search,
        flagColumn >= 0 &&
          h("label.check", {}, this.#onlyFlagged, `Only ${flagLabel(flag)}`),
        this.#chip,
      ),
      this.#grid.element,
      h("div.bar.foot", {}, this.#tally, open && this.#invitation),
    );
    this.#arrange();
  }

  get flagged() {
    return this.#rows.reduce((total, row) => total + this.#isFlagged(row), 0);
  }

  /** @returns {unknown[][] | undefined} the rows on show, if a filter hides some */
  get filtered() {
    return this.#order.shown.length < this.#rows.length ? this.#order.shown : undefined;
  }

  catchUp() {
    if (this.#order.catchUp()) this.#show();
  }

  release() {
    this.#grid.release();
  }

  /** Shows only rows that pass `{label, passes}`, with a button that calls `lift`; or, given null, all. */
  restrict(restriction, lift) {
    this.#restriction = restriction;
    fill(
      this.#chip,
      restriction &&
        button(`${restriction.label} ✕`, lift, {
          class: "chip",
          "aria-label": `Stop showing only ${restriction.label}`,
        }),
    );
    this.#arrange();
  }

  #sortBy(column) {
    if (this.#sort?.column !== column) this.#sort = { column, direction: 1 };
    else this.#sort = this.#sort.direction > 0 ? { column, direction: -1 } : null;
    for (const header of this.#headers) header.ariaSort = null;
    if (this.#sort)
      this.#headers[column].ariaSort = this.#sort.direction > 0 ? "ascending" : "descending";
    this.#arrange();
  }

  #arrange() {
    const terms = this.#search.value.toLowerCase().split(/\s+/).filter(Boolean);
    const onlyFlagged = this.#onlyFlagged.checked;
    const restriction = this.#restriction;
    const sort = this.#sort;
    this.#order.arrange(
      (row) =>
        (!onlyFlagged || this.#isFlagged(row)) &&
        (!restriction || restriction.passes(row)) &&
        terms.every((term) => row.some((value) => String(value).toLowerCase().includes(term))),
      sort
        ? (a, b) => sort.direction * compareValues(a[sort.column], b[sort.column])
        : (a, b) => this.#isFlagged(b) - this.#isFlagged(a),
    );
    this.#grid.rewind();
    this.#show();
  }

  #show() {
    const { shown } = this.#order;
    const all = count(this.#rows.length, "row");
    fill(
      this.#tally,
      shown.length === this.#rows.length ? all : `${number(shown.length)} of ${all}`,
    );
    this.#invitation.hidden = !shown.length;
    this.#widths.fit(this.#rows, this.element);
    this.#grid.show(shown);
  }

  #drawRow(row, flagColumn) {
    const flagged = this.#isFlagged(row);
    const cells = (row.length ? row : ["true"]).map((value, column) => {
      const text = visible(value);
      return h(
        "div",
        { role: "gridcell", title: text, class: column === flagColumn ? "of-flag" : isNumber(value) && "integer" },
        flagged && column === flagColumn ? h("strong.flag", {}, text) : text,
      );
    });
    return h(flagged ? "div.row.flagged" : "div.row", { role: "row" }, cells);
  }
}
