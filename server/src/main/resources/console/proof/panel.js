import { flagTest } from "../answer/flag.js";
import { button, fill, h } from "../ui/dom.js";
import { notice, problem } from "../ui/notice.js";
import { visible } from "../ui/text.js";
import { evidence } from "./evidence.js";
import { proofSteps } from "./steps.js";

/** That a maker was out of reach has no proof, but that its part is among the form's has. */
function provable(request, row) {
  return request.form && row.slice(2).includes("no evidence from its maker (unreachable)")
    ? { ...request, form: `${request.form}.query`, row: row.slice(0, 2) }
    : { ...request, row };
}

/** Why one row is in an answer, proved at the versions that the answer rests on. */
export class ProofPanel {
  #abort = new AbortController();
  #evidence = h("div.evidence");
  #path = h("div");
  #proof = h("div.proof");

  /** @param path resolves to the chain of items that leads to the row, if there is a picture */
  constructor(client, answer, row, { phrases, flag, evidence: followUp }, path, close) {
    const value = (name, i) =>
      h(
        name === flag?.column && flagTest(flag, answer.columns)(row) ? "strong.flag" : "strong",
        {},
        visible(row[i]),
      );
    this.element = h(
      "section.card.why",
      { "aria-label": "Why", onkeydown: (event) => event.key === "Escape" && close() },
      h("div.bar", {}, h("h2", {}, "Why this row?"), button("Close", close)),
      h(
        "div.content",
        { tabindex: 0 },
        h(
          "dl.subject",
          {},
          answer.columns.map((name, i) =>
            h("div", {}, h("dt", {}, visible(name)), h("dd", {}, value(name, i))),
          ),
        ),
        this.#evidence,
        this.#path,
        h("h3", {}, "Proof"),
        this.#proof,
      ),
    );
    path?.then((steps) => steps && this.#showPath(steps));
    if (followUp) this.#showEvidence(client, answer, row, followUp);
    this.#prove(client, answer, row, phrases);
  }

  dispose() {
    this.#abort.abort();
    this.element.remove();
  }

  async #showEvidence(client, answer, row, { title, query }) {
    const { signal } = this.#abort;
    if (!(await answer.ended).verdict || signal.aborted) return;
    fill(this.#evidence, h("h3", {}, title), await evidence(client, answer, row, query, signal));
  }

  #showPath(steps) {
    fill(
      this.#path,
      h("h3", {}, "Shortest chain"),
      h(
        "ol.path",
        {},
        steps.map(({ item, group }) =>
          h("li", {}, h("span", {}, h("b", {}, visible(item)), h("span.hint", {}, visible(group)))),
        ),
      ),
    );
  }

  async #prove(client, answer, row, phrases) {
    fill(
      this.#proof,
      notice("working", answer.verdict ? "Asking the peers…" : "Waiting for the verdict…"),
    );
    const { verdict } = await answer.ended;
    if (!verdict)
      return fill(
        this.#proof,
        notice(
          "plain",
          "No proof.",
          "This query has no verdict, so the versions to prove it at are unknown.",
        ),
      );
    const request = provable(answer.repetition, row);
    if (request.form && request.row === row && row[answer.columns.indexOf("Settled")] === "no")
      return fill(
        this.#proof,
        notice("plain", "No proof.", "This row is in doubt until the missing members have answered."),
      );
    try {
      const { proof } = await client.send("POST", "/why", request, this.#abort.signal);
      fill(
        this.#proof,
        proof.from?.length
          ? proofSteps(proof, phrases)
          : h("p", {}, "It follows from the query alone."),
      );
    } catch (error) {
      fill(
        this.#proof,
        problem("Could not get the proof", error),
        button("Try again", () => this.#prove(client, answer, row, phrases)),
      );
    }
  }
}
