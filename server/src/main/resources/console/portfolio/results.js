// The rows of the form `products`, which give results even when the portfolio is incomplete.

import { count, number } from "../ui/text.js";
import { PRODUCT_COLUMNS, columnsOf } from "./findings.js";

/** @typedef {[string, string, number, number, string]} ResultRow */

export const RESULT_COLUMNS = [...PRODUCT_COLUMNS, "Waiting for"];

/** @type {Record<string, string>} */
const WORDS = { fail: "failed", unknown: "no result", pass: "passed" };

/**
 * @param {import("./findings.js").Rows} answer
 * @param {[string, string, number, number][]} known each product's row by the portfolio alone
 * @returns {ResultRow[]} those with most findings first, and those that pass last
 */
export function resultRows(answer, known) {
  const accepted = new Map(known.map(([product, , , parts]) => [product, parts]));
  /** @type {ResultRow[]} */
  const rows = columnsOf(answer, ["Product", "Result", "Findings", "WaitingFor"]).map(
    ([product, result, findings, waitingFor]) => [
      product,
      WORDS[result] ?? result,
      Number(findings),
      accepted.get(product) ?? 0,
      waitingFor,
    ],
  );
  const passes = (/** @type {ResultRow} */ row) => Number(row[1] === WORDS.pass);
  return rows.filter(([product]) => product).sort((a, b) => b[2] - a[2] || passes(a) - passes(b));
}

/**
 * @param {ResultRow[]} rows
 * @returns {string}
 */
export function describeResults(rows) {
  const having = (/** @type {string} */ word) => number(rows.filter(([, result]) => result === word).length);
  return `of ${count(rows.length, "product")}, ${having(WORDS.unknown)} without a result, ${having(WORDS.fail)} failed and ${having(WORDS.pass)} passed`;
}
