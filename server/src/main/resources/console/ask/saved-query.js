// A saved query comes from the node's configuration, and holds all that the console knows about parts.

const STRING_COMMENT_OR_PARAMETER = /"(?:[^"\\]|\\.)*"|%.*|\$(\w+)/g;

/** Replaces each `$name` with a constant, so nothing typed into a form can change the query's shape. */
export function instantiate(template, parameters, values) {
  return template.replace(STRING_COMMENT_OR_PARAMETER, (matched, name) => {
    const parameter = parameters.find((candidate) => candidate.name === name);
    if (!parameter) return matched;
    return parameter.type === "int" ? String(BigInt(values[name])) : JSON.stringify(values[name]);
  });
}

/** What to ask for these values, and how to present the answer. */
export function inquiry(saved, values, peer) {
  const { parameters = [], picture } = saved;
  return {
    name: [saved.id, ...Object.values(values)].join("-"),
    title: [saved.title, Object.values(values).join(", ")].filter(Boolean).join(": "),
    query: instantiate(saved.query, parameters, values),
    flag: saved.flag,
    phrases: saved.phrases,
    evidence: saved.evidence,
    picture: picture && {
      item: picture.item,
      group: picture.group,
      root: picture.root && {
        item: values[picture.root],
        group: values[picture.rootGroup] ?? peer,
      },
      edges: picture.edges && instantiate(picture.edges, parameters, values),
    },
  };
}
