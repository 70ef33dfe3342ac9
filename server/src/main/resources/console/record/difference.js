import { line } from "./record.js";

/** The rows that only one of two records has, and the peers whose versions differ. */
export function difference(earlier, later) {
  const before = new Map(Object.entries(earlier.versions));
  return {
    added: onlyIn(later, earlier),
    removed: onlyIn(earlier, later),
    written: Object.entries(later.versions)
      .filter(([peer, version]) => before.has(peer) && before.get(peer) !== version)
      .map(([peer, to]) => ({ peer, from: before.get(peer), to })),
  };
}

function onlyIn(record, other) {
  const others = new Set(other.rows.map(line));
  return record.rows.filter((row) => !others.has(line(row)));
}
