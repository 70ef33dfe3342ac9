// Who has asked this copy for what.

import { button, fill, h, plainTable } from "../ui/dom.js";
import { problem } from "../ui/notice.js";
import { moment, number, visible } from "../ui/text.js";

/** A gap in the log has only a time, and how many entries were `lost`: 0 if nobody knows. */
const isGap = (entry) => "lost" in entry;
const unlessGap = (cell) => (entry) => !isGap(entry) && cell(entry);

const COLUMNS = [
  { title: "When", cell: ({ time }) => moment(time) },
  {
    title: "Called by",
    cell: (entry) =>
      isGap(entry)
        ? h("strong.flag", {}, `${entry.lost ? number(entry.lost) : "Some"} not logged`)
        : visible(entry.caller),
  },
  { title: "Asked at", cell: unlessGap(({ origin }) => visible(origin)) },
  { title: "By", cell: unlessGap(({ asker }) => visible(asker)) },
  { title: "Relation", cell: unlessGap(({ relation }) => h("code", {}, visible(relation))) },
  { title: "Version", numeric: true, cell: unlessGap(({ version }) => version && number(version)) },
  { title: "Lookups", numeric: true, cell: unlessGap(({ bindings }) => number(bindings)) },
  { title: "Rows given", numeric: true, cell: unlessGap(({ tuples }) => number(tuples)) },
  { title: "Query", cell: unlessGap(({ query }) => h("code.hint", {}, query)) },
];

export function disclosuresView(client) {
  const log = h("div");

  async function load(newer = [], before) {
    try {
      const { disclosures, next } = await client.get(
        `/disclosures${before ? `?${new URLSearchParams({ before })}` : ""}`,
      );
      const entries = [...newer, ...disclosures];
      fill(
        log,
        h(
          "section.card",
          {},
          entries.length
            ? plainTable("Disclosures", COLUMNS, entries)
            : h("p.empty", {}, "Nothing has left this copy yet."),
        ),
        next &&
          h(
            "p",
            {},
            button("Show older", () => load(entries, next)),
          ),
      );
    } catch (error) {
      fill(log, problem("Could not read the disclosure log", error));
    }
  }

  return {
    element: h(
      "div.view.narrow",
      {},
      h(
        "div.heading",
        {},
        h("h1", {}, `What has left ${client.peer}`),
        button("Refresh", () => load()),
      ),
      h(
        "p.hint",
        {},
        "Newest first. Each copy logs what it answered itself, so look at the other copy's console too.",
      ),
      log,
    ),
    shown: () => load(),
  };
}
