// What the peer stores, and the state of its two copies.

import { button, fill, h, plainTable } from "../ui/dom.js";
import { notice, problem } from "../ui/notice.js";
import { number, sentence, words } from "../ui/text.js";

const RELATION_COLUMNS = [
  { title: "Relation", cell: signature },
  {
    title: "Facts",
    numeric: true,
    cell: ({ facts }) => (facts === undefined ? "–" : number(facts)),
  },
  { title: "Rules", numeric: true, cell: ({ rules }) => (rules ? number(rules) : "–") },
  { title: "Who may call it", cell: audience },
];

export function dataView(client) {
  const copies = h("div");
  const relations = h("div");

  function load() {
    client
      .get("/copies")
      .then(drawCopies)
      .catch((error) => problem("Could not read the copies' state", error))
      .then((shown) => fill(copies, shown));
    client
      .get("/relations")
      .then(drawRelations)
      .catch((error) => problem("Could not read the relations", error))
      .then((shown) => fill(relations, shown));
  }

  return {
    element: h(
      "div.view.narrow",
      {},
      h("div.heading", {}, h("h1", {}, `Data of ${client.peer}`), button("Refresh", load)),
      h("h2", {}, "Copies"),
      copies,
      h("h2", {}, "Relations"),
      relations,
    ),
    shown: load,
  };
}

function drawCopies({ copies }) {
  const isServing = (copy) => copy.state === "serving";
  return [
    h(
      "div.pair",
      {},
      copies.map((copy) =>
        notice(
          isServing(copy) ? "good" : "warning",
          `The ${copy.role} is ${words(copy.state)}`,
          h(
            "div",
            {},
            `Node ${copy.node}`,
            copy.version !== undefined && `, version ${number(copy.version)}`,
            ", ",
            h("a", { href: copy.url }, copy.url),
          ),
          copy.reason && h("div", {}, sentence(copy.reason)),
        ),
      ),
    ),
    h(
      "p.hint",
      {},
      copies.every(isServing)
        ? "Every acknowledged write is on both, and either can answer alone."
        : "Writes are refused until both copies are serving. One that is serving still answers queries.",
    ),
  ];
}

function drawRelations({ relations }) {
  return h(
    "section.card",
    {},
    relations.length
      ? plainTable("Relations", RELATION_COLUMNS, relations)
      : h("p.empty", {}, "None yet. Declare some under Rules."),
  );
}

function signature({ name, arity, columns }) {
  return h(
    "code",
    {},
    h("b", {}, name),
    h(
      "span.hint",
      {},
      columns
        ? `(${columns.map((column) => `${column.name}: ${column.type}`).join(", ")})`
        : `/${arity}`,
    ),
  );
}

function audience(relation) {
  if (relation.export === "restricted") return `Only ${relation.exported_to.join(", ")}`;
  return relation.export === "public" ? "Every member" : h("span.hint", {}, "Private");
}
