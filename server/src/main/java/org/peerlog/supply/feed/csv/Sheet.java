package org.peerlog.supply.feed.csv;

import java.util.List;
import org.peerlog.datalog.language.ast.Declaration.Column;

/** One file, to be read as one relation or one of the mapping file's tables. */
record Sheet(Input input, String relation, List<Column> columns, Layout layout) {
  /** Whether a relation is a bill that stores quantities, and not their units. */
  static boolean dropsUnits(String relation, List<Column> columns) {
    List<String> names = columns.stream().map(Column::name).toList();
    return relation.equals("bom")
        && names.containsAll(List.of("part", "quantity"))
        && !names.contains(Layout.UNIT);
  }

  /** Whether it is a list in which a row too few passes nothing. */
  boolean isLossSafe() {
    return List.of("part", "raw", "outside", "standard").contains(relation);
  }

  /** Whether its rows are certificates or waivers. */
  boolean hasApprovals() {
    return List.of("certificate", "site_certificate", "waiver").contains(relation);
  }
}
