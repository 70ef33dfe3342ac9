package org.peerlog.datalog.language.ast;

import java.util.List;

/**
 * One way into a stored relation.
 *
 * @param ordinal its place in {@link Program#indexes}
 * @param columns every column of the relation, in the order that the index sorts by
 * @param foldedColumn if it is not -1, a key is the leading value and then that column's {@link
 *     org.peerlog.datalog.value.Folding folded} text. No index of a declaration has one
 */
public record Index(int ordinal, String relation, List<Integer> columns, int foldedColumn) {
  public Index(int ordinal, String relation, List<Integer> columns) {
    this(ordinal, relation, columns, -1);
  }

  public Index folding(int column) {
    return new Index(ordinal, relation, columns, column);
  }
}
