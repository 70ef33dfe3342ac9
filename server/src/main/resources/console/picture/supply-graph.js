const FEW_GROUPS = 30;

/**
 * An answer as a graph of items, and the far smaller graph of the groups that make them.
 *
 * An item's tier is how often its shortest chain from the root changes hands, and a group's is the
 * least of its items'. Among few groups it is the median, as nearly all sell the root something.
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
   * @param rows (item, its group, next item, its group), pointing away from the root. Those that
   *     leave the answer are ignored.
   */
  connect(rows) {
    const inside = new Set(this.#members.map(({ item, group }) => key(item, group)));
    const edges = rows.filter(
      (row) => inside.has(key(row[0], row[1])) && inside.has(key(row[2], row[3])),
    );
    const weights = new Map();
    for (const [, from, , to] of edges) {
      if (from === to) continue;
      const link = weights.get(key(from, to)) ?? { from, to, weight: 0 };
      link.weight++;
      weights.set(key(from, to), link);
    }
    this.links = [...weights.values()].sort((a, b) => b.weight - a.weight);
    if (this.#root) {
      this.#placeGroups(this.#findPaths(edges));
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

  /** Searches breadth first, and returns each item's `{group, tier}`. */
  #findPaths(edges) {
    const leaving = Map.groupBy(edges, ([item, group]) => key(item, group));
    const reached = new Map([
      [key(this.#root.item, this.#root.group), { group: this.#root.group, tier: 0 }],
    ]);
    // A map's iterator goes on to what is added meanwhile, so this one is also the queue.
    for (const [from, { group, tier }] of reached) {
      for (const edge of leaving.get(from) ?? []) {
        const to = key(edge[2], edge[3]);
        if (!this.#reachedFrom.has(to)) this.#reachedFrom.set(to, edge);
        if (!reached.has(to))
          reached.set(to, { group: edge[3], tier: edge[3] === group ? tier : tier + 1 });
      }
    }
    return reached.values();
  }

  #placeGroups(items) {
    for (const [name, own] of Map.groupBy(items, ({ group }) => group)) {
      const tiers = own.map(({ tier }) => tier).sort((a, b) => a - b);
      const typical = this.groups.size > FEW_GROUPS ? 0 : (tiers.length - 1) >> 1;
      if (name !== this.#root.group) this.groups.get(name).tier = tiers[typical];
    }
    // Links are heaviest first, so a group's parent is its main partner in the nearest earlier tier.
    for (const { from, to } of this.links) {
      const [source, target] = [this.groups.get(from), this.groups.get(to)];
      const nearest = this.groups.get(target.parent)?.tier ?? -1;
      if (nearest < source.tier && source.tier < target.tier) target.parent = from;
    }
  }
}

function key(first, second) {
  return `${String(first).length}:${first}${second}`;
}
