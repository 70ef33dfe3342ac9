// Uploads CSV files as one version. Nothing can be saved until its dry run has been shown,
// and no row is removed but those that it showed, once they have been called meant.

import { Refusal } from "../api/client.js";
import { button, field, fill, form, h } from "../ui/dom.js";
import { notice } from "../ui/notice.js";
import { count, number, sentence } from "../ui/text.js";
import { withMakersWarnings } from "./makers.js";
import { located, reportDetails } from "./report.js";

const PROGRESS_MILLIS = 500;

/**
 * @typedef {import("../api/client.js").Client} Client
 * @typedef {import("./report.js").Report} Report
 */

/** @param {Client} client */
export function uploadView(client) {
  const files = h("input", { type: "file", multiple: true, required: true });
  const mapping = h("input", { type: "file" });
  const tables = h("input", { type: "file", multiple: true });
  const mode = h(
    "select",
    {},
    h("option", { value: "sync" }, "Sync: remove rows that the files lack"),
    h("option", { value: "load" }, "Load: only add rows"),
  );
  const allowRemovals = h("input", { type: "checkbox" });
  const removals = h("label.check", { hidden: true }, allowRemovals, "These removals are meant");
  const allowWithdrawals = h("input", { type: "checkbox" });
  const withdrawals = h("label.check", { hidden: true }, allowWithdrawals, "These rows are withdrawn");
  /** @type {Report | undefined} the dry run that Save would carry out */
  let shown;
  const saveButton = button("Save", () => upload(false), { class: "primary", disabled: true });
  const controls = h(
    "fieldset.upload",
    { onchange: reconsider },
    field("CSV files", files),
    field("Mapping file (optional)", mapping),
    field("Its tables (optional)", tables),
    field("Mode", mode),
    removals,
    withdrawals,
    h("button", {}, "Dry run"),
    saveButton,
  );
  const outcome = h("div.upload-report");

  /** @param {Event} event */
  function reconsider({ target }) {
    if (target !== allowRemovals) shown = undefined;
    if (target !== allowRemovals && target !== allowWithdrawals) {
      allowRemovals.checked = allowWithdrawals.checked = false;
      removals.hidden = withdrawals.hidden = true;
      fill(outcome);
    }
    offerSave();
  }

  function offerSave() {
    saveButton.disabled = !shown || (Boolean(shown.removed) && !allowRemovals.checked);
  }

  /** @param {boolean} isDryRun */
  async function upload(isDryRun) {
    const id = crypto.randomUUID();
    const options = new URLSearchParams({
      mode: mode.value,
      dry_run: String(isDryRun),
      allow_removals: String(allowRemovals.checked),
      id,
    });
    if (allowWithdrawals.checked) options.set("allow_withdrawals", "true");
    // A sync would remove whatever has been added since.
    if (!isDryRun && (mode.value === "sync" || shown?.removed)) options.set("if_version", String(shown?.version));
    const earlier = shown;
    shown = undefined;
    controls.disabled = saveButton.disabled = true;
    const stopWatching = watchProgress(client, id, outcome);
    try {
      /** @type {Report} */
      const report = await formData({ map: mapping, table: tables, file: files })
        .then((body) => client.change("POST", `/files?${options}`, body))
        .finally(stopWatching);
      fill(outcome, success(report, isDryRun), reportDetails(await withMakersWarnings(client, report)));
      if (isDryRun) shown = report;
      if (!isDryRun || (earlier && earlier.version !== report.version)) allowRemovals.checked = false;
      removals.hidden = !shown?.removed;
    } catch (error) {
      const details = detailsOf(error);
      if (details.needs === "allow_removals") removals.hidden = false;
      if (details.needs === "allow_withdrawals") withdrawals.hidden = false;
      if (!isDryRun) allowRemovals.checked = allowWithdrawals.checked = false;
      fill(outcome, failure(/** @type {Error} */ (error), isDryRun), reportDetails(details));
    }
    controls.disabled = false;
    offerSave();
  }

  return {
    element: h(
      "div.view.narrow",
      {},
      h("h1", {}, `Upload to ${client.peer}`),
      h(
        "p.hint",
        {},
        "Each file goes to the relation of its name: bom.csv to bom. All of them are saved as one version, or none is.",
      ),
      form("form.card.padded", () => upload(true), controls),
      outcome,
    ),
  };
}

/**
 * A browser reads a file only as it was when it was chosen.
 *
 * @param {Record<string, HTMLInputElement>} inputs by the name of their parts
 * @returns {Promise<FormData>}
 */
async function formData(inputs) {
  const body = new FormData();
  for (const [name, input] of Object.entries(inputs)) {
    for (const file of input.files ?? []) {
      await file.slice(0, 1).arrayBuffer().catch((cause) => {
        input.value = "";
        throw new Error(`${file.name} has changed since it was chosen. Choose it again.`, { cause });
      });
      body.append(name, file);
    }
  }
  return body;
}

/**
 * @param {Report} report
 * @param {boolean} isDryRun
 */
function success({ version, added = 0, removed = 0 }, isDryRun) {
  const change = `${count(added, "row")} added, ${number(removed)} removed`;
  if (isDryRun && removed > 0) {
    return notice(
      "warning",
      "Nothing is saved yet.",
      `If you save: ${change}. To keep those rows, choose the mode Load. To remove them, tick “These removals are meant”.`,
    );
  }
  return isDryRun
    ? notice("plain", "Nothing is saved yet.", `If you save: ${change}.`)
    : notice("good", "Saved", `on both copies, as version ${version}: ${change}.`);
}

/**
 * @param {unknown} error
 * @returns {Report & {needs?: string}}
 */
function detailsOf(error) {
  return error instanceof Refusal ? error.details : {};
}

/**
 * @param {Error} error
 * @param {boolean} isDryRun
 */
function failure(error, isDryRun) {
  const details = detailsOf(error);
  if (details.needs === "allow_removals") {
    return notice(
      "bad",
      "Nothing was changed.",
      "A file may have been cut short: see below. If it is whole, tick “These removals are meant”, and repeat the dry run.",
    );
  }
  if (details.needs === "allow_withdrawals") {
    return notice(
      "bad",
      "Nothing was changed.",
      "Stored rows would stop counting, which could hide a finding: see below. If the files have only new rows, choose Load to keep the stored ones. If those are really withdrawn, tick “These rows are withdrawn”, and repeat the dry run.",
    );
  }
  if (error instanceof Refusal && error.status === 409 && !isDryRun) {
    return notice("bad", "Nothing was changed.", `${sentence(error.message)} Repeat the dry run, to see what would be removed now.`);
  }
  const isRefused = error instanceof Refusal && error.status < 500;
  return notice(
    "bad",
    isDryRun || isRefused
      ? "Nothing was changed."
      : "Either all of it was saved or none. It is safe to upload it again.",
    !details.problems?.length && located({ ...details, message: error.message }),
  );
}

/**
 * @param {Client} client
 * @param {string} id the upload's
 * @param {HTMLElement} place
 * @returns {() => void} stops it
 */
function watchProgress(client, id, place) {
  let isWatching = true;
  fill(place, notice("working", "Uploading…"));
  const timer = setInterval(async () => {
    /** @type {{loads: {id: string, phase: string, done: number, total: number}[]}} */
    const { loads } = await client.get("/load").catch(() => ({ loads: [] }));
    const load = loads.find((each) => each.id === id);
    if (!load || !isWatching) return;
    const rows = load.total ? `${number(load.done)} of ${count(load.total, "row")}` : count(load.done, "row");
    fill(place, notice("working", "Uploading…", `${load.phase}: ${rows}`));
  }, PROGRESS_MILLIS);
  return () => {
    isWatching = false;
    clearInterval(timer);
  };
}
