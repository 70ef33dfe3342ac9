package org.peerlog.datalog.language.ast;

import java.util.List;

/**
 * One way into a stored relation.
 *
 * @param ordinal its place in {@link Program#indexes}
 * @param columns every column of the relation, in the order that the index sorts by
 */
public record Index(int ordinal, String relation, List<Integer> columns) {}
