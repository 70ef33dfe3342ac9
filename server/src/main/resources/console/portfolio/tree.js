// The pane with one product's tree of parts. A branch is drawn only when it is opened, so that
// shared parts and supply loops cost nothing.

import { Answer } from "../answer/answer.js";
import { askedTime, missingList, waitingList } from "../answer/verdict.js";
import { button, fill, h } from "../ui/dom.js";
import { notice } from "../ui/notice.js";
import { count, number, sentence, visible } from "../ui/text.js";
import { columnsOf, findingsOf, partKey, settledFindings } from "./findings.js";
import { partGraph, wayTo } from "./part-graph.js";

/** @import {Part} from "./part-graph.js" */

const PARTS_AT_ONCE = 200;
const PROGRESS_MILLIS = 500;
/** For the lines of an incomplete audit, which has already waited for its missing peers. */
const SHORT_DEADLINE_MILLIS = 5_000;
const LINES_WITH_SUPPLIERS =
  "?- source($part, Assembly, Builder), component@Builder(Assembly, Part, Builder, _, Supplier).";

/**
 * Each tree is a new audit, and says when it was asked: the table beside it may be older.
 *
 * @param {import("../api/client.js").Client} client
 * @returns {{element: HTMLElement, show: (product: string, wanted?: string) => Promise<void>}}
 */
export function treePane(client) {
  const bar = h("div.bar");
  const body = h("div.pane-body");
  /** @type {Answer | undefined} */
  let latest;

  /**
   * @param {object} question
   * @param {unknown[]} meanwhile what to say until it ends
   * @returns {Promise<Answer | null>} null if another tree has been asked for since
   */
  async function ask(question, meanwhile) {
    latest?.cancel();
    const answer = (latest = new Answer(client, question));
    const waits = h("div");
    const cancel = button("Cancel", () => answer.cancel(), { class: "link" });
    fill(body, notice("working", "Auditing…", cancel, meanwhile, waits));
    const timer = setInterval(() => fill(waits, waitingList(answer.waiting)), PROGRESS_MILLIS);
    await answer.ended;
    clearInterval(timer);
    return answer === latest ? answer : null;
  }

  /**
   * @param {string} product
   * @param {string} [wanted] the key of a part to show the way to
   */
  async function show(product, wanted) {
    const link = new URLSearchParams({ peer: client.peer, ask: "upstream", part: product });
    const title = h("h2", {}, visible(product));
    fill(bar, title, h("a", { href: `#${link}` }, "Evidence and proofs"));
    const again = button("Audit again", () => show(product, wanted), { class: "link" });
    const audit = await ask({ form: "upstream", parameters: { part: product } }, []);
    if (!audit) return;
    if (!audit.verdict) {
      const why = audit.state === "cancelled" ? "You stopped the audit." : sentence(audit.error.message);
      fill(body, notice("bad", "No verdict.", why, " ", again));
      return;
    }
    const deadline = audit.state === "complete" ? {} : { deadline_ms: SHORT_DEADLINE_MILLIS };
    /** @param {object} question */
    const askMore = (question) =>
      ask({ ...audit.repetition, ...deadline, ...question }, [h("p", {}, `${headline(audit)} The tree is still to come.`)]);
    const lines = await askMore({ form: "upstream.edges" });
    if (!lines) return;
    let supplies;
    if (lines.verdict && mayBePartlyAccepted(audit)) {
      const bySupplier = await askMore({ form: "upstream.findings" });
      const bought = bySupplier && (await askMore({ form: undefined, admitted: undefined, query: LINES_WITH_SUPPLIERS }));
      if (!bought) return;
      if (bySupplier.state === "complete" && bought.state === "complete")
        supplies = { findings: findingsOf(bySupplier), lines: bought.rows };
    }
    const rootKey = partKey({ part: product, maker: client.peer });
    const parts = partGraph(audit, lines.rows, rootKey, supplies);
    const root = parts.get(rootKey);
    const tree = h("ul.tree");
    fill(body, verdictNotice(audit, lines, again), tree);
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
 * @param {Answer} audit one with a verdict
 * @returns {string}
 */
function headline(audit) {
  const found = audit.state === "complete" ? audit.verdict.findings : settledFindings(audit);
  if (audit.state === "complete") return `Complete, with ${found ? count(found, "finding") : "no findings"}.`;
  return found ? `Incomplete, with at least ${count(found, "finding")}.` : "Incomplete.";
}

/**
 * @param {Answer} audit
 * @returns {boolean} whether a finding may be open for only some of its part's suppliers
 */
function mayBePartlyAccepted(audit) {
  return (
    audit.state === "complete" &&
    columnsOf(audit, ["Result", "Reasons", "Note"]).some(
      ([result, reasons, note]) => result === "finding" && reasons.split(" ").includes("non_member") && note !== "",
    )
  );
}

/**
 * @param {Answer} audit one with a verdict
 * @param {Answer} lines
 * @param {HTMLElement} again
 * @returns {HTMLElement}
 */
function verdictNotice(audit, lines, again) {
  const doubt = [audit, lines].find((each) => each.state !== "complete");
  const tone = doubt ? "warning" : audit.verdict.findings === 0 ? "good" : "alert";
  const gaps = doubt && [h("p", {}, "Parts, or lines of their bills, may be missing."), doubt.verdict && missingList(doubt.verdict.missing)];
  return notice(tone, headline(audit), askedTime(audit), " ", again, gaps);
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
  const isAcceptedHere = above.length > 0 && part.acceptedIn.has(above[above.length - 1]);
  const words = label(isAcceptedHere ? { ...part, result: "accepted", note: "accepted for this assembly's suppliers" } : part);
  const attributes = { class: isOnWay && way.length === 1 && above.length > 0 && "chosen" };
  if (isLoop || !part.children.length) {
    const loop = isLoop && h("span.hint", {}, " a loop: see above");
    return h("li", {}, h("div", attributes, words, loop));
  }
  const list = h("ul");
  const details = h("details", { open: isOnWay }, h("summary", attributes, words), list);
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
function label({ part, maker, status, result, note, users, inside, hasNoLine }) {
  return [
    h("strong", {}, visible(part)),
    h("span.hint", {}, ` ${visible(maker)} `),
    result === "finding" && h("strong.flag", {}, `${visible(status)} `),
    result === "finding" && note !== "" && users.length > 0 && h("span.flag", {}, `${visible(note)} `),
    result === "accepted" && h("em", {}, `${visible(status)}; ${visible(note)} `),
    hasNoLine && h("span.hint", {}, "a source that no bill shows "),
    inside > 0 && h("span.badge.alert", {}, `${count(inside, "finding")} inside`),
  ];
}
