package org.peerlog.http.load;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.peerlog.feed.SectionOptions;
import org.peerlog.language.ast.Declaration;
import org.peerlog.language.ast.Declaration.Column;
import org.peerlog.language.ast.Index;
import org.peerlog.language.ast.Relation;
import org.peerlog.store.Page;
import org.peerlog.store.Snapshot;
import org.peerlog.store.load.Comparison;
import org.peerlog.store.load.RowCursor;
import org.peerlog.value.Value;

/** The standard relations as they are stored before a load, for the checks that know them. */
final class StandardTables {
  static final String PART = "part";
  static final String PRODUCT = "product";
  static final String BOM = "bom";
  static final String CERTIFICATE = "certificate";
  static final String SITE_CERTIFICATE = "site_certificate";
  static final String REVOKED = "revoked";
  static final String OUTSIDE = "outside";

  /** No check holds more rows of one key than this. */
  static final int MOST_ROWS_OF_A_KEY = 1_000;

  private static final Map<String, String> LEADING_COLUMNS =
      Map.of(
          PART, "id: text",
          BOM, "assembly: text, part: text, supplier: text, quantity: decimal",
          CERTIFICATE, "part: text, standard: text, expires: date, issued: date = 0001-01-01",
          REVOKED, "part: text, standard: text, day: date",
          OUTSIDE, "supplier: text");

  private static final Value AS9100 = Value.of("AS9100");
  private static final List<Value> OTHER_NAMES =
      List.of(Value.of("EN 9100"), Value.of("JIS Q 9100"));

  private final Snapshot stored;

  StandardTables(Snapshot stored) {
    this.stored = stored;
  }

  /** Whether the peer declares them as the standard rules do, so that they mean the same. */
  boolean areStandard() {
    return LEADING_COLUMNS.entrySet().stream()
        .allMatch(table -> columns(table.getKey()).toString().startsWith("[" + table.getValue()));
  }

  /** Under other rules, single rows are judged only if the client has asked, as the commands do. */
  boolean areRowsChecked(LoadRequest request) {
    return areStandard()
        || request.sections().stream()
            .anyMatch(section -> section.options().containsKey(SectionOptions.REPEATED));
  }

  boolean hasSiteCertificates() {
    return columns(SITE_CERTIFICATE)
        .toString()
        .startsWith(
            "[holder: text, standard: text, number: text, issuer: text, issued: date, expires:"
                + " date");
  }

  /**
   * One name for all the standards that the rules take for the same, as {@code same_standard} does.
   */
  Value family(Value standard) {
    return OTHER_NAMES.contains(standard) && stored.program().relation("same_standard") != null
        ? AS9100
        : standard;
  }

  /** None if the relation is not stored. */
  List<Column> columns(String name) {
    return stored.program().relation(name) instanceof Relation relation
            && relation.declaration() instanceof Declaration declaration
        ? declaration.columns()
        : List.of();
  }

  /** Whether a row starts with these values. */
  boolean has(String relation, Value... key) {
    return !rows(relation, key, 1).isEmpty();
  }

  /** The first rows that start with these values. */
  List<Value[]> rows(String relation, Value... key) {
    return rows(relation, key, MOST_ROWS_OF_A_KEY);
  }

  /** Gives the first value of every row. */
  void forEachKey(String relation, Consumer<Value> action) {
    int width = columns(relation).size();
    Index index = indexes(relation).getFirst();
    for (Page page = stored.read(index, Value.NONE); ; page = page.rest().get()) {
      for (int i = 0; i < page.rows(); i++) {
        action.accept(page.cells()[i * width]);
      }
      if (page.rest() == null) {
        return;
      }
    }
  }

  /** Whether a stored line for that part passes the test. True also if that is costly to tell. */
  boolean mayHaveLineFor(Value part, Predicate<Value[]> test) {
    return indexes(BOM).stream()
        .filter(index -> index.columns().getFirst() == 1)
        .findFirst()
        .map(byPart -> rows(byPart, new Value[] {part}, MOST_ROWS_OF_A_KEY))
        .map(lines -> lines.size() == MOST_ROWS_OF_A_KEY || lines.stream().anyMatch(test))
        .orElse(true);
  }

  /** The products that a load would leave. Earlier standard rules have no such relation. */
  RowCursor productsAfter(Comparison staged) {
    return columns(PRODUCT).size() == 1 ? staged.after(PRODUCT) : staged.newSorter().sorted();
  }

  private List<Index> indexes(String name) {
    return requireNonNull(requireNonNull(stored.program().relation(name)).declaration()).indexes();
  }

  private List<Value[]> rows(String name, Value[] key, int most) {
    return columns(name).isEmpty() ? new ArrayList<>() : rows(indexes(name).getFirst(), key, most);
  }

  private List<Value[]> rows(Index index, Value[] key, int most) {
    List<Value[]> rows = new ArrayList<>();
    int width = columns(index.relation()).size();
    Page page = stored.read(index, key);
    while (true) {
      for (int i = 0; i < page.rows() && rows.size() < most; i++) {
        rows.add(Arrays.copyOfRange(page.cells(), i * width, (i + 1) * width));
      }
      if (rows.size() == most || page.rest() == null) {
        return rows;
      }
      page = page.rest().get();
    }
  }
}
