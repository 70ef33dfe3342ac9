// The pane with one product's tree of parts. A branch is drawn only when it is opened, so that
// shared parts and supply loops cost nothing.

import { Answer } from "../answer/answer.js";
import { missingList } from "../answer/verdict.js";
import { button, fill, h } from "../ui/dom.js";
import { notice, problem } from "../ui/notice.js";
import { count, number, visible } from "../ui/text.js";
import { partKey } from "./findings.js";
import { partGraph, wayTo } from "./part-graph.js";

/** @import {Part} from "./part-graph.js" */

const PARTS_AT_ONCE = 200;

/**
 * @param {import("../api/client.js").Client} client
 * @returns {{element: HTMLElement, show: (product: string, terms: object, wanted?: string) => Promise<void>}}
 */
export function treePane(client) {
  const bar = h("div.bar");
  const body = h("div.pane-body");
  /** @type {Answer | undefined} */
  let latest;

  /**
   * @param {object} question
   * @returns {Promise<Answer | null>} null if it failed, or another product has been chosen
   */
  async function ask(question) {
    latest?.cancel();
    const answer = (latest = new Answer(client, question));
    await answer.ended;
    if (answer !== latest) return null;
    if (!answer.verdict) fill(body, problem("Could not audit it", answer.error));
    return answer.verdict ? answer : null;
  }

  /**
   * @param {string} product
   * @param {object} terms the versions and the day at which to ask
   * @param {string} [wanted] the key of a part to show the way to
   */
  async function show(product, terms, wanted) {
    const link = new URLSearchParams({ peer: client.peer, ask: "upstream", part: product });
    const title = h("h2", {}, visible(product));
    fill(bar, title, h("a", { href: `#${link}` }, "Evidence and proofs"));
    fill(body, notice("working", "Auditing…"));
    const audit = await ask({ ...terms, form: "upstream", parameters: { part: product } });
    const lines = audit && (await ask({ ...audit.repetition, form: "upstream.edges" }));
    if (!audit || !lines) return;
    const rootKey = partKey({ part: product, maker: client.peer });
    const parts = partGraph(audit, lines.rows, rootKey);
    const root = parts.get(rootKey);
    /** @type {any} */
    const doubt = [audit, lines].find((each) => each.state !== "complete")?.verdict;
    const tree = h("ul.tree");
    fill(
      body,
      doubt && notice("warning", "Incomplete.", "Parts may be missing.", missingList(doubt.missing)),
      tree,
    );
    if (!root) return;
    const reveal = (/** @type {string} */ key) => {
      fill(tree, branch(root, wayTo(parts.get(key) ?? root), []));
      tree.querySelector("ul ul .chosen")?.scrollIntoView({ block: "nearest" });
    };
    title.after(findingMenu(parts, wanted, reveal));
    reveal(wanted ?? rootKey);
  }

  return { element: h("section.card.parts", {}, bar, body), show };
}

/**
 * @param {Map<string, Part>} parts
 * @param {string | undefined} wanted
 * @param {(key: string) => void} reveal
 * @returns {HTMLElement}
 */
function findingMenu(parts, wanted, reveal) {
  const options = [...parts]
    .filter(([, part]) => part.result !== "pass")
    .sort(([a], [b]) => (a < b ? -1 : 1))
    .map(([key, { part, maker }]) =>
      h("option", { value: key, selected: key === wanted }, visible(`${part} from ${maker}`)),
    );
  const menu = h(
    "select",
    { "aria-label": "Show the way to", hidden: !options.length },
    h("option", { value: "" }, "Show the way to…"),
    options,
  );
  menu.addEventListener("change", () => reveal(menu.value));
  return menu;
}

/**
 * @param {Part} part
 * @param {Part[]} way to open, if it begins with this part
 * @param {Part[]} above
 * @returns {HTMLElement}
 */
function branch(part, way, above) {
  const isOnWay = way[0] === part;
  const isLoop = above.includes(part);
  const attributes = { class: isOnWay && way.length === 1 && above.length > 0 && "chosen" };
  if (isLoop || !part.children.length) {
    const loop = isLoop && h("span.hint", {}, " a loop: see above");
    return h("li", {}, h("div", attributes, label(part), loop));
  }
  const list = h("ul");
  const details = h("details", { open: isOnWay }, h("summary", attributes, label(part)), list);
  const onward = isOnWay ? way.slice(1) : [];

  /** @param {number} from */
  function draw(from) {
    const weight = (/** @type {Part} */ each) =>
      each === onward[0] ? Infinity : each.inside + Number(each.result === "finding");
    const children = part.children.toSorted(
      (a, b) => weight(b) - weight(a) || (a.part < b.part ? -1 : 1),
    );
    const end = from + PARTS_AT_ONCE;
    list.lastChild?.remove();
    list.append(...children.slice(from, end).map((each) => branch(each, onward, [...above, part])));
    if (end < children.length) {
      const more = `${number(children.length - end)} more`;
      list.append(h("li", {}, button(more, () => draw(end), { class: "link" })));
    }
  }

  if (isOnWay) draw(0);
  else details.addEventListener("toggle", () => draw(0), { once: true });
  return h("li", {}, details);
}

/**
 * @param {Part} part
 * @returns {unknown[]}
 */
function label({ part, maker, status, result, note, inside, hasNoLine }) {
  return [
    h("strong", {}, visible(part)),
    h("span.hint", {}, ` ${visible(maker)} `),
    result === "finding" && h("strong.flag", {}, `${visible(status)} `),
    result === "accepted" && h("em", {}, `${visible(status)}; ${visible(note)} `),
    hasNoLine && h("span.hint", {}, "a source that no bill shows "),
    inside > 0 && h("span.badge.alert", {}, `${count(inside, "finding")} inside`),
  ];
}
