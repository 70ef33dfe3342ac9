// The picture as Cytoscape's nodes and edges.

import { number, visible } from "../ui/text.js";
import { columns } from "./columns.js";

const COLUMN_PIXELS = { least: 128, most: 200 };
const ROW_PIXELS = { least: 42, most: 64 };
const MAX_NAME_LENGTH = 15;
/** With more links than this, only each group's main one is drawn until a group is chosen. */
const MAX_FAINT_LINKS = 60;

export function elements(graph, selected, path, width, height) {
  const onPath = new Set(path.map((step) => step.group));
  const table = columns(
    graph,
    new Set([selected, ...onPath]),
    Math.max(3, Math.floor(width / COLUMN_PIXELS.least)),
    Math.max(3, Math.floor(height / ROW_PIXELS.least) - 1),
  );
  const tallest = Math.max(
    ...table.map(({ shown, rest }) => shown.length + Math.sign(rest.length)),
  );
  const across = clamp(width / table.length, COLUMN_PIXELS);
  const down = clamp(height / (tallest + 1), ROW_PIXELS);

  // Names come from facts, so they are kept out of Cytoscape's ids and selectors.
  const boxOf = new Map();
  const nodes = table.flatMap(({ title, shown, rest }, column) => {
    const boxes = [...shown.map((group) => [group]), ...(rest.length ? [rest] : [])].map(
      (groups, row, all) => {
        const node = box(groups, `n${column}-${row}`, {
          x: column * across,
          y: (row - (all.length - 1) / 2) * down,
        });
        if (groups[0].name === selected) node.classes.push("chosen");
        if (path.length)
          node.classes.push(groups.some(({ name }) => onPath.has(name)) ? "traced" : "faded");
        for (const { name } of groups) boxOf.set(name, node);
        return node;
      },
    );
    const position = { x: column * across, y: (-tallest / 2) * down - 8 };
    return title ? [{ data: { label: title }, position, classes: "title" }, ...boxes] : boxes;
  });

  const edges = new Map();
  function link(from, to, kind, thickness) {
    const [source, target] = [boxOf.get(from), boxOf.get(to)];
    if (!source || !target || source === target) return;
    const isMinor =
      kind === "main" &&
      selected === null &&
      (source.data.name === null || target.data.name === null);
    const id = `${source.data.id}>${target.data.id}`;
    const shape =
      target.position.x > source.position.x
        ? "onward"
        : target.position.x < source.position.x
          ? "back"
          : "beside";
    if (!edges.has(id))
      edges.set(id, {
        data: { source: source.data.id, target: target.data.id, thickness },
        classes: [isMinor ? "faint" : kind, shape],
      });
  }
  const thickness = ({ weight }) => 1 + 2.5 * Math.sqrt(weight / graph.links[0].weight);
  const isMain = ({ from, to }) =>
    selected === null ? graph.groups.get(to).parent === from : from === selected || to === selected;
  path.slice(1).forEach((step, i) => link(path[i].group, step.group, "traced", 3));
  for (const each of graph.links.filter(isMain))
    link(each.from, each.to, path.length ? "faint" : "main", thickness(each));
  if (graph.links.length <= MAX_FAINT_LINKS)
    for (const each of graph.links) link(each.from, each.to, "faint", thickness(each));
  return [...nodes, ...edges.values()];
}

function box(groups, id, position) {
  const sum = (field) => groups.reduce((total, group) => total + group[field], 0);
  const name = groups.length === 1 ? groups[0].name : null;
  const title = name === null ? `${groups.length} others` : visible(name);
  const short = title.length > MAX_NAME_LENGTH ? `${title.slice(0, MAX_NAME_LENGTH - 1)}…` : title;
  const flagged = sum("flagged");
  const amounts = `${number(sum("items"))}${flagged ? `  ▲ ${number(flagged)}` : ""}`;
  return {
    data: {
      id,
      name,
      label: sum("items") ? `${short}\n${amounts}` : short,
    },
    position,
    classes: ["box", flagged && "flagged", name === null && "rest"].filter(Boolean),
  };
}

function clamp(pixels, { least, most }) {
  return Math.max(least, Math.min(pixels, most));
}
