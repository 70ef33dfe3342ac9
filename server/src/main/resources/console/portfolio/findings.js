// The rows of the form `portfolio`: by product, and beside those of an earlier record.

/**
 * @typedef {{part: string, maker: string, status: string, result: string, products: string[]}} Finding
 * @typedef {Finding & {kind: "new" | "changed" | "accepted" | "resolved"}} Change
 * @typedef {{columns: string[] | null, rows: unknown[][]}} Rows
 */

/** A name with a comma or a quote in it is written as in JSON. */
const PRODUCT = /("(?:[^"\\]|\\.)*"|[^,]+)(?:, |$)/gy;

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
  return columnsOf(answer, ["Part", "Maker", "Status", "Result", "Products"]).map(
    ([part, maker, status, result, listed]) => {
      const products = Array.from(listed.matchAll(PRODUCT), ([, name]) =>
        name.startsWith('"') ? JSON.parse(name) : name,
      );
      return { part, maker, status, result, products };
    },
  );
}

export const PRODUCT_COLUMNS = ["Product", "Result", "Findings", "Accepted"];

/**
 * @param {string[]} products
 * @param {Finding[]} findings
 * @param {boolean} isComplete if not, no product has a result
 * @returns {[string, string, number, number][]} those with most findings first
 */
export function productRows(products, findings, isComplete) {
  /** @type {Map<string, {open: number, accepted: number}>} */
  const counts = new Map(products.map((product) => [product, { open: 0, accepted: 0 }]));
  // A part from several non-members has several rows here, and one in a product's own audit.
  for (const rows of Map.groupBy(findings, partKey).values()) {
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
 * Both answers must be complete.
 *
 * @param {Finding[]} earlier
 * @param {Finding[]} later
 * @returns {Change[]} new findings first
 */
export function changesBetween(earlier, later) {
  const before = byKey(earlier);
  const now = byKey(later);
  /** @type {Change[]} */
  const changes = [];
  for (const [key, row] of now) {
    const old = before.get(key);
    if (old?.result !== row.result)
      changes.push({ ...row, kind: row.result === "finding" ? "new" : "accepted" });
    else if (old.status !== row.status) changes.push({ ...row, kind: "changed" });
  }
  for (const [key, row] of before) if (!now.has(key)) changes.push({ ...row, kind: "resolved" });
  const order = ["new", "changed", "accepted", "resolved"];
  return changes.sort((a, b) => order.indexOf(a.kind) - order.indexOf(b.kind));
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
 * @returns {Map<string, Finding>} the worst row for each part and non-member
 */
function byKey(rows) {
  const worst = new Map();
  for (const row of rows) {
    const key = partKey(row) + (row.status.startsWith("bought from ") ? row.status : "");
    if (worst.get(key)?.result !== "finding") worst.set(key, row);
  }
  return worst;
}
