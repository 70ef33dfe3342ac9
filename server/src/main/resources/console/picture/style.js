/** Cytoscape draws on a canvas, so it is handed the page's colours. */
export function style() {
  const page = getComputedStyle(document.body);
  const colour = (name) => page.getPropertyValue(`--${name}`).trim();
  return Object.entries({
    node: {
      width: "data(size)",
      height: "data(size)",
      label: "data(label)",
      color: colour("ink"),
      "background-color": colour("accent-soft"),
      "border-color": colour("accent"),
      "border-width": 1.5,
      "pie-1-background-color": colour("bad"),
      "pie-1-background-size": "data(share)",
      "font-family": page.fontFamily,
      "font-size": 13,
      "line-height": 1.2,
      "text-wrap": "wrap",
      "text-valign": "bottom",
      "text-margin-y": 5,
      "text-background-color": colour("card"),
      "text-background-opacity": 0.85,
      "text-background-padding": 1,
    },
    "node.root": { "border-width": 6, "border-style": "double", "font-weight": "bold" },
    "node.rest": {
      "border-style": "dashed",
      "border-color": colour("muted"),
      "background-color": colour("page"),
    },
    "node.chosen, node.traced": { "border-width": 4, "font-weight": "bold" },
    "node.faded": { opacity: 0.4 },
    edge: {
      width: "data(width)",
      "curve-style": "bezier",
      opacity: 0.1,
      "line-color": colour("muted"),
      "target-arrow-color": colour("muted"),
      "target-arrow-shape": "triangle",
      "arrow-scale": 0.9,
    },
    "edge.main": { opacity: 0.65 },
    "edge.traced": {
      opacity: 1,
      "line-color": colour("accent"),
      "target-arrow-color": colour("accent"),
      "arrow-scale": 1.2,
    },
  }).map(([selector, style]) => ({ selector, style }));
}
