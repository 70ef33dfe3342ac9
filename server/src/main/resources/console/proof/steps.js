// A proof tree as lists that read from top to bottom.

import { constant } from "../api/values.js";
import { h } from "../ui/dom.js";
import { visible } from "../ui/text.js";

const KINDS = {
  rule: "by rule",
  fact: "stored fact",
  absence: "checked absent",
  aggregate: "computed",
  withheld: "withheld",
  repeated: "proved elsewhere in this proof",
};
const OPEN_DEPTH = 2;

/** @param phrases by relation, such as `"{1} is made by {peer}"`; `"not certified"` words an absence */
export function proofSteps(proof, phrases = {}) {
  // A chain can be long, and would push what else there is to say out of sight.
  const isChain = (step) => Boolean(recursion(step));
  return list(
    proof.from.toSorted((a, b) => isChain(a) - isChain(b)),
    phrases,
    0,
  );
}

function recursion({ from = [], relation }) {
  return from.findLast((premise) => premise.by === "rule" && premise.relation === relation);
}

/** Recursion nests a step in the step before. Listing them side by side makes it read as a chain. */
function list(premises, phrases, depth) {
  const items = [];
  for (let step of premises) {
    while (step) {
      const { from = [] } = step;
      const next = recursion(step);
      items.push(
        item(
          step,
          from.filter((premise) => premise !== next),
          Boolean(next),
          phrases,
          depth,
        ),
      );
      step = next;
    }
  }
  return h("ol.steps", {}, items);
}

function item(step, premises, continues, phrases, depth) {
  const heading = [
    h("span.claim", {}, claim(step, phrases)),
    h(
      "span.basis",
      {},
      [step.peer && visible(step.peer), KINDS[step.by]].filter(Boolean).join(" · "),
    ),
  ];
  const attributes = {
    class: `step ${step.by in KINDS ? step.by : ""} ${continues ? "continues" : ""}`,
  };
  if (!premises.length) return h("li", attributes, heading);
  // Premises are drawn when first opened, as an aggregate may rest on very many.
  const details = h(
    "details",
    { open: depth < OPEN_DEPTH && !continues && premises.length <= 10 },
    h("summary", {}, heading),
  );
  const expand = () =>
    details.children.length === 1 && details.append(list(premises, phrases, depth + 1));
  if (details.open) expand();
  details.addEventListener("toggle", expand);
  return h("li", attributes, details);
}

function claim({ by, peer, relation, args = [] }, phrases) {
  if (by === "withheld") return "A private step, which its owner does not show";
  if (!relation) return args.map(visible).join(", ");
  const name = by === "absence" ? `not ${relation}` : relation;
  const atom = visible(
    `${name}(${args.map((value) => (value === null ? "_" : constant(value))).join(", ")})`,
  );
  const phrase = Object.hasOwn(phrases, name) && phrases[name];
  if (!phrase) return h("code", {}, atom);
  return h(
    "span",
    { title: atom },
    phrase
      .split(/\{(\w+)\}/)
      .map((part, i) =>
        i % 2 ? h("b", {}, visible(part === "peer" ? peer : (args[part - 1] ?? "any"))) : part,
      ),
  );
}
