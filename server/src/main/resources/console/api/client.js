// One peer's HTTP API.

import { parse, stringify } from "./json.js";
import { readOnlyToken } from "./token.js";

/** The node said no. Carries the API's `code`, `line` and `column` if there is a place, and all its `details`. */
export class Refusal extends Error {
  constructor(response, details = {}) {
    // A proxy that limits each client's rate has its own words.
    const { code = response.status === 429 ? "busy" : undefined, message, line, column } = details;
    super(message ?? `The node answered with HTTP status ${response.status}.`);
    Object.assign(this, { code, line, column });
    this.details = details;
    this.status = response.status;
    this.retryAfterSeconds = Number(response.headers.get("Retry-After")) || 1;
  }
}

/** Invariant: the whole token is sent only with a change, and only to the primary. */
export class Client {
  #token;
  #isAuditor;
  /** Hears that the peer's facts or rules may have been changed through this client. */
  onChange = () => {};

  constructor({ peer, token }, isAuditor = false) {
    this.peer = peer;
    this.#token = token;
    this.#isAuditor = isAuditor;
  }

  /** A client that sees only what an auditor may, even with an owner's token. */
  asAuditor() {
    return new Client({ peer: this.peer, token: this.#token }, true);
  }

  async get(path) {
    return parse(await this.getText(path));
  }

  async getText(path) {
    return (await this.#request("GET", path)).text();
  }

  /** For a request that changes nothing. Sends a string as plain text, and anything else as JSON. */
  async send(method, path, body, signal) {
    return parse(await (await this.#request(method, path, body, signal)).text());
  }

  /** The role is read each time, since the copies may have swapped roles while the page was open. */
  async change(method, path, body) {
    if ((await this.get("/status")).role !== "primary")
      throw new Error(
        "This node holds the replica. Make changes in the primary's console, which Data links to.",
      );
    try {
      const reply = parse(await (await this.#request(method, path, body, undefined, this.#token)).text());
      if (!reply.dry_run) this.onChange();
      return reply;
    } catch (error) {
      const isRefused = error instanceof Refusal && error.status < 500;
      if (!isRefused) this.onChange();
      throw error;
    }
  }

  /** Yields an answer's lines as they arrive. Aborting hangs up, which cancels the query. */
  async *query(question, signal) {
    const response = await this.#request("POST", "/query", question, signal);
    const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
    let unfinished = "";
    for (let read = await reader.read(); !read.done; read = await reader.read()) {
      const lines = read.value.split("\n");
      lines[0] = unfinished + lines[0];
      unfinished = lines.pop();
      for (const line of lines) if (line.trim()) yield parse(line);
    }
  }

  async #request(method, path, body, signal, wholeToken) {
    const request = {
      method,
      signal,
      redirect: "error",
      cache: "no-store",
      headers: { Authorization: `Bearer ${wholeToken ?? (await readOnlyToken(this.#token))}` },
    };
    if (this.#isAuditor) request.headers["Peerlog-Role"] = "auditor";
    if (body instanceof FormData) request.body = body;
    else if (body !== undefined) {
      const isText = typeof body === "string";
      request.headers["Content-Type"] = isText ? "text/plain; charset=utf-8" : "application/json";
      request.body = isText ? body : stringify(body);
    }
    const response = await fetch(
      `/v1/peers/${encodeURIComponent(this.peer)}${path}`,
      request,
    ).catch((cause) => {
      throw new Error("The node did not answer. It may be down; ask the peer's other copy.", {
        cause,
      });
    });
    if (!response.ok) {
      throw new Refusal(
        response,
        await response
          .text()
          .then((reply) => parse(reply).error)
          .catch(() => undefined),
      );
    }
    return response;
  }
}
