/**
 * An answer as a graph of items, and the far smaller graph of the groups that make them.
 *
 * A group's tier is the fewest group-to-group links between it and the root's group.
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
      this.#findTiers();
      this.#findPaths(edges);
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

  /** Links are heaviest first, so a group's parent is its main partner in the tier before. */
  #findTiers() {
    for (let tier = 0, grew = true; grew; tier++) {
      grew = false;
      for (const { from, to } of this.links) {
        if (this.groups.get(from).tier === tier && this.groups.get(to).tier === Infinity) {
          Object.assign(this.groups.get(to), { tier: tier + 1, parent: from });
          grew = true;
        }
      }
    }
  }

  #findPaths(edges) {
    const leaving = Map.groupBy(edges, ([item, group]) => key(item, group));
    const queue = [key(this.#root.item, this.#root.group)];
    for (const from of queue) {
      for (const edge of leaving.get(from) ?? []) {
        const to = key(edge[2], edge[3]);
        if (!this.#reachedFrom.has(to)) {
          this.#reachedFrom.set(to, edge);
          queue.push(to);
        }
      }
    }
  }
}

function key(first, second) {
  return `${String(first).length}:${first}${second}`;
}
