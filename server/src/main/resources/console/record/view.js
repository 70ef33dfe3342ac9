// What has changed between two audits.

import { recordedFindings } from "../portfolio/findings.js";
import { Answer } from "../answer/answer.js";
import { Table } from "../answer/table.js";
import { missingList, valueList } from "../answer/verdict.js";
import { compareValues, constant } from "../api/values.js";
import { button, field, fill, h } from "../ui/dom.js";
import { notice, problem } from "../ui/notice.js";
import { count, moment, visible } from "../ui/text.js";
import { difference } from "./difference.js";
import { byName, isOfThePast, line, readRecord, toRecord } from "./record.js";
import { signedValues } from "./signature.js";

const FOREIGN_QUERY =
  "None of your nodes signed this query, and it could tell another member whatever your auditors may read. Read it before you ask it.";

export function compareView(client) {
  const result = h("div.answer");
  const askNow = button("Ask it again now", () => later.load(answerIfSignedHere(), true), { disabled: true });
  const askAnyway = button("Ask it anyway", () => later.load(answerNow(client.asAuditor(), earlier.record), true));
  const askButton = h("div", {}, askNow);
  const earlier = slot("Earlier record", () => {
    fill(askButton, askNow);
    compare();
  });
  const later = slot("Later record", compare, askButton);

  async function answerIfSignedHere() {
    const { record } = earlier;
    if (record.form || (await isOwnNode(client, record.signer))) return answerNow(client.asAuditor(), record);
    if (record === earlier.record) fill(askButton, askAnyway);
    throw new Error(FOREIGN_QUERY);
  }

  function compare() {
    askNow.disabled = earlier.record?.peer !== client.peer;
    fill(
      result,
      earlier.record && later.record
        ? comparison(earlier.record, later.record)
        : h(
            "p.empty",
            {},
            "Choose two exported audit records, or choose one and ask its question again. The files stay in your browser.",
          ),
    );
  }

  compare();
  return {
    element: h(
      "div.view.fills",
      {},
      h("h1", {}, "What has changed?"),
      h("div.pair", {}, earlier.element, later.element),
      result,
    ),
    ask: () => later.isLive && !askNow.disabled && later.load(answerIfSignedHere(), true),
  };
}

function slot(label, changed, alternative) {
  const summary = h("div");
  const input = h("input", {
    type: "file",
    accept: ".json,.html",
    onchange: () => input.files[0] && self.load(input.files[0].text().then(readRecord)),
  });
  let latest;
  const self = {
    record: null,
    isLive: false,
    element: h(
      "section.card.padded",
      {},
      h("div.controls", {}, field(label, input), alternative),
      summary,
    ),
    async load(reading, isLive) {
      latest = reading;
      self.isLive = isLive;
      if (isLive) input.value = "";
      self.record = null;
      fill(summary, notice("working", isLive ? "Asking…" : "Reading…"));
      changed();
      const [record, shown] = await reading
        .then((read) => [read, describe(read, isLive)])
        .catch((error) => [null, problem("Could not use it", error)]);
      if (latest !== reading) return;
      self.record = record;
      fill(summary, shown);
      changed();
    },
  };
  return self;
}

/** Anyone may have written the query, and it can pass whatever it reads to another peer. */
async function answerNow(client, { query, form, parameters }) {
  const answer = await new Answer(client, { ...(form ? { form } : { query }), parameters, sign: true }).ended;
  if (!answer.verdict) throw answer.error;
  return toRecord(answer);
}

async function isOwnNode(client, key) {
  const { placement } = await client.get("/placement");
  return placement.split("\n").some((each) => each.split(" ")[2] === key);
}

function describe(record, isLive) {
  const { form, parameters, peer, asked_at, today, status, missing, rows } = record;
  const query = form ? `The form ${visible(form)}` : record.query;
  const values = Object.entries(parameters).map(([name, value]) => visible(`${name} = ${constant(value)}`));
  const facts = `${count(rows.length, "row")}, asked at ${visible(peer)} on ${moment(asked_at)}.${isLive ? "" : " It matches its digest."}`;
  return [
    status === "complete"
      ? completeNotice(record, facts)
      : notice("warning", "Incomplete.", facts, missingList(missing)),
    record.signature && valueList(signedValues(record.signature)),
    !isLive &&
      h("p", {}, record.signer ? "It matches its signature. To check who signed, run `peerlog verify`." : "It is not signed."),
    !asked_at.startsWith(today) &&
      notice("warning", "Asked for another day.", `Its rules took today to be ${visible(today)}.`),
    isOfThePast(record) &&
      notice("warning", "Asked of the past.", "It read versions that its asker chose, not the latest."),
    record.isFromReport &&
      notice("plain", "Only the report's record was read.", "“peerlog verify” also checks what its page shows."),
    h("pre.query", {}, query.replace(/[^ \n][^\n]*/g, (unindented) => visible(unindented))),
    values.length > 0 && h("pre.query", {}, values.join("\n")),
  ];
}

/** Never green: anyone can write a record, and only the peers can confirm that it is a pass. */
function completeNotice({ form, columns, rows }, facts) {
  const findings = form ? recordedFindings({ columns, rows }) : 0;
  return findings
    ? notice("alert", `Complete, with ${count(findings, "finding")}.`, facts)
    : notice("plain", "Complete.", facts);
}

function question({ peer, query, form = "", parameters }) {
  return line([peer, query, form, ...byName(parameters)]);
}

function comparison(earlier, whole) {
  // A form's record of an earlier release lacks the last columns.
  const cut = (cells) => cells.slice(0, earlier.columns.length);
  const later =
    earlier.form && earlier.form === whole.form && earlier.columns.length
      ? { ...whole, columns: cut(whole.columns), rows: whole.rows.map(cut) }
      : whole;
  if (JSON.stringify(earlier.columns) !== JSON.stringify(later.columns)) {
    return notice(
      "bad",
      "These records have different columns,",
      "so their rows cannot be compared.",
    );
  }
  const { added, removed, written } = difference(earlier, later);
  const doubts = [
    question(earlier) !== question(later) &&
      "The records answer different questions.",
    earlier.status !== "complete" &&
      "The earlier answer is incomplete, so an added row may have been true then too.",
    later.status !== "complete" &&
      "The later answer is incomplete, so a removed row may still be true.",
  ].filter(Boolean);
  // By value, so that the old and the new status of a part lie side by side.
  const rows = [
    ...removed.map((row) => ["− removed", ...row]),
    ...added.map((row) => ["+ added", ...row]),
  ].sort((a, b) => compareValues(a[1], b[1]));
  const writers = written
    .slice(0, 12)
    .map(({ peer, from, to }) => `${visible(peer)} (version ${from} → ${to})`);
  if (written.length > writers.length) writers.push(`${written.length - writers.length} more`);
  return [
    notice(
      doubts.length ? "warning" : "plain",
      rows.length
        ? `${count(added.length, "row")} added, ${removed.length} removed.`
        : "The rows are the same.",
      doubts.join(" "),
      writers.length > 0 && ` Peers that have written since: ${writers.join(", ")}.`,
    ),
    rows.length > 0 &&
      h("div.panes", {}, new Table("Changes", ["Change", ...later.columns], rows).element),
  ];
}
