// What a load would change, has changed, or was refused for.

import { h, plainTable } from "../ui/dom.js";
import { notice } from "../ui/notice.js";
import { count, number, visible } from "../ui/text.js";

/**
 * @typedef {{source?: string, line?: number, message: string}} Note
 * @typedef {{rows: number, added: number, removed: number, sample_added: unknown[][],
 *     sample_removed: unknown[][]}} RelationChange
 * @typedef {{version?: number, added?: number, removed?: number,
 *     relations?: Record<string, RelationChange>, warnings?: Note[], more_warnings?: number,
 *     problems?: Note[], more_problems?: number, maker_queries?: string[],
 *     more_bought_parts?: boolean}} Report
 */

/**
 * @param {Report} report a load's reply, or its error
 * @returns {unknown[]} elements, and false for each that is absent
 */
export function reportDetails(report) {
  const relations = Object.entries(report.relations ?? {});
  return [
    notes("bad", "mistake", report.problems, report.more_problems),
    notes("warning", "warning", report.warnings, report.more_warnings),
    relations.map(([name, change]) => relationChange(name, change)),
  ];
}

/**
 * @param {Note} note
 * @returns {string}
 */
export function located({ source, line, message }) {
  const place = [source, line ? `line ${line}` : ""].filter(Boolean).join(", ");
  return visible(place ? `${place}: ${message}` : message);
}

/**
 * @param {string} tone
 * @param {string} noun
 * @param {Note[]} shown
 * @param {number} more
 */
function notes(tone, noun, shown = [], more = 0) {
  const lines = [...shown.map(located), ...(more ? [`and ${number(more)} more`] : [])];
  return (
    shown.length > 0 &&
    notice(
      tone,
      `${count(shown.length + more, noun)}:`,
      h(
        "ul.notes",
        {},
        lines.map((line) => h("li", {}, line)),
      ),
    )
  );
}

/**
 * @param {string} name
 * @param {RelationChange} change
 */
function relationChange(name, { rows, added, removed, sample_added, sample_removed }) {
  const lines = [...sample("− removed", sample_removed, removed), ...sample("+ added", sample_added, added)];
  /** @type {{title: string, cell: (line: string[]) => string}[]} */
  const columns = [
    { title: "Change", cell: (line) => line[0] },
    { title: "Row", cell: (line) => line[1] },
  ];
  return [
    h("h2", {}, `${name}: ${count(rows, "row")} read, ${number(added)} added, ${number(removed)} removed`),
    lines.length > 0 && h("section.card", {}, plainTable(`Changes to ${name}`, columns, lines)),
  ];
}

/**
 * @param {string} kind
 * @param {unknown[][]} rows
 * @param {number} all
 * @returns {string[][]}
 */
function sample(kind, rows, all) {
  const lines = rows.map((row) => [kind, row.map(visible).join(", ")]);
  return all > rows.length ? [...lines, [kind, `and ${count(all - rows.length, "other")}`]] : lines;
}
