package org.peerlog.supply.gate;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.evaluation.LocalQueries;
import org.peerlog.datalog.engine.evaluation.LocalQueries.Answers;
import org.peerlog.datalog.language.ast.Relation;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.value.Value;

/**
 * Finds a derived relation's rows by one column. If the rules scan a table for each value, it lists
 * the relation once instead, so that a write's checks do not take the square of its size.
 */
final class DerivedColumn {
  /** A question that reads so many rows for each that it gives has no index to go by. */
  private static final int SCAN_FUEL = 256;

  /** A small write is cheaper with its few scans than with a list. */
  private static final int MOST_SCANS = 32;

  private final LocalQueries queries;
  private final Snapshot facts;
  private final Relation relation;
  private final int column;
  private int scans;
  private @Nullable Map<Value, List<Value[]>> listed;

  DerivedColumn(LocalQueries queries, Snapshot facts, Relation relation, int column) {
    this.queries = queries;
    this.facts = facts;
    this.relation = relation;
    this.column = column;
  }

  /**
   * @param asker asks the rules about that value alone
   */
  List<Value[]> rowsWith(Value value, Supplier<List<Value[]>> asker) {
    if (listed != null) {
      return listed.getOrDefault(value, List.of());
    }
    long before = queries.spentFuel();
    List<Value[]> rows = asker.get();
    if (queries.spentFuel() - before > SCAN_FUEL * (rows.size() + 1L) && ++scans == MOST_SCANS) {
      list();
    }
    return rows;
  }

  /** Does nothing if the rules can't list it. */
  private void list() {
    if (queries.ask(facts, relation, 0, null) instanceof Answers all) {
      Map<Value, List<Value[]>> byValue = new HashMap<>();
      for (Value[] row : all.rows()) {
        Fuel.spend(1, RowMemory.bytesOf(row));
        byValue.computeIfAbsent(row[column], _ -> new ArrayList<>(1)).add(row);
      }
      listed = byValue;
    }
  }
}
