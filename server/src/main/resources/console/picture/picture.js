import { Answer } from "../answer/answer.js";
import { flagLabel, flagTest } from "../answer/flag.js";
import { button, fill, h } from "../ui/dom.js";
import { count, number, visible } from "../ui/text.js";
import { elements } from "./elements.js";
import { style } from "./style.js";
import { SupplyGraph } from "./supply-graph.js";

/** Links take a second query at least as big as the first, so a huge answer goes without. */
const MAX_ROWS_TO_LINK = 200_000;

/** The supply chain, one box for each manufacturer. */
export class Picture {
  #canvas = h("div.canvas", { role: "img" });
  #caption = h("span");
  #selected = null;
  #path = [];
  #traced = null;
  #observer = new ResizeObserver(() => this.#draw());
  #graph;
  #names;
  #menu;
  #columns;
  #onSelect;
  #edges;
  #connected;
  #cytoscape;

  /** @param onSelect hears which group the user chose, or null for all */
  constructor(client, answer, { picture, flag }, onSelect) {
    const [item, group] = [picture.item, picture.group].map((name) => answer.columns.indexOf(name));
    const isFlagged = flagTest(flag, answer.columns);
    this.#columns = { item, group };
    this.#onSelect = onSelect;
    this.#graph = new SupplyGraph(
      answer.rows.map((row) => ({
        item: row[item],
        group: row[group],
        flagged: isFlagged(row),
      })),
      picture.root,
    );
    this.#names = [...this.#graph.groups.keys()].sort();
    const label = flagLabel(flag);
    // The menu does for the keyboard and for screen readers what the boxes do for the mouse.
    this.#menu = h(
      "select",
      {
        "aria-label": "Manufacturer",
        onchange: () => this.select(this.#names[this.#menu.selectedIndex - 1] ?? null),
      },
      h("option", {}, "All manufacturers"),
      this.#names.map((name) => {
        const { items, flagged } = this.#graph.groups.get(name);
        return h(
          "option",
          {},
          `${visible(name)}: ${count(items, "row")}${flagged ? `, ${number(flagged)} ${label}` : ""}`,
        );
      }),
    );
    this.#canvas.ariaLabel = `The supply chain through ${count(this.#names.length, "manufacturer")}`;
    this.element = h(
      "section.card.picture",
      {},
      h(
        "div.bar",
        {},
        h("h2", {}, "Supply chain"),
        this.#menu,
        button("Fit", () => this.#draw()),
      ),
      this.#canvas,
      h("div.bar.foot", {}, this.#caption, flag && h("span", {}, `In a box: rows, and ▲ ${label}`)),
    );
    this.#connected = this.#connect(client, answer, picture);
    this.#observer.observe(this.#canvas);
  }

  dispose() {
    this.#edges?.cancel();
    this.#observer.disconnect();
    this.#cytoscape?.destroy();
  }

  select(group) {
    this.#selected = group;
    this.#menu.selectedIndex = this.#names.indexOf(group) + 1;
    this.#draw();
    this.#onSelect(group);
  }

  /** Lights up the way to a row, or to none, and resolves to it. */
  async trace(row) {
    this.#traced = row;
    await this.#connected;
    const path = row && this.#graph.pathTo(row[this.#columns.item], row[this.#columns.group]);
    if (this.#traced === row) {
      this.#path = path ?? [];
      this.#draw();
    }
    return path;
  }

  /** Asks for the links at the answer's own versions, so that picture and rows agree. */
  async #connect(client, answer, { edges: form, showsSomeItems }) {
    const groups = count(this.#names.length, "manufacturer");
    if (!form) return fill(this.#caption, groups);
    if (answer.rows.length > MAX_ROWS_TO_LINK)
      return fill(this.#caption, `${groups}; too many rows to draw links`);
    fill(this.#caption, `${groups}; finding links…`);
    this.#edges = new Answer(client, { ...answer.repetition, form });
    const { state, rows } = await this.#edges.ended;
    this.#graph.connect(rows, showsSomeItems);
    fill(
      this.#caption,
      state === "complete"
        ? `${groups}, ${count(this.#graph.links.length, "link")}`
        : `${groups}; links may be missing (${state})`,
    );
    this.#draw();
  }

  #draw() {
    if (!this.#canvas.clientWidth) return;
    const cy = (this.#cytoscape ??= this.#start());
    cy.resize();
    cy.elements().remove();
    cy.add(elements(this.#graph, this.#selected, this.#path, cy.width(), cy.height()));
    cy.fit(undefined, 12);
  }

  #start() {
    const cy = cytoscape({
      container: this.#canvas,
      style: style(),
      minZoom: 0.2,
      maxZoom: 1.25,
      autoungrabify: true,
      autounselectify: true,
      boxSelectionEnabled: false,
    });
    cy.on("tap", ({ target }) => this.select(target === cy ? null : (target.data("name") ?? null)));
    return cy;
  }
}
