// Chooses what to draw, so that 400 manufacturers stay as readable as 10.

import { number, visible } from "../ui/text.js";

const MAX_GROUPS = 24;

/** Names come from facts, so they are kept out of Cytoscape's ids and selectors. */
export function elements(graph, selected, path) {
  const shown = choose(graph, [selected, ...path.map((step) => step.group)]);
  const ids = new Map([...shown].map((name, i) => [name, `g${i}`]));
  const onPath = new Set(path.map((step) => step.group));
  const rest = [...graph.groups.values()].filter((group) => !shown.has(group.name));
  const largest = Math.max(1, ...[...shown].map((name) => graph.groups.get(name).items));

  const nodes = [...shown].map((name) => {
    const group = graph.groups.get(name);
    return node(ids.get(name), group, visible(name), largest, [
      group.tier === 0 && "root",
      name === selected && "chosen",
      path.length > 0 && (onPath.has(name) ? "traced" : "faded"),
    ]);
  });
  if (rest.length) {
    const sum = (field) => rest.reduce((total, group) => total + group[field], 0);
    nodes.push(
      node(
        "rest",
        { items: sum("items"), flagged: sum("flagged"), tier: Infinity },
        `${rest.length} others`,
        largest,
        ["rest", path.length > 0 && "faded"],
      ),
    );
  }

  const edge = (from, to, data, classes) => ({
    data: { source: ids.get(from), target: ids.get(to), ...data },
    classes,
  });
  const heaviest = graph.links[0]?.weight;
  const links = graph.links
    .filter(({ from, to }) => shown.has(from) && shown.has(to))
    .map(({ from, to, weight }) => {
      const isMain =
        selected === null
          ? graph.groups.get(to).parent === from
          : from === selected || to === selected;
      return edge(
        from,
        to,
        { width: 1 + 4 * Math.sqrt(weight / heaviest) },
        isMain && !path.length ? "main" : "",
      );
    });
  const hops = path
    .slice(1)
    .map((step, i) => ({ from: path[i].group, to: step.group }))
    .filter(({ from, to }) => from !== to && shown.has(from) && shown.has(to))
    .map(({ from, to }) => edge(from, to, { width: 3.5 }, "traced"));
  return [...nodes, ...links, ...hops];
}

/** The wanted groups, then the most flagged and the largest, each with those that lead to it. */
function choose(graph, wanted) {
  const shown = new Set();
  const add = (name) => {
    for (
      let each = name;
      graph.groups.has(each) && !shown.has(each);
      each = graph.groups.get(each).parent
    )
      shown.add(each);
  };
  const ranked = [...graph.groups.values()].sort(
    (a, b) => (b.tier === 0) - (a.tier === 0) || b.flagged - a.flagged || b.items - a.items,
  );
  for (const { name } of ranked) if (shown.size < MAX_GROUPS) add(name);
  wanted.forEach(add);
  return shown;
}

function node(id, { name, items, flagged, tier }, title, largest, classes) {
  const short = title.length > 22 ? `${title.slice(0, 21)}…` : title;
  return {
    data: {
      id,
      name,
      tier,
      label: `${short}\n${number(items)}${flagged ? `  ▲ ${number(flagged)}` : ""}`,
      size: 18 + 30 * Math.sqrt(Math.min(1, items / largest)),
      // A single flagged row must still show as a slice.
      share: flagged ? Math.max(6, (100 * flagged) / items) : 0,
    },
    classes: classes.filter(Boolean),
  };
}
