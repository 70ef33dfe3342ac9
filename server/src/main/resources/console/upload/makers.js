// Asks other members whether they list the parts that a dry run's bills buy from them.

import { Refusal } from "../api/client.js";

const MOST_SHOWN = 100;

/**
 * @typedef {import("./report.js").Report} Report
 * @typedef {import("./report.js").Note} Note
 */

/**
 * @param {import("../api/client.js").Client} client
 * @param {Report} report
 * @returns {Promise<Report>} with a warning for each part that its maker does not list
 */
export async function withMakersWarnings(client, report) {
  /** @type {Note[]} */
  const unlisted = [];
  const gaps = new Set(report.more_bought_parts ? ["there are too many; use peerlog sync --dry-run"] : []);
  try {
    for (const query of report.maker_queries ?? []) {
      let isComplete = false;
      for await (const { rows = [], status } of client.query({ query })) {
        for (const [source, line, message] of rows) unlisted.push({ source, line: Number(line), message });
        isComplete = status === "complete";
      }
      if (!isComplete) gaps.add("some did not answer");
    }
  } catch (error) {
    const mayNotAsk = error instanceof Refusal && error.status === 403;
    gaps.add(mayNotAsk ? "a loader's token may not ask them; use an owner's" : /** @type {Error} */ (error).message);
  }
  const warnings = [
    ...(report.warnings ?? []),
    ...unlisted.slice(0, MOST_SHOWN),
    ...[...gaps].map((gap) => ({ message: `Not all bought parts were checked with their makers: ${gap}` })),
  ];
  const more = (report.more_warnings ?? 0) + Math.max(0, unlisted.length - MOST_SHOWN);
  return { ...report, warnings, more_warnings: more };
}
