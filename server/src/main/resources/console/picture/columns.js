// Chooses what to draw, so that 400 manufacturers stay as readable as 10.

import { compareValues } from "../api/values.js";

/**
 * Sorts groups into one column for each tier, the last taking all further tiers. A column that is
 * too full shows the wanted, the most flagged and the largest, and sums up the rest.
 *
 * @returns for each column `{title, shown, rest}`
 */
export function columns(graph, wanted, maxColumns, maxRows) {
  const groups = [...graph.groups.values()].sort(
    (a, b) => wanted.has(b.name) - wanted.has(a.name) || byWeight(a, b),
  );
  if (!graph.links.length || !groups.some((group) => group.tier === 0))
    return untiered(groups, maxColumns, maxRows);

  const tiers = Map.groupBy(groups, (group) => Math.min(group.tier, maxColumns - 1));
  const place = new Map();
  const underParent = (group) => place.get(group.parent) ?? groups.length;
  return [...tiers]
    .sort(([a], [b]) => a - b)
    .map(([tier, members]) => {
      const column = fit(members, maxRows);
      // In their parents' order, so that the main links do not cross.
      column.shown.sort((a, b) => underParent(a) - underParent(b) || byWeight(a, b));
      for (const { name } of column.shown) place.set(name, place.size);
      return { title: title(tier, members), ...column };
    });
}

/** Where links are missing, a group's tier is not known. */
function title(tier, members) {
  if (tier === 0 || members.some((group) => group.tier === Infinity)) return "";
  return `Tier ${tier}${members.some((group) => group.tier > tier) ? "+" : ""}`;
}

function byWeight(a, b) {
  return b.flagged - a.flagged || b.items - a.items || compareValues(a.name, b.name);
}

function untiered(groups, maxColumns, maxRows) {
  const width = Math.min(maxColumns, Math.ceil(groups.length / maxRows));
  return Array.from({ length: width }, (_, i) => ({
    title: "",
    ...fit(groups.slice(i * maxRows, i === width - 1 ? undefined : (i + 1) * maxRows), maxRows),
  }));
}

function fit(groups, maxRows) {
  const room = groups.length > maxRows ? maxRows - 1 : maxRows;
  return { shown: groups.slice(0, room), rest: groups.slice(room) };
}
