// Which rows need attention. A saved query's `flag` names a `column`, and then either the one value
// that is bad (`equals`) or the one that is good (`except`). With neither, every row is flagged.
// Where the node has judged the rows, its `Result` decides in place of that value.

/**
 * @param {unknown} result a judged row's. A product's is `fail` or `unknown` unless it passes.
 * @returns {boolean}
 */
export function isFinding(result) {
  return result === "finding" || result === "fail" || result === "unknown";
}

/** Returns a test for rows. It passes none if the answer lacks the flag's column. */
export function flagTest(flag, columns) {
  const column = columns.indexOf(flag?.column);
  if (column < 0) return () => false;
  if (typeof flag.matches === "function") return (row) => flag.matches(row[column]);
  const result = columns.indexOf("Result");
  if (flag.isJudged && result >= 0 && ("equals" in flag || "except" in flag))
    return (row) => isFinding(row[result]);
  return "equals" in flag
    ? (row) => row[column] === flag.equals
    : (row) => row[column] !== flag.except;
}

/** The words that follow a number of flagged rows, as in "9 not certified". */
export function flagLabel(flag) {
  return flag?.label ?? flag?.equals ?? "flagged";
}
