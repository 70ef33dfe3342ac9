// The banner that says whether an answer is whole.

import { button, fill, h } from "../ui/dom.js";
import { sign } from "../ui/notice.js";
import { count, duration, moment, number, sentence, visible, words } from "../ui/text.js";

const STATES = {
  running: ["working", "Running"],
  // A whole answer is good news only if the node has judged its rows, and has found nothing.
  complete: ["plain", "Complete"],
  passed: ["good", "Complete"],
  findings: ["alert", "Complete, with findings"],
  expiring: ["warning", "Complete, with parts that expire"],
  partly: ["warning", "Complete, but not every part has a total"],
  incomplete: ["warning", "Incomplete"],
  busy: ["warning", "Busy"],
  cancelled: ["plain", "Cancelled"],
  refused: ["bad", "Not asked"],
  failed: ["bad", "Failed"],
};

const REASONS = {
  unreachable: "could not be reached",
  deadline: "did not finish before the deadline",
  unknown_peer: "is not a member; if it is an outside supplier, its buyer should list it as one",
  unknown_relation: "has no such relation",
  denied: "does not allow this question",
  not_stratified: "has a rule that depends on its own negation or aggregate",
  evaluation_error: "met an error in a rule",
  limit: "reached a limit on memory or rows",
  version_gone: "does not have that version",
};

const WAITS = {
  unreachable: "cannot be reached; waiting for it to come back",
  slow: "is slow to answer",
};

/** Longer than a long weekend. */
const USUAL_SILENCE_MILLIS = 4 * 24 * 3600 * 1000;

/**
 * @param {Record<string, string>} writtenAt
 * @returns {HTMLElement | false} the members whose feeds may have stopped
 */
function silentList(writtenAt) {
  const silent = Object.entries(writtenAt)
    .filter(([, time]) => Date.now() - Date.parse(time) > USUAL_SILENCE_MILLIS)
    .map(([peer, time]) => ({ peer, reason: "silent", detail: `since ${time.slice(0, 10)}` }));
  return silent.length > 0 && peerList("Silent peers", silent, { silent: "has loaded nothing" });
}

/**
 * @param {Record<string, number>} values
 * @returns {HTMLElement | false} all of a screen's, since one that is on no list may be a synonym of one that is
 */
export function valueList(values) {
  const counted = Object.entries(values).map(([value, parts]) => `${visible(value)} (${number(parts)})`);
  return counted.length > 0 && h("p.values", { tabindex: 0 }, `Declared values, and their parts: ${counted.join(", ")}.`);
}

export function missingList(missing) {
  return peerList("Missing peers", missing, REASONS);
}

/**
 * @param {{peer: string, reason: string}[]} waiting
 * @returns {HTMLElement | false}
 */
export function waitingList(waiting) {
  return waiting.length > 0 && peerList("Awaited peers", waiting, WAITS);
}

/**
 * @param {import("./answer.js").Answer} answer
 * @returns {HTMLElement} for every verdict, since a page may stay open for days
 */
export function askedTime({ askedAt }) {
  return h("time", { datetime: askedAt.toISOString() }, `Asked on ${moment(askedAt)}.`);
}

/** A list shows only so many lines until it is scrolled. */
const PEERS_IN_SIGHT = 3;

function peerList(label, peers, reasons) {
  const names = new Set(peers.map(({ peer }) => peer));
  const list = h(
    "ul.missing",
    { tabindex: 0, "aria-label": label },
    peers.map(({ peer, reason, detail }) =>
      h(
        "li",
        {},
        h("strong", {}, visible(peer)),
        ` ${reasons[reason] ?? words(reason)}`,
        detail && h("span.hint", {}, ` (${visible(detail)})`),
      ),
    ),
  );
  return h("div", {}, peers.length > PEERS_IN_SIGHT && h("p", {}, `${label}: ${number(names.size)}. Scroll for all.`), list);
}

export class VerdictBanner {
  #sign = h("span");
  #message = h("div.message", { role: "status" });
  #progress = h("span.progress");
  #actions = h("div.actions");
  #waits = h("div");
  #shownWaiting;
  element = h(
    "section",
    { "aria-label": "Verdict" },
    this.#sign,
    this.#message,
    this.#progress,
    this.#actions,
  );

  /**
   * @param subject what was asked, as the form above may have been changed since
   * @param exports the buttons to offer once there is a verdict
   */
  constructor(answer, subject, askAgain, exports) {
    Object.assign(this, { answer, subject, askAgain, exports });
  }

  /** Kept apart from the message, so that a screen reader is not told ten times a second. */
  showProgress() {
    const { rows, parts, askedAt, waiting } = this.answer;
    if (waiting !== this.#shownWaiting) {
      this.#shownWaiting = waiting;
      fill(this.#waits, waitingList(waiting));
    }
    const soFar = parts && !rows.length ? count(parts, "part") : count(rows.length, "row");
    fill(this.#progress, `${soFar} so far, ${duration(Date.now() - askedAt)}`);
  }

  /**
   * @param finding what stands out among the rows, if anything does
   * @param outcome for a complete answer: `passed`, `findings`, `partly`, or none of those
   */
  show({ finding, outcome } = {}) {
    const { state, verdict } = this.answer;
    const [tone, title] = STATES[state === "complete" && outcome ? outcome : state];
    const hadFocus = this.#actions.contains(document.activeElement);
    this.element.className = `verdict ${tone}`;
    fill(this.#sign, sign(tone));
    fill(
      this.#message,
      h("h2", {}, title),
      finding,
      h("p", {}, h("b", {}, `${visible(this.subject)}. `), this.#explanation()),
      verdict && h("p", {}, askedTime(this.answer)),
      valueList(verdict?.values ?? {}),
      state === "running" && this.#waits,
      state === "incomplete" && missingList(verdict.missing),
      silentList(verdict?.written_at ?? {}),
    );
    fill(this.#progress);
    fill(
      this.#actions,
      state === "running"
        ? button("Cancel", () => this.answer.cancel())
        : !this.#isMistake() && button("Ask again", this.askAgain),
      verdict && this.exports,
    );
    if (hadFocus) this.#actions.querySelector("button")?.focus();
  }

  #isMistake() {
    return this.answer.error?.code === "invalid";
  }

  #explanation() {
    const { state, rows, verdict, error } = this.answer;
    const notAnAnswer = rows.length
      ? ` The ${count(rows.length, "row")} that arrived cannot be taken for the answer.`
      : "";
    switch (state) {
      case "running":
        return "This is not the whole answer yet.";
      case "complete": {
        const { peers, facts_read, elapsed_ms } = verdict.stats;
        return `${count(rows.length, "row")} from ${count(peers, "peer")} in ${duration(elapsed_ms)}, reading ${count(facts_read, "fact")}. No row is missing.`;
      }
      case "incomplete":
        if (rows.length && this.answer.question.form)
          return "Rows may be missing, and so may evidence for those shown.";
        return rows.length
          ? `Rows may be missing. Those shown (${number(rows.length)}) are all true${verdict.ordered ? ", but may not be the first" : ""}.`
          : "No rows were found, but there may be some.";
      case "busy":
        return `The peers are at capacity, so the query was not started. Try again in ${count(error.retryAfterSeconds, "second")}.`;
      case "cancelled":
        return `You stopped the query.${notAnAnswer}`;
      case "refused":
        return sentence(error.message);
      default:
        return `No verdict arrived. ${sentence(error.message)}${notAnAnswer}`;
    }
  }
}
