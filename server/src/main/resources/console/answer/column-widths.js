import { visible } from "../ui/text.js";

/** A longer value is cut, and is shown whole when its row is opened or the mouse rests on it. */
const MAX_CHARACTERS = 64;
/** Measuring is slow, so past this many rows only a value with more characters is measured. */
const MEASURED_ROWS = 2000;
/** A cell's left padding, and room for the sign of a finding or of a header's sort order. */
const PADDING_PIXELS = 28;
/** What a column that gives way keeps. */
const YIELDING_PIXELS = 140;

/** Makes each column of a grid as wide as its widest value. The grid scrolls if they don't fit. */
export class ColumnWidths {
  #ruler = /** @type {CanvasRenderingContext2D} */ (
    document.createElement("canvas").getContext("2d")
  );
  /** @type {{characters: number, pixels: number}[]} */
  #columns;
  #rowsSeen = 0;
  #yielding;

  /**
   * @param {string[]} names
   * @param {string} [yielding] the column that is cut rather than push the others out of sight
   */
  constructor(names, yielding = "") {
    this.#yielding = names.indexOf(yielding);
    // Findings and the opened row are bold.
    const { fontSize, fontFamily } = getComputedStyle(document.body);
    this.#ruler.font = `bold ${fontSize} ${fontFamily}`;
    this.#columns = (names.length ? names : ["Result"]).map((name) => ({
      characters: name.length,
      pixels: this.#ruler.measureText(name).width,
    }));
  }

  /**
   * @param {unknown[][]} rows an array that only grows
   * @param {HTMLElement} table holds the grid
   */
  fit(rows, table) {
    for (; this.#rowsSeen < rows.length; this.#rowsSeen++) {
      rows[this.#rowsSeen].forEach((value, index) => {
        const text = visible(value).slice(0, MAX_CHARACTERS);
        const column = this.#columns[index];
        if (this.#rowsSeen >= MEASURED_ROWS && text.length <= column.characters) return;
        column.characters = Math.max(column.characters, text.length);
        column.pixels = Math.max(column.pixels, this.#ruler.measureText(text).width);
      });
    }
    const widths = this.#columns.map(({ pixels }) => Math.ceil(pixels) + PADDING_PIXELS);
    const least = widths.map((px, column) => (column === this.#yielding ? Math.min(px, YIELDING_PIXELS) : px));
    table.style.setProperty("--widths", widths.map((px, column) => `minmax(${least[column]}px, ${px}fr)`).join(" "));
    table.style.setProperty("--least-width", `${least.reduce((sum, px) => sum + px)}px`);
  }
}
