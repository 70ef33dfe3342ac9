// The findings of the last portfolio record that this browser saved or was given.

import { findingsOf } from "./findings.js";

/** @typedef {{askedAt: string, findings: import("./findings.js").Finding[]}} LastRecord */

const PREFIX = "peerlog.last-record.";

/**
 * @param {string} peer
 * @returns {LastRecord | null}
 */
export function lastRecord(peer) {
  return JSON.parse(localStorage.getItem(PREFIX + peer) ?? "null");
}

/**
 * Throws unless it is a complete portfolio of this peer. Its lists of products would not fit.
 *
 * @param {string} peer
 * @param {import("./findings.js").Rows & {peer: string, form?: string, status: string, asked_at: string}} record
 */
export function keepRecord(peer, record) {
  if (record.form !== "portfolio" || record.peer !== peer)
    throw new Error(`It is not a record of all the products of ${peer}.`);
  if (record.status !== "complete")
    throw new Error("It is incomplete, so old findings would look new.");
  const findings = findingsOf(record).map((each) => ({ ...each, products: [] }));
  localStorage.setItem(PREFIX + peer, JSON.stringify({ askedAt: record.asked_at, findings }));
}

export function forgetRecords() {
  for (const key of Object.keys(localStorage))
    if (key.startsWith(PREFIX)) localStorage.removeItem(key);
}
