/**
 * An answer as a graph of items, and the far smaller graph of the groups that make them.
 *
 * A group's tier is the fewest links between it and the root's group. So a direct supplier is in
 * tier 1, and no link skips a tier on its way out.
 */
export class SupplyGraph {
  /** By name: `{name, items, flagged, tier, parent}`. */
  groups = new Map();
  /** Between groups: `{from, to, weight}`, pointing away from the root. */
  links = [];
  #root;
  #reachedFrom = new Map();
  #members;

  /** @param members `{item, group, flagged}` for each row */
  constructor(members, root) {
    this.#root = root;
    this.#members = root ? [root, ...members] : members;
    if (root) this.#group(root.group).tier = 0;
    for (const { group, flagged } of members) {
      this.#group(group).items++;
      this.#group(group).flagged += flagged;
    }
  }

  /**
   * @param rows (item, its group, next item, its group), pointing away from the root
   * @param mayLeaveAnswer whether to follow those that lead to items with no row
   */
  connect(rows, mayLeaveAnswer) {
    const inside = new Set(this.#members.map(({ item, group }) => key(item, group)));
    const edges = rows.filter(
      (row) =>
        mayLeaveAnswer || (inside.has(key(row[0], row[1])) && inside.has(key(row[2], row[3]))),
    );
    const weights = new Map();
    for (const [, from, , to] of edges) {
      if (from === to) continue;
      this.#group(from);
      this.#group(to);
      const link = weights.get(key(from, to)) ?? { from, to, weight: 0 };
      link.weight++;
      weights.set(key(from, to), link);
    }
    this.links = [...weights.values()].sort((a, b) => b.weight - a.weight);
    if (this.#root) {
      this.#findPaths(edges);
      this.#placeGroups();
    }
  }

  /** A shortest chain of `{item, group}` from the root to this item, or null if none is known. */
  pathTo(item, group) {
    const rootKey = key(this.#root?.item, this.#root?.group);
    const path = [{ item, group }];
    do {
      const edge = this.#reachedFrom.get(key(path.at(-1).item, path.at(-1).group));
      if (!edge) return null;
      path.push({ item: edge[0], group: edge[1] });
    } while (key(path.at(-1).item, path.at(-1).group) !== rootKey);
    return path.reverse();
  }

  #group(name) {
    if (!this.groups.has(name))
      this.groups.set(name, { name, items: 0, flagged: 0, tier: Infinity, parent: null });
    return this.groups.get(name);
  }

  /** Searches breadth first. A set's iterator goes on to what is added, so it is also the queue. */
  #findPaths(edges) {
    const leaving = Map.groupBy(edges, ([item, group]) => key(item, group));
    const reached = new Set([key(this.#root.item, this.#root.group)]);
    for (const from of reached) {
      for (const edge of leaving.get(from) ?? []) {
        const to = key(edge[2], edge[3]);
        if (!this.#reachedFrom.has(to)) this.#reachedFrom.set(to, edge);
        reached.add(to);
      }
    }
  }

  #placeGroups() {
    const leaving = Map.groupBy(this.links, ({ from }) => from);
    const reached = new Set([this.groups.get(this.#root.group)]);
    for (const source of reached) {
      for (const { to } of leaving.get(source.name) ?? []) {
        const target = this.groups.get(to);
        target.tier = Math.min(target.tier, source.tier + 1);
        reached.add(target);
      }
    }
    // Links are heaviest first, so a group's parent is its main partner in the tier before.
    for (const { from, to } of this.links) {
      const target = this.groups.get(to);
      if (this.groups.get(from).tier < target.tier) target.parent ??= from;
    }
  }
}

function key(first, second) {
  return `${String(first).length}:${first}${second}`;
}
