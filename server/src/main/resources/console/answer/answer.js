import { Refusal } from "../api/client.js";

const NODES_DEFAULT_DEADLINE_MILLIS = 30_000;

/**
 * One query, from asking to its end.
 *
 * `state` is `running`, and then one of `complete`, `incomplete`, `busy`, `refused`, `cancelled`
 * and `failed`. Only the node's verdict can make it one of the first two: a stream that merely
 * stops has `failed`, however many rows it brought.
 */
export class Answer {
  state = "running";
  askedAt = new Date();
  columns = null;
  rows = [];
  /** The peers that the running query waits for, each as `{peer, reason}`. */
  waiting = [];
  /** How many parts a long walk has read so far. */
  parts = 0;
  /** @type {any} */
  verdict = null;
  /** @type {any} */
  error = null;
  #abort = new AbortController();

  constructor(client, question) {
    this.peer = client.peer;
    this.question = question;
    /** Resolves to this answer however it ends, and never rejects. */
    this.ended = this.#run(client);
  }

  /** For a query with no columns. No row in an incomplete answer does not make it false. */
  get truth() {
    if (this.rows.length) return "true";
    return this.state === "complete" ? "false" : "unknown";
  }

  /** What to send in order to ask more about the same versions, on the same date. `admitted` rules out `sign`. */
  get repetition() {
    const { versions, epochs, today, admitted } = this.verdict;
    const members = Object.keys(versions).length ? { admitted } : {};
    return { ...this.question, as_of: versions, epochs, today, sign: undefined, ...members };
  }

  cancel() {
    this.#abort.abort();
  }

  async #run(client) {
    try {
      this.verdict = await this.#readPatiently(client);
      this.state = this.verdict.status === "complete" ? "complete" : "incomplete";
    } catch (error) {
      this.error = error;
      if (this.#abort.signal.aborted) this.state = "cancelled";
      else if (error instanceof Refusal) this.state = error.code === "busy" ? "busy" : "refused";
      else this.state = "failed";
    }
    return this;
  }

  /**
   * Asks again after a 429, by the rule of the Java client's `Backoff`.
   * @param {any} client
   */
  async #readPatiently(client) {
    const allowed = this.question.deadline_ms ?? NODES_DEFAULT_DEADLINE_MILLIS;
    const start = performance.now();
    /** The last refusal, if it has left under a quarter of the time. */
    let lateRefusal;
    for (let question = this.question; ; ) {
      try {
        const verdict = await this.#read(client, question);
        // Load has then taken the time, so the verdict must not call the query too big.
        const ranOut = verdict.missing.some((/** @type {any} */ each) => each.reason === "deadline");
        if (lateRefusal && ranOut && !this.rows.length) break;
        return verdict;
      } catch (error) {
        if (!(error instanceof Refusal && error.code === "busy") || this.columns) throw error;
        const waited = performance.now() - start;
        const asked = Math.max(100, error.details.retry_after_ms ?? 1000 * error.retryAfterSeconds);
        const least = Math.max(asked, Math.min(waited, (allowed - waited) / 6));
        const pause = least * (1 + Math.random() / 2);
        const left = Math.round(allowed - waited - pause);
        if (16 * left <= allowed) throw error;
        if (4 * left < allowed) lateRefusal = error;
        await new Promise((resume) => {
          setTimeout(resume, pause);
          this.#abort.signal.addEventListener("abort", resume);
        });
        question = { ...this.question, deadline_ms: left };
      }
    }
    throw lateRefusal;
  }

  /**
   * @param {any} client
   * @param {object} question
   */
  async #read(client, question) {
    let verdict;
    for await (const line of client.query(question, this.#abort.signal)) {
      if (line.status) verdict = line;
      else if (line.columns) this.columns = line.columns;
      else if (line.waiting) this.waiting = line.waiting;
      else if (line.progress) this.parts = line.progress.parts;
      else if (line.rows) for (const row of line.rows) this.rows.push(row);
    }
    if (!verdict) throw new Error("The stream ended without a verdict.");
    if (verdict.stats.rows !== this.rows.length) {
      throw new Error(`The node sent ${verdict.stats.rows} rows, but ${this.rows.length} arrived.`);
    }
    return verdict;
  }
}
