import { fill, h } from "../ui/dom.js";

const ROW_PIXELS = 30;
/** Browsers cap an element's height. Past this, a pixel of scrolling stands for more than a pixel of rows. */
const MAX_PIXELS = 8_000_000;

let grids = 0;

/** A scrolling list of rows, of which only those in sight exist. Arrows move, and Enter opens. */
export class Grid {
  #id = `grid-${grids++}`;
  #window = h("div.window");
  #body = h("div.body", { role: "rowgroup" }, this.#window);
  #rows = [];
  #cursor = 0;
  #opened = null;
  #drawn = new Map();
  #drawRow;
  #open;

  /**
   * @param drawRow makes a row's element
   * @param open hears which row the user chose; absent if rows can't be chosen
   */
  constructor(label, headers, drawRow, open) {
    this.#drawRow = drawRow;
    this.#open = open;
    this.element = h(
      "div.grid",
      {
        role: "grid",
        tabindex: 0,
        "aria-label": label,
        onscroll: () => this.#draw(),
        onkeydown: (event) => this.#onKey(event),
      },
      h("div.row.head", { role: "row", "aria-rowindex": 1 }, headers),
      this.#body,
    );
    this.element.classList.toggle("opens", Boolean(open));
    this.element.style.setProperty("--row", `${ROW_PIXELS}px`);
    new ResizeObserver(() => this.#draw()).observe(this.element);
  }

  show(rows) {
    this.#rows = rows;
    this.#cursor = Math.max(0, Math.min(this.#cursor, rows.length - 1));
    this.element.ariaRowCount = rows.length + 1;
    this.#body.style.height = `${Math.min(rows.length * ROW_PIXELS, MAX_PIXELS)}px`;
    this.#draw();
  }

  rewind() {
    this.#cursor = 0;
    this.element.scrollTop = 0;
  }

  /** Forgets which row was opened, and takes the keyboard back. */
  release() {
    this.#opened = null;
    this.#draw();
    this.element.focus();
  }

  get #sightPixels() {
    return Math.max(0, this.element.clientHeight - ROW_PIXELS);
  }

  /** Pixels of rows for each pixel of scrolling. */
  get #scale() {
    const pixels = this.#rows.length * ROW_PIXELS;
    return pixels <= MAX_PIXELS
      ? 1
      : (pixels - this.#sightPixels) / (MAX_PIXELS - this.#sightPixels);
  }

  #draw() {
    const { scrollTop } = this.element;
    const offset = scrollTop * this.#scale;
    const margin = 8;
    const first = Math.max(0, Math.floor(offset / ROW_PIXELS) - margin);
    const end = Math.min(
      this.#rows.length,
      Math.ceil((offset + this.#sightPixels) / ROW_PIXELS) + margin,
    );
    const drawn = new Map();
    this.element.removeAttribute("aria-activedescendant");
    for (let index = first; index < end; index++) {
      const row = this.#rows[index];
      const element = this.#drawn.get(row) ?? this.#make(row);
      drawn.set(row, element);
      element.id = `${this.#id}-${index}`;
      element.ariaRowIndex = index + 2;
      element.classList.toggle("cursor", index === this.#cursor);
      if (this.#open) element.ariaSelected = String(row === this.#opened);
      if (index === this.#cursor) this.element.setAttribute("aria-activedescendant", element.id);
    }
    this.#drawn = drawn;
    // Leave the same rows alone: replacing one between press and release would lose the click.
    const elements = [...drawn.values()];
    const { children } = this.#window;
    if (
      elements.length !== children.length ||
      elements.some((element, i) => element !== children[i])
    ) {
      fill(this.#window, elements);
    }
    this.#window.style.transform = `translateY(${first * ROW_PIXELS - offset + scrollTop}px)`;
  }

  #make(row) {
    const element = this.#drawRow(row);
    element.addEventListener("click", () => this.#choose(element.ariaRowIndex - 2));
    return element;
  }

  #choose(index) {
    this.#cursor = index;
    this.#opened = this.#rows[index];
    this.#draw();
    this.#open?.(this.#opened);
  }

  #onKey(event) {
    if (event.target !== this.element || !this.#rows.length) return;
    const page = Math.floor(this.#sightPixels / ROW_PIXELS);
    const step = {
      ArrowDown: 1,
      ArrowUp: -1,
      PageDown: page,
      PageUp: -page,
      Home: -Infinity,
      End: Infinity,
    }[event.key];
    if (step !== undefined)
      this.#moveTo(Math.max(0, Math.min(this.#cursor + step, this.#rows.length - 1)));
    else if (event.key === "Enter" || event.key === " ") this.#choose(this.#cursor);
    else return;
    event.preventDefault();
  }

  #moveTo(index) {
    this.#cursor = index;
    const latest = (index * ROW_PIXELS) / this.#scale;
    const earliest = ((index + 1) * ROW_PIXELS - this.#sightPixels) / this.#scale;
    this.element.scrollTop = Math.max(earliest, Math.min(this.element.scrollTop, latest));
    this.#draw();
  }
}
