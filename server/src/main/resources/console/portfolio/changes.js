// The pane that lists what has changed since the last record.

import { readRecord } from "../record/record.js";
import { button, field, fill, h } from "../ui/dom.js";
import { problem } from "../ui/notice.js";
import { count, moment, number, visible } from "../ui/text.js";
import { changesBetween } from "./findings.js";
import { keepRecord, lastRecord } from "./last-record.js";

/** @import {Change, Finding} from "./findings.js" */

const MOST_LISTED = 500;
const TONES = { new: "alert", changed: "warning", "out of sight": "warning", accepted: "plain", resolved: "good" };

/**
 * @param {string} peer
 * @param {Finding[] | null} findings null if the answer is incomplete
 * @param {(change: Change) => void} open
 * @returns {{element: HTMLElement, refresh: () => Change[]}}
 */
export function changesPane(peer, findings, open) {
  const list = h("div.pane-body");
  const input = h("input", { type: "file", accept: ".json,.html", onchange: choose });

  async function choose() {
    if (!input.files[0]) return;
    try {
      keepRecord(peer, await readRecord(await input.files[0].text()));
      refresh();
    } catch (error) {
      fill(list, problem("Could not use it", error));
    }
  }

  function refresh() {
    const last = lastRecord(peer);
    if (!last || !findings) {
      const why = findings
        ? "Export an audit record, and this will show what has changed since. Or choose one, such as the monitor's."
        : "An incomplete audit can't show what has changed.";
      fill(list, h("p.hint", {}, why));
      return [];
    }
    const changes = changesBetween(last.findings, findings);
    const tally = changes.length ? count(changes.length, "change") : "The same findings";
    fill(
      list,
      h("p.hint", {}, `${tally} since ${moment(last.askedAt)}.`),
      h("ul", {}, changes.slice(0, MOST_LISTED).map(item)),
      changes.length > MOST_LISTED && `And ${number(changes.length - MOST_LISTED)} more.`,
    );
    return changes;
  }

  /** @param {Change} change */
  function item(change) {
    const { kind, part, maker, status, products, supplier, note } = change;
    return h(
      "li",
      {},
      h(`span.badge.${TONES[kind]}`, {}, kind),
      h("strong", {}, ` ${visible(part)}`),
      ` from ${visible(maker)}: ${kind === "resolved" || kind === "out of sight" ? `was “${visible(status)}”` : visible(status)}. `,
      Boolean(supplier && note) && h("span.hint", {}, `${visible(note)} `),
      products.length > 0 &&
        button(`In ${count(products.length, "product")}`, () => open(change), { class: "link" }),
    );
  }

  const element = h(
    "section.card.changes",
    {},
    h("div.bar", {}, h("h2", {}, "Since the last record")),
    list,
    h("div.bar.foot", {}, field("Compare with a record", input)),
  );
  return { element, refresh };
}
