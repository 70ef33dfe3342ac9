package org.peerlog.supply.gate;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.ast.Declaration;
import org.peerlog.datalog.language.ast.Declaration.Column;
import org.peerlog.datalog.language.ast.Relation;
import org.peerlog.datalog.store.entry.FactRows;
import org.peerlog.supply.feed.Identifiers;
import org.peerlog.supply.rules.StandardRelease;

/** The standard relations, and what a peer's rules have made of them. */
public final class StandardTables {
  static final String PART = "part";
  static final String PRODUCT = "product";
  public static final String BOM = "bom";
  static final String COMING_LINE = "coming_line";
  static final String CERTIFICATE = "certificate";
  static final String SITE_CERTIFICATE = "site_certificate";
  static final String REVOKED = "revoked";
  static final String RAW = "raw";
  static final String OUTSIDE = "outside";

  static final String WAIVER = "waiver";

  static final String LOT_INPUT = "lot_input";
  static final String SHIPMENT = "shipment";
  static final String NOTICE = "notice";
  static final String DECLARATION = "declaration";
  static final String RESTRICTED = "restricted";

  /** The checks read these by their places. A member may rename them, or add more. */
  private static final Map<String, List<String>> COLUMNS =
      Map.ofEntries(
          Map.entry(PART, List.of("id")),
          Map.entry(PRODUCT, List.of("id")),
          Map.entry(BOM, List.of("assembly", "part", "supplier", "quantity")),
          Map.entry(CERTIFICATE, List.of("part", "standard", "expires")),
          Map.entry(
              SITE_CERTIFICATE,
              List.of("holder", "standard", "number", "issuer", "issued", "expires")),
          Map.entry(REVOKED, List.of("part", "standard", "day")),
          Map.entry(OUTSIDE, List.of("supplier")),
          Map.entry(WAIVER, List.of("part", "maker")),
          Map.entry(Coverage.CERTIFICATE_OF, List.of("part", "standard", "from", "until")),
          Map.entry(Coverage.VOUCHED_FOR, List.of("part", "supplier", "standard", "from", "until")),
          Map.entry(LOT_INPUT, List.of("part", "lot", "input", "maker", "input_lot")),
          Map.entry(SHIPMENT, List.of("part", "lot")),
          Map.entry(NOTICE, List.of("id", "part", "maker", "lot", "kind", "day")),
          Map.entry(DECLARATION, List.of("part", "maker", "topic", "value")),
          Map.entry(RESTRICTED, List.of("topic", "value")));

  private StandardTables() {}

  /** Whether rules are built on the standard ones, however they have been edited. */
  public static boolean underlie(Program rules) {
    return rules.attachment(Descent.class, Descent::new).isStandard;
  }

  private record Descent(boolean isStandard) {
    Descent(Program rules) {
      this(
          StandardRelease.underlies(rules)
              || Stream.of(PART, BOM, CERTIFICATE, REVOKED, OUTSIDE)
                  .allMatch(name -> rules.relation(name) != null && fits(rules, name)));
    }
  }

  /**
   * False if the rules have that relation with fewer than its standard columns, or in another
   * order.
   */
  static boolean fits(Program rules, String name) {
    return !rules.attachment(Misfits.class, Misfits::new).names.contains(name);
  }

  private record Misfits(Set<String> names) {
    Misfits(Program rules) {
      this(
          rules.relations().stream()
              .map(Relation::name)
              .filter(name -> !hasStandardColumns(rules, name))
              .collect(Collectors.toSet()));
    }
  }

  private static boolean hasStandardColumns(Program rules, String name) {
    List<String> standard = COLUMNS.getOrDefault(name, List.of(""));
    if (!(rules.relation(name) instanceof Relation relation)) {
      return true;
    }
    List<String> own = columnNames(rules, name);
    return relation.arity() >= standard.size()
        && standard.stream()
            .allMatch(each -> !own.contains(each) || own.indexOf(each) == standard.indexOf(each));
  }

  /** Whether a standard table's column holds names, whatever the rules call it. */
  static boolean isIdentifier(Program rules, String table, int column) {
    List<String> standard = COLUMNS.getOrDefault(table, List.of());
    return column < standard.size()
        && Identifiers.isIdentifier(table, standard.get(column))
        && underlie(rules)
        && fits(rules, table);
  }

  /** Its place in {@code bom}; negative if there is none. */
  static int quantityColumn(Program rules) {
    boolean isStandard = underlie(rules) && fits(rules, BOM);
    return (isStandard ? requireNonNull(COLUMNS.get(BOM)) : columnNames(rules, BOM))
        .indexOf("quantity");
  }

  static List<String> columnNames(Program rules, String name) {
    return FactRows.declaration(rules, name) instanceof Declaration declared
        ? declared.columns().stream().map(Column::name).toList()
        : List.of();
  }
}
