/** Cytoscape draws on a canvas, so it is handed the page's colours. */
export function style() {
  const page = getComputedStyle(document.body);
  const colour = (name) => page.getPropertyValue(`--${name}`).trim();
  const line = (name) => ({ "line-color": colour(name), "target-arrow-color": colour(name) });
  return Object.entries({
    node: {
      label: "data(label)",
      color: colour("ink"),
      "font-family": page.fontFamily,
      "font-size": 12,
      "line-height": 1.15,
      "text-wrap": "wrap",
      "text-valign": "center",
    },
    ".title": {
      color: colour("muted"),
      "font-weight": "bold",
      "background-opacity": 0,
      height: 14,
      events: "no",
    },
    ".box": {
      shape: "round-rectangle",
      width: 94,
      height: 34,
      "background-color": colour("page"),
      "border-color": colour("edge"),
      "border-width": 1,
    },
    ".flagged": { "background-color": colour("bad-soft"), "border-color": colour("bad") },
    ".rest": { "border-style": "dashed" },
    "node.chosen, node.traced": {
      "border-width": 2.5,
      "border-color": colour("accent"),
      "font-weight": "bold",
    },
    ".faded": { "text-opacity": 0.65, "border-opacity": 0.4 },
    edge: {
      width: "data(thickness)",
      "curve-style": "straight",
      "target-arrow-shape": "triangle",
      "arrow-scale": 0.8,
      events: "no",
      ...line("muted"),
    },
    ".onward": { "source-endpoint": "50% 0", "target-endpoint": "-50% 0" },
    ".back": {
      "source-endpoint": "-50% 25%",
      "target-endpoint": "50% 25%",
      "line-style": "dashed",
    },
    ".beside": {
      "curve-style": "unbundled-bezier",
      "source-endpoint": "50% 0",
      "target-endpoint": "50% 0",
      "edge-distances": "endpoints",
      "control-point-distances": (edge) =>
        edge.source().position("y") < edge.target().position("y") ? -44 : 44,
    },
    ".faint": { opacity: 0.16 },
    ".main": { opacity: 0.75, "z-index": 1 },
    "edge.traced": { "z-index": 1, "arrow-scale": 1, ...line("accent") },
  }).map(([selector, style]) => ({ selector, style }));
}
