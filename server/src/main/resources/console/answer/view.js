import { Picture } from "../picture/picture.js";
import { settledFindings } from "../portfolio/findings.js";
import { ProofPanel } from "../proof/panel.js";
import { toCsv } from "../record/csv.js";
import { download } from "../record/download.js";
import { recordText, toRecord } from "../record/record.js";
import { button, h } from "../ui/dom.js";
import { count, number, visible } from "../ui/text.js";
import { flagLabel } from "./flag.js";
import { Table } from "./table.js";
import { VerdictBanner } from "./verdict.js";

const REDRAW_MILLIS = 100;

/** All that is shown of one answer: its verdict, its rows, their picture, and the proof of one. */
export class AnswerView {
  #rowPanes = h("div.panes.wraps");
  #panes = h("div.panes", {}, this.#rowPanes);
  #client;
  #answer;
  #inquiry;
  #banner;
  #table;
  #picture;
  #proof;
  #disposed = false;

  /** @param inquiry how to present the rows; see saved-query.js */
  constructor(client, answer, inquiry, askAgain) {
    this.#client = client;
    this.#answer = answer;
    this.#inquiry = inquiry;
    this.#banner = new VerdictBanner(answer, inquiry.title, askAgain, [
      button("Export CSV", () => download(inquiry.name, answer, "csv", toCsv(answer, this.#table?.filtered))),
      button("Export audit record", async () =>
        download(inquiry.name, answer, "json", recordText(await toRecord(answer))),
      ),
    ]);
    this.element = h("div.answer", {}, this.#banner.element, this.#panes);
    this.#banner.show();
    const timer = setInterval(() => this.#catchUp(), REDRAW_MILLIS);
    answer.ended.then(() => {
      clearInterval(timer);
      if (!this.#disposed) this.#finish();
    });
  }

  /** Stops all the work that the peers are doing for this view. */
  dispose() {
    this.#disposed = true;
    this.#answer.cancel();
    this.#picture?.dispose();
    this.#proof?.dispose();
  }

  #catchUp() {
    const { columns, rows } = this.#answer;
    this.#banner.showProgress();
    if (columns && !this.#table) {
      this.#table = new Table("Answer", columns, rows, {
        flag: this.#inquiry.flag,
        open: this.#inquiry.hasTotals ? undefined : (row) => this.#open(row),
        pinsFlag: this.#answer.question.form === "recalls",
      });
      this.#rowPanes.append(this.#table.element);
    }
    this.#table?.catchUp();
  }

  #finish() {
    this.#catchUp();
    const { verdict, rows, columns } = this.#answer;
    const { picture } = this.#inquiry;
    if (!verdict) this.#banner.show();
    else if (this.#inquiry.hasTotals) this.#banner.show(this.#summaryOfTotals());
    else if (this.#inquiry.isRecall && verdict.findings && rows.length) this.#banner.show(this.#summaryOfRecall());
    else this.#banner.show(this.#summary());
    if (
      verdict &&
      rows.length &&
      columns.includes(picture?.item) &&
      columns.includes(picture.group)
    ) {
      this.#picture = new Picture(this.#client, this.#answer, this.#inquiry, (group) =>
        this.#restrict(group),
      );
      this.#table.element.after(this.#picture.element);
    }
  }

  #summaryOfTotals() {
    const { state, rows } = this.#answer;
    if (state !== "complete")
      return { finding: h("strong", {}, "no totals: a missing line could change any") };
    const lacking = this.#table.flagged;
    if (lacking) {
      const text = `${count(lacking, "part")} without a total`;
      return { finding: h("strong.flag", {}, text), outcome: "partly" };
    }
    return rows.length
      ? { finding: h("strong", {}, `totals for ${count(rows.length, "part")}`) }
      : this.#nothingFound();
  }

  /** Its first row is the part itself. It is no pass, even if nothing contains the part. */
  #summaryOfRecall() {
    const { state, rows, verdict } = this.#answer;
    const [part, , status] = rows[0];
    const findings = this.#certainFindings();
    const affected = `${state === "complete" ? "" : "at least "}${count(findings, "finding")}: the part itself, and ${number(findings - 1)} affected`;
    const covered = (verdict.covers ?? []).map(visible).join(", ") || "nobody";
    const finding = [
      h("strong.flag", {}, affected, this.#doubtful()),
      h("p", {}, `${visible(part)} itself: ${visible(status)}. This covers the products of ${covered}.`),
    ];
    return { finding, outcome: "findings" };
  }

  /** "None" is a claim about the whole answer, and of an empty one it would only mislead. */
  #summary() {
    const { flag } = this.#inquiry;
    const { columns, rows, state, truth, verdict } = this.#answer;
    if (!columns.length) return { finding: h("strong", {}, `the query is ${truth}`) };
    const complete = state === "complete";
    // Only rows that the node has not judged are counted here.
    const findings = verdict.findings === undefined ? this.#table.flagged : this.#certainFindings();
    if (findings || verdict.expiring) {
      const counts = [
        findings && `${number(findings)} ${flagLabel(flag)}`,
        verdict.expiring && `${number(verdict.expiring)} expiring`,
      ];
      const text = `${complete ? "" : "at least "}${counts.filter(Boolean).join(", and ")}`;
      const accepted = verdict.accepted > 0 && h("strong", {}, `; ${number(verdict.accepted)} accepted`);
      return { finding: [h("strong.flag", {}, text, this.#doubtful()), accepted], outcome: findings ? "findings" : "expiring" };
    }
    if (!complete) return {};
    if (!this.#answer.question.form)
      return { finding: h("strong", {}, "a query lists rows, and passes nothing") };
    const outcome = verdict.findings === 0 ? "passed" : undefined;
    // Only a form that says what no rows mean can pass with none. For another, it is a misspelling.
    if (!rows.length) return { ...this.#nothingFound(), outcome: this.#inquiry.empty && outcome };
    return outcome ? { finding: h("strong", {}, this.#noFindings()), outcome } : {};
  }

  #certainFindings() {
    const { state, verdict } = this.#answer;
    return state === "complete" ? verdict.findings : settledFindings(this.#answer);
  }

  #doubtful() {
    const { findings } = this.#answer.verdict;
    const more = findings === undefined ? 0 : findings - this.#certainFindings();
    return more > 0 && `; ${number(more)} more in doubt`;
  }

  #nothingFound() {
    const text = this.#inquiry.empty ?? "nothing found: check what you typed";
    return { finding: h("strong", {}, text) };
  }

  #noFindings() {
    const { accepted } = this.#answer.verdict;
    return accepted ? `no findings, and ${number(accepted)} accepted` : "no findings";
  }

  #restrict(group) {
    const column = this.#answer.columns.indexOf(this.#inquiry.picture.group);
    this.#table.restrict(
      group === null ? null : { label: visible(group), passes: (row) => row[column] === group },
      () => this.#picture.select(null),
    );
  }

  /**
   * A product's result has no proof of its own: its audit is the reason.
   * @param {unknown[]} row
   */
  #open(row) {
    const product = this.#answer.question.form === "products" && row[this.#answer.columns.indexOf("Product")];
    if (!product) return this.#explain(row);
    location.hash = String(new URLSearchParams({ peer: this.#client.peer, ask: "upstream", part: String(product) }));
  }

  #explain(row) {
    this.#proof?.dispose();
    this.#proof = new ProofPanel(
      this.#client,
      this.#answer,
      row,
      this.#inquiry,
      this.#picture?.trace(row),
      () => {
        this.#proof.dispose();
        this.#picture?.trace(null);
        this.#table.release();
      },
    );
    this.#panes.append(this.#proof.element);
    this.#proof.element.scrollIntoView({ block: "nearest" });
  }
}
