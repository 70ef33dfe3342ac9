import { Answer } from "../answer/answer.js";
import { missingList } from "../answer/verdict.js";
import { h, plainTable } from "../ui/dom.js";
import { notice, problem } from "../ui/notice.js";
import { number, visible } from "../ui/text.js";

const MAX_ROWS = 50;

/**
 * Asks a saved follow-up question about one row, at its answer's versions. A proof can only say
 * that there is no valid certificate; this shows the expired one.
 *
 * @param query may name the row's columns as parameters
 */
export async function evidence(client, answer, row, query, signal) {
  const parameters = Object.fromEntries(answer.columns.map((name, i) => [name, row[i]]));
  const { form, admitted, ...rest } = answer.repetition;
  const asked = new Answer(client, { ...rest, query, parameters });
  signal.addEventListener("abort", () => asked.cancel());

  const { state, verdict, error, columns, rows } = await asked.ended;
  if (!verdict) return problem("Could not ask", error);
  if (state !== "complete") return notice("warning", "Not known.", missingList(verdict.missing));
  if (!rows.length) return h("p", {}, "None.");
  return [
    plainTable(
      "Evidence",
      columns.map((title, i) => ({ title, cell: (each) => visible(each[i]) })),
      rows.slice(0, MAX_ROWS),
    ),
    rows.length > MAX_ROWS && h("p.hint", {}, `And ${number(rows.length - MAX_ROWS)} more.`),
  ];
}
