// The rows of the form `portfolio`: by product, and beside those of an earlier record.

import { isFinding } from "../answer/flag.js";

/**
 * `reasons` is empty or absent, and so is `supplier`, in an earlier release's record.
 * `productsHash` stands for the products where their list is not kept.
 *
 * @typedef {{part: string, maker: string, status: string, result: string, products: string[],
 *     supplier?: string, reasons?: string, note?: string, productsHash?: number,
 *     isSettled?: boolean}} Finding
 * @typedef {Finding & {kind: "new" | "changed" | "out of sight" | "accepted" | "resolved"}} Change
 * @typedef {{columns: string[] | null, rows: unknown[][]}} Rows
 */

/** A name with a comma or a quote in it is written as in JSON. */
const PRODUCT = /("(?:[^"\\]|\\.)*"|[^,]+)(?:, |$)/gy;

/** Ends the note of each row of a finding whose products need several. */
const LIST_NUMBER = /(?:^|; )list \d+ of \d+ of its products$/;

/**
 * @param {Rows} answer
 * @param {string[]} names
 * @returns {string[][]} those columns of each row, as text
 */
export function columnsOf({ columns, rows }, names) {
  const places = names.map((name) => columns?.indexOf(name) ?? -1);
  return rows.map((row) => places.map((place) => String(row[place] ?? "")));
}

/**
 * @param {Rows} answer or a record
 * @returns {Finding[]}
 */
export function findingsOf(answer) {
  return columnsOf(answer, ["Part", "Maker", "Status", "Result", "Products", "Supplier", "Reasons", "Note", "Settled"]).map(
    ([part, maker, status, result, listed, supplier, reasons, note, settled]) => {
      const products = Array.from(listed.matchAll(PRODUCT), ([, name]) =>
        name.startsWith('"') ? JSON.parse(name) : name,
      );
      const productsHash = products.reduce((sum, name) => sum + hashOf(name), 0);
      return { part, maker, status, result, products, supplier, reasons, note: note.replace(LIST_NUMBER, ""), productsHash, isSettled: settled !== "no" };
    },
  );
}

/**
 * @param {string} name
 * @returns {number} its FNV-1a hash
 */
function hashOf(name) {
  let hash = 0x811c9dc5;
  for (let i = 0; i < name.length; i++) hash = Math.imul(hash ^ name.charCodeAt(i), 0x01000193);
  return hash;
}

/**
 * A record has only the rows of its answer. Those that continue a list of products count as one.
 *
 * @param {{columns: string[], rows: unknown[][]}} record
 * @returns {number} the `findings` of its verdict
 */
export function recordedFindings({ columns, rows }) {
  const result = columns.indexOf("Result");
  const varies = columns.map((name) => name === "Products" || name === "Note");
  const found = rows.filter((row) => isFinding(row[result]));
  return new Set(found.map((row) => JSON.stringify(row.filter((_, i) => !varies[i]).map(String)))).size;
}

/**
 * In an incomplete answer, a part whose maker could not be read is a finding too, for now.
 *
 * @param {Rows} answer of a form that judges its rows
 * @returns {number} the findings that stand whatever the missing peers would say
 */
export function settledFindings({ columns, rows }) {
  const names = columns ?? [];
  if (names.includes("WaitingFor")) return rows.filter((row) => row[names.indexOf("Result")] === "fail").length;
  const [settled, status, kind] = ["Settled", "Status", "Kind"].map((name) => names.indexOf(name));
  const stands = (/** @type {unknown[]} */ row) =>
    settled >= 0 ? row[settled] === "yes" : row[kind] === "part" || row[status] === "contains the part";
  return recordedFindings({ columns: names, rows: rows.filter(stands) });
}

export const PRODUCT_COLUMNS = ["Product", "Result", "Findings", "Accepted"];

/**
 * @param {string[]} products
 * @param {Finding[]} findings
 * @param {boolean} isComplete if not, no product has a result, and only settled rows count
 * @returns {[string, string, number, number][]} those with most findings first
 */
export function productRows(products, findings, isComplete) {
  /** @type {Map<string, {open: number, accepted: number}>} */
  const counts = new Map(products.map((product) => [product, { open: 0, accepted: 0 }]));
  // A part from several non-members has several rows here, and one in a product's own audit.
  for (const rows of Map.groupBy(findings.filter((row) => row.isSettled), partKey).values()) {
    const open = new Set(rows.flatMap((row) => (row.result === "finding" ? row.products : [])));
    for (const product of new Set(rows.flatMap((row) => row.products))) {
      const count = counts.get(product) ?? { open: 0, accepted: 0 };
      count[open.has(product) ? "open" : "accepted"]++;
      counts.set(product, count);
    }
  }
  return [...counts]
    .sort(([a, x], [b, y]) => y.open - x.open || y.accepted - x.accepted || (a < b ? -1 : 1))
    .map(([product, { open, accepted }]) => {
      const result = !isComplete ? "no result" : open ? "failed" : "passed";
      return [product, result, open, accepted];
    });
}

/**
 * Both answers must be complete. Nothing is resolved if the contents of some part have gone out of
 * sight in between, since it may be inside that part.
 *
 * @param {Finding[]} earlier
 * @param {Finding[]} later
 * @returns {Change[]} new findings first
 */
export function changesBetween(earlier, later) {
  const hasReasons = earlier.every((row) => row.reasons);
  const before = byKey(earlier, hasReasons);
  const now = byKey(later, hasReasons);
  /** @type {Change[]} */
  const changes = [];
  for (const [key, row] of now) {
    const old = before.get(key);
    if (old?.result !== row.result)
      changes.push({ ...row, kind: row.result === "finding" ? "new" : "accepted" });
    else if (old.status !== row.status || (hasReasons && old.reasons !== row.reasons) || hasOtherProducts(old, row))
      changes.push({ ...row, kind: "changed" });
  }
  const isBillLost = [...now].some(([key, row]) => hasLostItsBill(before.get(key), row));
  for (const [key, row] of before)
    if (!now.has(key)) changes.push({ ...row, kind: isBillLost ? "out of sight" : "resolved" });
  const order = ["new", "changed", "out of sight", "accepted", "resolved"];
  return changes.sort((a, b) => order.indexOf(a.kind) - order.indexOf(b.kind));
}

/**
 * @param {Finding} old has no hash if an earlier release kept it
 * @param {Finding} row
 * @returns {boolean}
 */
function hasOtherProducts(old, row) {
  return old.productsHash !== undefined && old.productsHash !== row.productsHash;
}

/**
 * A part that passes has no row, so even a non-member's that is new here may have had a bill.
 *
 * @param {Finding | undefined} old
 * @param {Finding} row
 * @returns {boolean}
 */
function hasLostItsBill(old, row) {
  const reasons = row.reasons?.split(" ") ?? [];
  if (!reasons.includes("unknown_contents")) return false;
  if (!old?.reasons) return !old || !reasons.includes("non_member");
  const former = old.reasons.split(" ");
  return ["unknown_contents", "no_bill"].some((reason) => reasons.includes(reason) && !former.includes(reason));
}

/**
 * @param {{part: string, maker: string}} item
 * @returns {string}
 */
export function partKey({ part, maker }) {
  return JSON.stringify([part, maker]);
}

/**
 * @param {Finding[]} rows
 * @param {boolean} hasSuppliers
 * @returns {Map<string, Finding>} the worst row for each part and non-member, with the products of
 *     all that are as bad
 */
function byKey(rows, hasSuppliers) {
  const worst = new Map();
  for (const row of rows.toSorted((a, b) => (a.status < b.status ? -1 : 1))) {
    const key = partKey(row) + (hasSuppliers ? row.supplier : "");
    const other = worst.get(key);
    if (other?.result === row.result) {
      const productsHash = row.productsHash === undefined ? undefined : other.productsHash + row.productsHash;
      const products = [...new Set([...other.products, ...row.products])];
      worst.set(key, { ...other, products, productsHash });
    } else if (other?.result !== "finding") worst.set(key, row);
  }
  return worst;
}
