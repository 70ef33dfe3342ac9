// The audit record: an answer with all that it takes to repeat it. docs/records.md defines it.

import { parse, stringify } from "../api/json.js";
import { Day, Decimal } from "../api/values.js";

const FORMAT = "peerlog-audit-record/2";
const RECORD_IN_REPORT = /<script type="application\/json" id="record">([^<]*)<\/script>/;
const UTF_8 = new TextEncoder();

export async function toRecord({ peer, question, verdict, columns, rows }) {
  const { status, missing, versions, today, asked_at, signature } = verdict;
  const record = {
    format: FORMAT,
    peer,
    query: question.query ?? "",
    ...(question.form && { form: question.form }),
    asked_at,
    today,
    parameters: question.parameters ?? {},
    status,
    missing,
    versions,
    signature,
    columns,
    rows,
  };
  return { ...record, digest: await digest(record) };
}

/** One field or row to a line, so that people and `diff` can read it. */
export function recordText({ rows, ...rest }) {
  const fields = Object.entries(rest).map(([name, value]) => `  "${name}": ${stringify(value)},\n`);
  return `{\n${fields.join("")}  "rows": [\n${rows
    .map((row) => `    ${stringify(row)}`)
    .sort()
    .join(",\n")}\n  ]\n}\n`;
}

/** Throws unless the text is a record that matches its digest, or a report that holds one. */
export async function readRecord(text) {
  const inReport = text.trimStart().startsWith("<") && RECORD_IN_REPORT.exec(text);
  let record;
  let actual;
  try {
    record = parse(inReport ? inReport[1] : text);
    if (record.format === FORMAT) actual = await digest(record);
  } catch (cause) {
    throw new Error("It is not an audit record, or it is damaged.", { cause });
  }
  if (!actual) throw new Error(`It is not an audit record in the format ${FORMAT}.`);
  if (actual !== record.digest)
    throw new Error("It does not match its digest: it was changed after it was exported.");
  return { ...record, isFromReport: Boolean(inReport) };
}

async function digest(record) {
  const { format, peer, query, asked_at, status, missing, versions, columns, rows } = record;
  const lines = [
    line([format, peer, query, asked_at, status, ...(record.form ? [record.form] : [])]),
    line([new Day(record.today), ...byName(record.parameters)]),
    line(missing.flatMap((each) => [each.peer, each.reason])),
    line(byName(versions)),
    ...(isOfThePast(record) ? [line(byName(record.as_of))] : []),
    line(columns),
    ...rows.map(line).sort(byCodePoint),
  ];
  const hash = await crypto.subtle.digest("SHA-256", UTF_8.encode(`${lines.join("\n")}\n`));
  return `sha256:${Array.from(new Uint8Array(hash), (byte) => byte.toString(16).padStart(2, "0")).join("")}`;
}

/** Whether its asker chose past versions, as `peerlog query --as-of` does. */
export function isOfThePast(record) {
  return Object.keys(record.as_of ?? {}).length > 0;
}

/** Each name and then its value, sorted by name. */
export function byName(values) {
  return Object.keys(values)
    .sort()
    .flatMap((name) => [name, values[name]]);
}

/** Different rows give different lines. */
export function line(values) {
  return values.map(piece).join("");
}

function piece(value) {
  if (typeof value === "string") return `t${utf8Length(value)}:${value}`;
  if (value instanceof Day && /^\d{4}-\d\d-\d\d$/.test(value.date)) return `d${value};`;
  if (value instanceof Decimal) return `i${value};`;
  return `i${BigInt(value)};`;
}

function utf8Length(text) {
  return /^[\0-\x7f]*$/.test(text) ? text.length : UTF_8.encode(text).length;
}

/** The order of UTF-8 bytes, which JavaScript's own differs from beyond U+FFFF. */
function byCodePoint(a, b) {
  let i = 0;
  while (i < a.length && a.charCodeAt(i) === b.charCodeAt(i)) i++;
  return (a.codePointAt(i) ?? -1) - (b.codePointAt(i) ?? -1);
}
