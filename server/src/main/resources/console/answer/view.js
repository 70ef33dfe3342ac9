import { Picture } from "../picture/picture.js";
import { ProofPanel } from "../proof/panel.js";
import { toCsv } from "../record/csv.js";
import { download } from "../record/download.js";
import { recordText, toRecord } from "../record/record.js";
import { button, h } from "../ui/dom.js";
import { number, visible } from "../ui/text.js";
import { Table } from "./table.js";
import { VerdictBanner } from "./verdict.js";

const REDRAW_MILLIS = 100;

/** All that is shown of one answer: its verdict, its rows, their picture, and the proof of one. */
export class AnswerView {
  #panes = h("div.panes");
  #client;
  #answer;
  #inquiry;
  #banner;
  #table;
  #picture;
  #proof;
  #disposed = false;

  /** @param inquiry `{name, title, flag, phrases, evidence, picture}`: how to present the rows */
  constructor(client, answer, inquiry, askAgain) {
    this.#client = client;
    this.#answer = answer;
    this.#inquiry = inquiry;
    this.#banner = new VerdictBanner(answer, inquiry.title, askAgain, [
      button("Export CSV", () => download(inquiry.name, answer, "csv", toCsv(answer))),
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
        open: (row) => this.#explain(row),
      });
      this.#panes.append(this.#table.element);
    }
    this.#table?.catchUp();
  }

  #finish() {
    this.#catchUp();
    const { verdict, rows, columns } = this.#answer;
    const { picture } = this.#inquiry;
    this.#banner.show(verdict && this.#finding());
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

  /** "None" is a claim about the whole answer, and of an empty one it would only mislead. */
  #finding() {
    const { flag } = this.#inquiry;
    if (!this.#answer.columns.length) return h("strong", {}, `the query is ${this.#answer.truth}`);
    if (!flag || !this.#answer.columns.includes(flag.column)) return null;
    const label = flag.label ?? flag.equals;
    const flagged = this.#table.flagged;
    const complete = this.#answer.state === "complete";
    if (flagged)
      return h("strong.flag", {}, `${complete ? "" : "at least "}${number(flagged)} ${label}`);
    if (!complete) return null;
    return h(
      "strong",
      {},
      this.#answer.rows.length ? `none ${label}` : "nothing found: check what you typed",
    );
  }

  #restrict(group) {
    const column = this.#answer.columns.indexOf(this.#inquiry.picture.group);
    this.#table.restrict(
      group === null ? null : { label: visible(group), passes: (row) => row[column] === group },
      () => this.#picture.select(null),
    );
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
