// The first page: every product by its findings, one product's tree, and what has changed.

import { Answer } from "../answer/answer.js";
import { Table } from "../answer/table.js";
import { VerdictBanner } from "../answer/verdict.js";
import { keep, kept } from "../api/session.js";
import { peerNotices } from "../ask/view.js";
import { toCsv } from "../record/csv.js";
import { download } from "../record/download.js";
import { recordText, toRecord } from "../record/record.js";
import { button, fill, form, h } from "../ui/dom.js";
import { count, number, visible } from "../ui/text.js";
import { changesPane } from "./changes.js";
import { PRODUCT_COLUMNS, findingsOf, partKey, productRows } from "./findings.js";
import { keepRecord } from "./last-record.js";
import { RESULT_COLUMNS, describeResults, resultRows } from "./results.js";
import { treePane } from "./tree.js";

const MOST_SUGGESTIONS = 20;

/**
 * @param {import("../api/client.js").Client} client
 * @param {any} status the copy's
 * @returns {{element: HTMLElement, ask: () => Promise<void>}}
 */
export function portfolioView(client, status) {
  const verdict = h("div");
  const panes = h("div.panes");
  const tree = treePane(client);
  /** @type {string[]} */
  let ownParts = [];
  /** @type {Answer | undefined} */
  let latest;
  /** @type {Answer | undefined} */
  let asking;

  /**
   * @param {string} product
   * @param {string} [wanted]
   */
  function openTree(product, wanted) {
    if (!tree.element.isConnected) panes.append(tree.element);
    tree.show(product, wanted);
  }

  /** @type {typeof openTree} */
  function choose(product, wanted) {
    keep("product", product);
    openTree(product, wanted);
  }

  async function ask() {
    latest?.cancel();
    asking?.cancel();
    const answer = (latest = new Answer(client, { form: "portfolio", parameters: {}, sign: true }));
    /** @type {ReturnType<typeof changesPane> | undefined} */
    let changes = undefined;
    /** @type {{columns: string[], rows: unknown[][], table?: Table}} */
    let shown = { columns: PRODUCT_COLUMNS, rows: [] };
    const banner = new VerdictBanner(answer, "All products", ask, [
      button("Export products", () => {
        const { state, verdict, truth } = answer;
        download("products", answer, "csv", toCsv({ state, verdict, truth, ...shown }, shown.table?.filtered));
      }),
      button("Export findings", () => download("portfolio", answer, "csv", toCsv(answer))),
      button("Export audit record", async () => {
        const record = await toRecord(answer);
        download("portfolio", answer, "json", recordText(record));
        if (answer.state === "complete") keepRecord(client.peer, record);
        changes?.refresh();
      }),
    ]);
    fill(verdict, banner.element);
    fill(panes);
    banner.show();
    const timer = setInterval(() => banner.showProgress(), 100);
    await answer.ended;
    clearInterval(timer);
    if (!answer.verdict) return banner.show();

    const { as_of, epochs, today } = answer.repetition;
    const query = "?- catalogue(P, Kind).";
    const catalogue = await new Answer(client, { as_of, epochs, today, query }).ended;
    if (answer !== latest) return;
    ownParts = [...new Set(catalogue.rows.map(([part]) => String(part)))].sort();
    const listed = catalogue.rows.filter(([, kind]) => kind === "product").map(([part]) => String(part));
    const isComplete = answer.state === "complete";
    const findings = findingsOf(answer);
    const products = productRows(listed, findings, isComplete);
    const options = {
      flag: { column: "Result", equals: "failed" },
      open: (/** @type {[string]} */ [product]) => choose(product, wanted),
      yielding: PRODUCT_COLUMNS[0],
    };
    const table = new Table("Products", PRODUCT_COLUMNS, products, options);
    shown = { columns: PRODUCT_COLUMNS, rows: products, table };
    /** @type {string | undefined} */
    let wanted;
    /** @param {import("./findings.js").Change} change */
    function follow(change) {
      const affected = new Set(change.products);
      const passes = (/** @type {[string]} */ [product]) => affected.has(product);
      wanted = partKey(change);
      table.restrict({ label: `With ${visible(change.part)}`, passes }, () => {
        wanted = undefined;
        table.restrict(null);
      });
      choose(change.products[0], wanted);
    }
    changes = changesPane(client.peer, isComplete ? findings : null, follow);
    changes.refresh();
    panes.prepend(table.element);
    const first = ownParts.find((part) => part === kept("product")) ?? products[0]?.[0];
    if (first !== undefined && !tree.element.isConnected) openTree(first);
    panes.append(changes.element);
    banner.show(summary(answer.verdict, products, isComplete, catalogue.state === "complete"));
    if (isComplete) return;

    const results = await (asking = new Answer(client, { as_of, epochs, today, form: "products", parameters: {} })).ended;
    if (answer !== latest || !results.verdict) return;
    const rows = resultRows(results, products);
    if (!rows.length) return;
    const resultTable = new Table("Products", RESULT_COLUMNS, rows, options);
    shown = { columns: RESULT_COLUMNS, rows, table: resultTable };
    table.element.replaceWith(resultTable.element);
    banner.show({ finding: h("strong", {}, describeResults(rows)) });
  }

  return {
    element: h(
      "div.view.fills.portfolio",
      {},
      h("div.heading", {}, h("h1", {}, "Portfolio"), partSearch(() => ownParts, choose)),
      peerNotices(client.peer, status),
      verdict,
      panes,
    ),
    ask,
  };
}

/**
 * @param {{findings: number, accepted: number}} verdict
 * @param {ReturnType<typeof productRows>} products
 * @param {boolean} isComplete
 * @param {boolean} hasAllProducts if not, those that pass may be left out
 * @returns {{finding?: HTMLElement, outcome?: string}}
 */
function summary(verdict, products, isComplete, hasAllProducts) {
  if (!isComplete) return { finding: h("strong", {}, "no product has a result yet") };
  const open = verdict.findings;
  const failed = products.filter(([, result]) => result === "failed").length;
  const among = !hasAllProducts
    ? "; the products that pass could not be listed"
    : ` in ${open ? `${number(failed)} of ` : ""}${count(products.length, "product")}`;
  const accepted = verdict.accepted ? `, and ${number(verdict.accepted)} accepted` : "";
  return open
    ? { finding: h("strong.flag", {}, count(open, "finding"), among, accepted), outcome: "findings" }
    : { finding: h("strong", {}, "no findings", among, accepted), outcome: "passed" };
}

/**
 * @param {() => string[]} parts to suggest from
 * @param {(part: string) => void} open
 * @returns {HTMLElement}
 */
function partSearch(parts, open) {
  const suggestions = h("datalist", { id: "own-parts" });
  const input = h("input", {
    list: suggestions.id,
    required: true,
    placeholder: "One of our part numbers",
    "aria-label": "Part to audit",
    autocomplete: "off",
    spellcheck: "false",
    oninput: suggest,
  });

  function suggest() {
    const typed = input.value.toLowerCase();
    const found = parts().filter((part) => part.toLowerCase().includes(typed));
    fill(suggestions, found.slice(0, MOST_SUGGESTIONS).map((value) => h("option", { value })));
  }

  return form("form.controls", () => open(input.value), input, suggestions, h("button.primary", {}, "Audit"));
}
