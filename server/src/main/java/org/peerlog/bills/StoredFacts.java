package org.peerlog.bills;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.peerlog.language.ast.Declaration;
import org.peerlog.language.ast.Index;
import org.peerlog.language.ast.Relation;
import org.peerlog.memory.Fuel;
import org.peerlog.store.Page;
import org.peerlog.store.Snapshot;
import org.peerlog.value.Numeric;
import org.peerlog.value.Value;

/** A peer's facts at one version, looked up by one column. What has been read is kept. */
final class StoredFacts {
  /** A row's values and its place in a list, beside its text. */
  private static final int ROW_BYTES = 250;

  private final Snapshot snapshot;
  private final String links;
  private final boolean hasQuantities;
  private final Map<Column, Map<String, List<Value[]>>> kept = new HashMap<>();

  private record Column(String relation, int position) {}

  StoredFacts(Snapshot snapshot, String links, boolean hasQuantities) {
    this.snapshot = snapshot;
    this.links = links;
    this.hasQuantities = hasQuantities;
  }

  List<Line> billOf(String assembly) {
    return rows(links, 0, assembly).stream().map(this::line).toList();
  }

  /** The lines that have a part of this number, from any supplier. */
  List<Line> usesOf(String part) {
    return rows(links, 1, part).stream().map(this::line).toList();
  }

  boolean lists(String relation, String key) {
    return !rows(relation, 0, key).isEmpty();
  }

  /** Whether a relation of one column is stored and has a row. */
  boolean listsAny(String relation) {
    List<Index> indexes = indexesOf(relation);
    if (indexes.isEmpty() || indexes.getFirst().columns().size() != 1) {
      return false;
    }
    Page page = snapshot.read(indexes.getFirst(), Value.NONE);
    while (page.rows() == 0 && page.rest() != null) {
      page = page.rest().get();
    }
    return page.rows() > 0;
  }

  /** The rows with this value in a column. A relation that is not stored has none. */
  List<Value[]> rows(String relation, int column, String key) {
    List<Index> indexes = indexesOf(relation);
    if (indexes.isEmpty()) {
      return List.of();
    }
    Index index =
        indexes.stream()
            .filter(each -> each.columns().indexOf(column) == 0)
            .findFirst()
            .orElse(null);
    var place = new Column(relation, column);
    if (index == null) {
      return kept.computeIfAbsent(place, _ -> grouped(indexes.getFirst(), column))
          .getOrDefault(key, List.of());
    }
    return kept.computeIfAbsent(place, _ -> new HashMap<>())
        .computeIfAbsent(
            key,
            _ -> {
              Fuel.spend(20, 80);
              List<Value[]> rows = new ArrayList<>();
              read(index, new Value[] {Value.of(key)}, row -> rows.add(paid(row)));
              return rows;
            });
  }

  /** The line that a row starts with. Without quantities, each counts as 1. */
  Line line(Value[] row) {
    return new Line(
        row[0].toString(),
        row[1].toString(),
        row[2].toString(),
        hasQuantities && row[3] instanceof Numeric number ? number.toBigDecimal() : BigDecimal.ONE);
  }

  /** Goes through a whole relation's first column, and keeps nothing. */
  void forEachKey(String relation, Consumer<String> action) {
    indexesOf(relation).stream()
        .limit(1)
        .forEach(index -> read(index, Value.NONE, row -> action.accept(row[0].toString())));
  }

  /** Charges the request for keeping a row. */
  static Value[] paid(Value[] row) {
    long bytes = ROW_BYTES;
    for (Value value : row) {
      bytes += value.mostEncodedBytes();
    }
    Fuel.spend(5, bytes);
    return row;
  }

  private List<Index> indexesOf(String name) {
    return snapshot.program().relation(name) instanceof Relation relation
            && relation.declaration() instanceof Declaration declaration
        ? declaration.indexes()
        : List.of();
  }

  private Map<String, List<Value[]>> grouped(Index index, int column) {
    Map<String, List<Value[]>> rows = new HashMap<>();
    read(
        index,
        Value.NONE,
        row -> rows.computeIfAbsent(row[column].toString(), _ -> new ArrayList<>()).add(paid(row)));
    return rows;
  }

  private void read(Index index, Value[] key, Consumer<Value[]> action) {
    int width = index.columns().size();
    for (Page page = snapshot.read(index, key); ; page = page.rest().get()) {
      for (int i = 0; i < page.rows(); i++) {
        var row = new Value[width];
        System.arraycopy(page.cells(), i * width, row, 0, width);
        Fuel.spend(5, 0);
        action.accept(row);
      }
      if (page.rest() == null) {
        return;
      }
    }
  }
}
