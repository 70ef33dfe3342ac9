// Uploads CSV files as one version. Nothing can be saved until its dry run has been shown.

import { Refusal } from "../api/client.js";
import { button, field, fill, form, h } from "../ui/dom.js";
import { notice } from "../ui/notice.js";
import { count, number } from "../ui/text.js";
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
  const saveButton = button("Save", () => upload(false), { class: "primary", disabled: true });
  const controls = h(
    "fieldset.upload",
    { onchange: forgetDryRun },
    field("CSV files", files),
    field("Mapping file (optional)", mapping),
    field("Its tables (optional)", tables),
    field("Mode", mode),
    removals,
    h("button", {}, "Dry run"),
    saveButton,
  );
  const outcome = h("div.upload-report");

  /** @param {Event} event */
  function forgetDryRun({ target }) {
    saveButton.disabled = true;
    if (target === allowRemovals) return;
    allowRemovals.checked = false;
    removals.hidden = true;
    fill(outcome);
  }

  /** @param {boolean} isDryRun */
  async function upload(isDryRun) {
    const body = new FormData();
    for (const file of mapping.files) body.append("map", file);
    for (const file of tables.files) body.append("table", file);
    for (const file of files.files) body.append("file", file);
    const id = crypto.randomUUID();
    const options = new URLSearchParams({
      mode: mode.value,
      dry_run: String(isDryRun),
      allow_removals: String(allowRemovals.checked),
      id,
    });
    controls.disabled = saveButton.disabled = true;
    const stopWatching = watchProgress(client, id, outcome);
    try {
      /** @type {Report} */
      const report = await client.change("POST", `/files?${options}`, body).finally(stopWatching);
      fill(outcome, success(report, isDryRun), reportDetails(await withMakersWarnings(client, report)));
      saveButton.disabled = !isDryRun;
    } catch (error) {
      const details = detailsOf(error);
      if (details.needs === "allow_removals") removals.hidden = false;
      fill(outcome, failure(/** @type {Error} */ (error), isDryRun), reportDetails(details));
    }
    controls.disabled = false;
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
 * @param {Report} report
 * @param {boolean} isDryRun
 */
function success({ version, added = 0, removed = 0 }, isDryRun) {
  const change = `${count(added, "row")} added, ${number(removed)} removed`;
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
      "A file may have been cut short, or a revocation would be lifted: see below. If all of that is meant, tick “These removals are meant”.",
    );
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
