package org.peerlog.language;

import java.util.List;

/**
 * A query, checked against the program of the peer where it is asked.
 *
 * @param relations those that the query's own rules define
 * @param columns the variables of the body that make up the answer
 */
public record Query(List<Relation> relations, List<Literal> body, List<Term.Variable> columns) {}
