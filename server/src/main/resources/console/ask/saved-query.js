// A saved query comes from the node's configuration, and holds all that the console knows about parts.

const STRING_COMMENT_OR_PARAMETER = /"(?:[^"\\]|\\.)*"|%.*|\$(\w+)/g;

/** Replaces each `$name` with a constant, so nothing typed into a form can change the query's shape. */
function instantiate(template, parameters, values, members) {
  return template.replace(STRING_COMMENT_OR_PARAMETER, (matched, name) => {
    if (name === "members") return members.map((each) => `is_member(${JSON.stringify(each)}).`).join(" ");
    const parameter = parameters.find((candidate) => candidate.name === name);
    if (!parameter) return matched;
    return parameter.type === "int" ? String(BigInt(values[name])) : JSON.stringify(values[name]);
  });
}

/** What to ask for these values, and how to present the answer. */
export async function inquiry(saved, values, client) {
  const { parameters = [], picture, totals } = saved;
  // They are read for each question, since one that left out a new member would miss its rows.
  const members = saved.query.includes("$members") ? (await client.get("/members")).members : [];
  return {
    name: [saved.id, ...Object.values(values)].join("-"),
    title: [saved.title, Object.values(values).join(", ")].filter(Boolean).join(": "),
    query: instantiate(saved.query, parameters, values, members),
    isForm: true,
    empty: saved.empty,
    totals: totals && { item: values[totals.root], group: client.peer },
    flag: saved.flag,
    phrases: saved.phrases,
    evidence: saved.evidence,
    picture: picture && {
      item: picture.item,
      group: picture.group,
      root: picture.root && {
        item: values[picture.root],
        group: values[picture.rootGroup] ?? client.peer,
      },
      edges: picture.edges && instantiate(picture.edges, parameters, values, members),
    },
  };
}
