// A saved query comes from the node's configuration. The node fills it in and works out its rows;
// the console knows only how to present them.

/** What to ask for these values, and how to present the answer. */
export function inquiry(saved, values, peer) {
  const { picture } = saved;
  return {
    name: [saved.id, ...Object.values(values)].join("-"),
    title: [saved.title, Object.values(values).join(", ")].filter(Boolean).join(": "),
    question: { form: saved.id, parameters: values },
    empty: saved.empty,
    hasTotals: Boolean(saved.totals),
    isRecall: Boolean(saved.recall),
    flag: saved.totals ? TOTALS_FLAG : saved.flag && { ...saved.flag, isJudged: true },
    phrases: saved.phrases,
    evidence: saved.evidence,
    picture: picture && {
      item: picture.item,
      group: picture.group,
      root: picture.root && {
        item: values[picture.root],
        group: values[picture.rootGroup] ?? peer,
      },
      edges: picture.edges && `${saved.id}.edges`,
      // Such a form has no rows for some of the parts that its chains pass through.
      showsSomeItems: Boolean(saved.judge?.days || saved.recall),
    },
  };
}

/** In place of a total there may be a text that says why there is none. */
const TOTALS_FLAG = {
  column: "Quantity",
  matches: (quantity) => typeof quantity === "string",
  label: "without a total",
};
