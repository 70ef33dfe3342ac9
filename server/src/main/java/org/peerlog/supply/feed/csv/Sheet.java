package org.peerlog.supply.feed.csv;

import static java.util.stream.Collectors.joining;

import java.util.List;
import org.peerlog.client.StandardRules;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.ast.Declaration;
import org.peerlog.datalog.language.ast.Declaration.Column;
import org.peerlog.datalog.store.entry.FactRows;

/**
 * One file, to be read as one relation or one of the mapping file's tables.
 *
 * @param hasContract whether all its columns must be accounted for, as in the mapping file's tables
 *     and in those that have the standard rules' columns
 */
record Sheet(
    Input input, String relation, List<Column> columns, Layout layout, boolean hasContract) {
  /** Whether a relation has the name of a standard one, and all the columns which that needs. */
  static boolean isStandard(String relation, List<Column> columns) {
    String declaration =
        StandardRules.text()
            .lines()
            .filter(line -> line.startsWith(".decl " + relation + "("))
            .collect(joining());
    List<String> names = columns.stream().map(Column::name).toList();
    return FactRows.declaration(Program.parse(declaration), relation)
            instanceof Declaration standard
        && standard.columns().stream()
            .allMatch(column -> column.byDefault() != null || names.contains(column.name()));
  }

  /** Whether a relation is a bill that stores quantities, and not their units. */
  static boolean dropsUnits(String relation, List<Column> columns) {
    List<String> names = columns.stream().map(Column::name).toList();
    return relation.equals("bom")
        && names.containsAll(List.of("part", "quantity"))
        && !names.contains(Layout.UNIT);
  }

  /** Whether one field can be a whole row. */
  boolean isList() {
    return !Mapping.TABLES.containsKey(relation)
        && columns.stream()
                .filter(column -> column.byDefault() == null)
                .filter(column -> !layout.defaults().containsKey(column.name()))
                .count()
            <= 1;
  }

  /** Whether a row too few can only add findings. */
  boolean isLossSafe() {
    return hasContract
        && (hasApprovals() || List.of("part", "raw", "outside", "standard").contains(relation));
  }

  /** Whether a row may name a non-member's part as the peer's own. */
  boolean mayNameBuyerAsMaker() {
    return hasContract && List.of("notice", "declaration", "lot_input").contains(relation);
  }

  /** The column with an approval's last day, or -1. */
  int lastDayColumn() {
    List<String> names = columns.stream().map(Column::name).toList();
    return hasApprovals() ? Math.max(names.indexOf("expires"), names.indexOf("until")) : -1;
  }

  /** Whether its rows are certificates or waivers. */
  boolean hasApprovals() {
    return List.of("certificate", "site_certificate", "waiver").contains(relation);
  }
}
