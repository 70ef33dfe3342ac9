// An answer for a spreadsheet (RFC 4180).

/** Without it, Excel does not take the file for UTF-8. */
const BYTE_ORDER_MARK = "\uFEFF";
const LOOKS_LIKE_A_FORMULA = /^(?:[\t\r\n]|\s*[=+\-@＝＋－＠])/;
/** Where the separator is not the comma, a cell begins here, and quotes around it do not help. */
const INNER_CELL = /([;\t\r\n][\s"]*)([=+\-@＝＋－＠])?/g;

/**
 * @param {any} answer
 * @param {unknown[][]} [filtered] the rows that a filter has left, if it hides some
 */
export function toCsv({ state, columns, rows, truth, verdict }, filtered) {
  const missing = verdict.missing.map(({ peer, reason }) => `${peer} (${reason})`).join(", ");
  const warning =
    state === "complete"
      ? []
      : [[`INCOMPLETE ANSWER: rows may be missing. No full answer from: ${missing}`]];
  if (filtered) warning.push([`FILTERED: only ${filtered.length} of the answer's ${rows.length} rows.`]);
  const table = columns.length ? [columns, ...(filtered ?? rows)] : [["Result"], [truth]];
  return (
    BYTE_ORDER_MARK + [...warning, ...table].map((row) => `${row.map(cell).join(",")}\r\n`).join("")
  );
}

/** Text that a spreadsheet would run gets an apostrophe. The audit record keeps it exact. */
function cell(value) {
  if (typeof value !== "string") return String(value);
  const inner = value.replace(INNER_CELL, (all, start, sign) => (sign ? `${start}'${sign}` : all));
  const text = LOOKS_LIKE_A_FORMULA.test(inner) ? `'${inner}` : inner;
  return /^$|[",;\t\r\n]/.test(text) ? `"${text.replaceAll('"', '""')}"` : text;
}
