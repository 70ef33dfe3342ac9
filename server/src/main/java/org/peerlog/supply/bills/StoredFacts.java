package org.peerlog.supply.bills;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Spliterators;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.peerlog.datalog.language.ast.Declaration;
import org.peerlog.datalog.language.ast.Index;
import org.peerlog.datalog.language.ast.Relation;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.datalog.store.Page;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.value.Numeric;
import org.peerlog.datalog.value.SizeLimits;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.load.PrefixSearch;
import org.peerlog.supply.feed.NearPrefixes;

/**
 * A peer's facts at one version. Rows are read a page at a time and are not kept, and each one
 * spends fuel.
 */
public final class StoredFacts {
  /** A row's values and its place in a list, beside its text. */
  private static final int ROW_BYTES = 300;

  private final Snapshot snapshot;
  private final String links;
  private final boolean hasQuantities;

  /** In place of an index that the rules lack. A relation is looked up by one other column. */
  private final Map<String, Map<String, List<Value[]>>> grouped = new HashMap<>();

  public StoredFacts(Snapshot snapshot, Tables tables) {
    this.snapshot = snapshot;
    this.links = tables.links();
    this.hasQuantities = tables.areStandardIn(snapshot.program());
  }

  Stream<Line> billOf(String assembly) {
    return rows(links, Value.of(assembly)).map(this::line);
  }

  boolean hasBill(String assembly) {
    return lists(links, assembly);
  }

  public boolean has(Line line) {
    return rows(links, row(line)).findAny().isPresent();
  }

  /** The lines that have a part of this number, from any supplier. */
  public Stream<Line> usesOf(String part) {
    return rowsWith(links, 1, part).map(this::line);
  }

  public boolean lists(String relation, String key) {
    return rows(relation, Value.of(key)).findAny().isPresent();
  }

  public boolean isEmpty(String relation) {
    List<Index> indexes = indexesOf(relation);
    return indexes.isEmpty()
        || snapshot.isEmpty(indexes.getFirst())
        || (!snapshot.hasFacts(indexes.getFirst()) && rows(relation).findAny().isEmpty());
  }

  /**
   * Gives at least the names in a column that pass a test of prefixes, or have a group before them.
   */
  void search(String relation, int column, NearPrefixes near, Consumer<String> action) {
    Runnable pause = () -> Fuel.spend(20, 0);
    for (Index index : indexesOf(relation)) {
      if (index.columns().getFirst() == column) {
        PrefixSearch.forEach(
            snapshot, index, near::mayBegin, pause, give(action, /* hasGroup= */ false));
        if (snapshot.mayHaveSlashInLead(index, pause)) {
          PrefixSearch.forEach(
              snapshot, index, _ -> true, pause, give(action, /* hasGroup= */ true));
        }
        return;
      }
    }
    grouped(relation, column).keySet().forEach(action);
  }

  private static Consumer<Value> give(Consumer<String> action, boolean hasGroup) {
    return value -> {
      String name = value.toString();
      if ((name.indexOf(Revisions.END_OF_GROUP) >= 0) == hasGroup) {
        action.accept(name);
      }
    };
  }

  /** The rows that start with these values. A relation that is not stored has none. */
  Stream<Value[]> rows(String relation, Value... start) {
    List<Index> indexes = indexesOf(relation);
    return indexes.isEmpty() ? Stream.empty() : read(indexes.getFirst(), start);
  }

  /** The rows with this value in a column. */
  Stream<Value[]> rowsWith(String relation, int column, String key) {
    for (Index index : indexesOf(relation)) {
      if (index.columns().getFirst() == column) {
        return read(index, Value.of(key));
      }
    }
    return grouped(relation, column).getOrDefault(key, List.of()).stream()
        .peek(_ -> Fuel.spend(1, 0));
  }

  /** The line that a row starts with. Without quantities, each counts as 1. */
  public Line line(Value[] row) {
    return new Line(
        row[0].toString(),
        row[1].toString(),
        row[2].toString(),
        hasQuantities && row[3] instanceof Numeric number ? number.toBigDecimal() : BigDecimal.ONE);
  }

  Value[] row(Line line) {
    Value quantity = Numeric.exactly(line.quantity());
    if (quantity == null) {
      throw new ImportRefusedException("%s is too many.".formatted(line));
    }
    Value[] row = {
      Value.of(line.assembly()), Value.of(line.part()), Value.of(line.supplier()), quantity
    };
    return hasQuantities ? row : Arrays.copyOf(row, 3);
  }

  private List<Index> indexesOf(String name) {
    return snapshot.program().relation(name) instanceof Relation relation
            && relation.declaration() instanceof Declaration declaration
            && relation.arity() > 0
        ? declaration.indexes()
        : List.of();
  }

  private Map<String, List<Value[]>> grouped(String relation, int column) {
    return grouped.computeIfAbsent(relation, _ -> group(relation, column));
  }

  private Map<String, List<Value[]>> group(String relation, int column) {
    Map<String, List<Value[]>> groups = new HashMap<>();
    rows(relation)
        .forEach(
            row -> {
              Fuel.spend(5, ROW_BYTES + 3L * SizeLimits.textBytes(row, row.length));
              groups.computeIfAbsent(row[column].toString(), _ -> new ArrayList<>()).add(row);
            });
    return groups;
  }

  private Stream<Value[]> read(Index index, Value... key) {
    Fuel.spend(20, 0);
    return StreamSupport.stream(new Rows(snapshot.read(index, key), index.columns().size()), false);
  }

  private static final class Rows extends Spliterators.AbstractSpliterator<Value[]> {
    private final int width;
    private Page page;
    private int taken;

    Rows(Page first, int width) {
      super(Long.MAX_VALUE, ORDERED);
      this.page = first;
      this.width = width;
    }

    @Override
    public boolean tryAdvance(Consumer<? super Value[]> action) {
      for (; taken == page.rows(); taken = 0) {
        if (page.rest() == null) {
          return false;
        }
        page = page.rest().get();
      }
      Fuel.spend(5, 0);
      taken++;
      action.accept(Arrays.copyOfRange(page.cells(), (taken - 1) * width, taken * width));
      return true;
    }
  }
}
