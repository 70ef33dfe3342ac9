// One product's parts, with what goes into each and the findings inside it.

import { columnsOf, partKey } from "./findings.js";

/**
 * `inside` counts the distinct findings below a part, and `parent` is on its shortest way up.
 *
 * @typedef {{part: string, maker: string, status: string, result: string, note: string,
 *     children: Part[], users: Part[], inside: number, parent?: Part, hasNoLine?: boolean}} Part
 */

/**
 * @param {import("./findings.js").Rows} audit of the form `upstream`
 * @param {unknown[][]} lines each an assembly, its maker, a part and its maker
 * @param {string} rootKey
 * @returns {Map<string, Part>} by `partKey`
 */
export function partGraph(audit, lines, rootKey) {
  /** @type {Map<string, Part>} */
  const parts = new Map();
  const rows = columnsOf(audit, ["Part", "Maker", "Status", "Result", "Note"]);
  for (const [part, maker, status, result, note] of rows) {
    const node = { part, maker, status, result, note, children: [], users: [], inside: 0 };
    parts.set(partKey(node), node);
  }
  for (const line of lines) {
    const [assembly, builder, part, maker] = line.map(String);
    const user = parts.get(partKey({ part: assembly, maker: builder }));
    const used = parts.get(partKey({ part, maker }));
    if (user && used) {
      user.children.push(used);
      used.users.push(user);
    }
  }
  const root = parts.get(rootKey);
  if (root) {
    // A maker's own rule may give a source that no line leads to. It is shown under the product.
    const reached = new Set([root]);
    findParents(root, reached);
    const topsFirst = [...parts.values()].sort((a, b) => a.users.length - b.users.length);
    for (const part of topsFirst) {
      if (reached.has(part)) continue;
      Object.assign(part, { parent: root, hasNoLine: true });
      root.children.push(part);
      part.users.push(root);
      findParents(part, reached.add(part));
    }
  }
  for (const part of parts.values()) if (part.result === "finding") countAbove(part);
  return parts;
}

/** @param {Part} finding */
function countAbove(finding) {
  const reached = new Set([finding]);
  for (const part of reached) {
    if (part !== finding) part.inside++;
    for (const user of part.users) reached.add(user);
  }
}

/**
 * @param {Part} top
 * @param {Set<Part>} reached gains all that is below it
 */
function findParents(top, reached) {
  const waiting = [top];
  for (const part of waiting) {
    for (const child of part.children) {
      if (reached.has(child)) continue;
      child.parent = part;
      reached.add(child);
      waiting.push(child);
    }
  }
}

/**
 * @param {Part} part
 * @returns {Part[]} from the product down to the part
 */
export function wayTo(part) {
  const way = [part];
  while (way[0].parent) way.unshift(way[0].parent);
  return way;
}
