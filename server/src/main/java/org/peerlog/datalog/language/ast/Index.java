package org.peerlog.datalog.language.ast;

import java.util.List;

/**
 * One way into a stored relation.
 *
 * @param ordinal its place in {@link Program#indexes}
 * @param columns every column of the relation, in the order that the index sorts by
 */
public record Index(int ordinal, String relation, List<Integer> columns) {
  /** Whether it is the standard rules' {@code bom(part, supplier)}. */
  public boolean leadsToSuppliers() {
    return columns.indexOf(1) == 0 && columns.indexOf(2) == 1 && relation.equals("bom");
  }
}
