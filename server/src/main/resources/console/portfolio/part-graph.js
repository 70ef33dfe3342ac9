// One product's parts, with what goes into each and the findings inside it.

import { columnsOf, partKey } from "./findings.js";

/**
 * `inside` counts the distinct settled findings below a part, and `parent` is on its shortest way
 * up. `acceptedIn` has those users of a finding that buy it only from suppliers for which it is
 * accepted.
 *
 * @typedef {{part: string, maker: string, status: string, result: string, note: string,
 *     isSettled: boolean, children: Part[], users: Part[], acceptedIn: Set<Part>,
 *     inside: number, parent?: Part, hasNoLine?: boolean}} Part
 * @typedef {object} Supplies what tells one part's suppliers apart
 * @property {import("./findings.js").Finding[]} findings one for each part and supplier
 * @property {unknown[][]} lines each an assembly, its maker, a part that it makes or buys outside,
 *     and the supplier
 */

/**
 * @param {import("./findings.js").Rows} audit of the form `upstream`
 * @param {unknown[][]} lines each an assembly, its maker, a part and its maker
 * @param {string} rootKey
 * @param {Supplies} [supplies]
 * @returns {Map<string, Part>} by `partKey`
 */
export function partGraph(audit, lines, rootKey, supplies) {
  /** @type {Map<string, Part>} */
  const parts = new Map();
  const rows = columnsOf(audit, ["Part", "Maker", "Status", "Result", "Note", "Settled"]);
  for (const [part, maker, status, result, note, settled] of rows) {
    const links = { children: [], users: [], acceptedIn: new Set(), inside: 0 };
    const node = { part, maker, status, result, note, isSettled: settled !== "no", ...links };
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
  if (supplies) markAccepted(parts, supplies);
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
  for (const part of parts.values()) if (part.result === "finding" && part.isSettled) countAbove(part);
  return parts;
}

/**
 * @param {Map<string, Part>} parts
 * @param {Supplies} supplies
 */
function markAccepted(parts, { findings, lines }) {
  const accepted = new Set(
    findings.filter((row) => row.result === "accepted").map((row) => partKey(row) + (row.supplier || row.maker)),
  );
  const texts = lines.map((line) => line.map(String));
  for (const alike of Map.groupBy(texts, (line) => JSON.stringify(line.slice(0, 3))).values()) {
    const [assembly, maker, part] = alike[0];
    const key = partKey({ part, maker });
    const user = parts.get(partKey({ part: assembly, maker }));
    const used = parts.get(key);
    if (user && used?.result === "finding" && alike.every((line) => accepted.has(key + line[3])))
      used.acceptedIn.add(user);
  }
}

/** @param {Part} finding */
function countAbove(finding) {
  const reached = new Set([finding]);
  for (const part of reached) {
    if (part !== finding) part.inside++;
    for (const user of part.users) if (part !== finding || !part.acceptedIn.has(user)) reached.add(user);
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
      if (reached.has(child) || child.acceptedIn.has(part)) continue;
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
