// The audit record: an answer with all that it takes to repeat it. docs/records.md defines it.

import { parse, stringify } from "../api/json.js";
import { Day, Decimal } from "../api/values.js";
import { sha256, signerOf } from "./signature.js";

const FORMAT = "peerlog-audit-record/2";
const RECORD_IN_REPORT = /<script type="application\/json" id="record">([^<]*)<\/script>/;
const UTF_8 = new TextEncoder();
const ROWS_HASHED_TOGETHER = 1000;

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

/**
 * Throws unless the text is a record that matches its digest and any signature, or a report that holds one.
 * The result's `signer` is the fingerprint of the key that signed it, or null.
 */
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
  const isSigned = record.signature !== undefined && record.signature !== null;
  const signer = isSigned ? await signerOf(record.signature, await contentHash(record)) : null;
  if (isSigned && !signer) throw new Error("It does not match its signature: it was changed or forged.");
  return { ...record, signer, isFromReport: Boolean(inReport) };
}

async function digest(record) {
  const lines = [...headLines(record), ...record.rows.map(line).sort(byCodePoint)];
  return `sha256:${await sha256(encodeLines(lines))}`;
}

async function contentHash(record) {
  const head = encodeLines([...headLines(record), line(record.missing.map((each) => each.detail))]);
  const hashes = [];
  for (let first = 0; first < record.rows.length; first += ROWS_HASHED_TOGETHER) {
    const some = record.rows.slice(first, first + ROWS_HASHED_TOGETHER);
    hashes.push(...(await Promise.all(some.map((row) => sha256(encodeLines([line(row)]))))));
  }
  const digits = hashes.sort().join("");
  const all = new Uint8Array(head.length + digits.length / 2);
  all.set(head);
  for (let i = 0; i < digits.length; i += 2) all[head.length + i / 2] = parseInt(digits.slice(i, i + 2), 16);
  return `sha256:${await sha256(all)}`;
}

function encodeLines(lines) {
  return UTF_8.encode(`${lines.join("\n")}\n`);
}

function headLines(record) {
  const { format, peer, query, asked_at, status, missing, versions, columns } = record;
  return [
    line([format, peer, query, asked_at, status, ...(record.form ? [record.form] : [])]),
    line([new Day(record.today), ...byName(record.parameters)]),
    line(missing.flatMap((each) => [each.peer, each.reason])),
    line(byName(versions)),
    ...(isOfThePast(record) ? [line(byName(record.as_of))] : []),
    line(columns),
  ];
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
