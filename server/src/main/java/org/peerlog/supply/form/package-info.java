/**
 * Forms: the saved queries that a client asks by name. The origin fills in a form's query, and may
 * work out other rows from its answer, as it does for {@code order by}. Start with {@link
 * org.peerlog.supply.form.Form}. Each kind of form has a class that implements it, and {@code
 * FormKinds} chooses among them. The package depends on the engine's API, and knows nothing of
 * HTTP.
 *
 * <p>Each entry in the {@code queries} of {@code saved-queries.json} has these fields. Only {@code
 * id}, {@code title} and {@code query} are needed.
 *
 * <ul>
 *   <li>{@code id}, {@code title}, {@code description}: {@code id} is what a link's {@code ask}
 *       names.
 *   <li>{@code parameters}: Each has a {@code name}, a {@code label}, an {@code example}, and
 *       {@code "type": "int"} unless it is text.
 *   <li>{@code query}: {@code $name} becomes a constant, so nothing typed can change the query's
 *       shape. {@code $members} becomes a fact {@code is_member("acme").} for each peer.
 *   <li>{@code flag}: Which rows are findings: those whose {@code column} {@code equals} a value,
 *       or all {@code except} those with a value, or with neither, all. {@code label} describes
 *       them. The first form's flag also applies to queries that you write.
 *   <li>{@code judge}: The query's two columns, named by {@code part} and {@code maker}, are parts
 *       and their makers. The node fetches their evidence and judges each. {@code root} names a
 *       parameter whose part is judged too; the rows must then be all that goes into it, and are
 *       checked against each maker's bill. With {@code days}, only the findings are given, and what
 *       expires within that parameter's number of days. {@code roots}, in place of {@code root},
 *       names a relation of the query's own, whose rows are parts, makers and kinds; the rows are
 *       then the findings, each with the roots of the kind {@code product} that it affects. With
 *       {@code "results": true} too, there is a row for each of those roots instead. The query's
 *       {@code ?-} must begin a line.
 *   <li>{@code recall}: With {@code roots}: the rows are the roots that contain the part that the
 *       parameters {@code part} and {@code maker} name, or might. {@code covers} names a relation
 *       whose rows are the members covered.
 *   <li>{@code trace}: {@code recalls} or {@code screen}, in place of {@code query}. Only such a
 *       form's parameters may be {@code optional}.
 *   <li>{@code empty}: What to say of a complete answer with no rows.
 *   <li>{@code totals}: The rows begin with an assembly, its maker, a part, its maker and a
 *       quantity, and may have more columns. If one of those is called {@code Supplier} and differs
 *       from the maker, the part is bought from a non-member, and needs no bill. The query's {@code
 *       ?-} must begin a line. The node asks each maker which parts are raw, and adds the lines up,
 *       for one of the product that the parameter {@code root} names. With {@code "walk": true} it
 *       fetches the standard lines by a much faster walk of its own, and {@code query} serves only
 *       for proofs; remove that field if you change the query.
 *   <li>{@code picture}: {@code item} and {@code group} name columns. {@code root} and {@code
 *       rootGroup} (default: this peer) name parameters. {@code edges} is a query with four
 *       columns: an item, its group, an item one step further from the root, and its group. It is
 *       not asked above 200,000 rows.
 *   <li>{@code evidence}: A {@code title} and a {@code query} about the chosen row, whose columns
 *       are its parameters.
 *   <li>{@code phrases}: Words for a proof's steps, by relation: {@code "bom": "{1} lists {2}"},
 *       {@code "not certified": "{peer} has not certified {1}"}.
 * </ul>
 *
 * <p>The form {@code NAME.query} is that saved query as it is written, with nothing worked out from
 * it, and {@code NAME.edges} is the query for the links of its picture. {@code NAME.findings} is
 * the audit of its {@code root} in the rows of a portfolio.
 */
package org.peerlog.supply.form;
