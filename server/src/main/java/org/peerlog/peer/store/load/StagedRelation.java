package org.peerlog.peer.store.load;

import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.store.entry.RowCheck;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.rocks.facts.SortKeys;

/** All that a load's sections say of one relation. */
final class StagedRelation {
  final RowCheck shape;
  final RowSorter unwanted;
  RowSorter wanted;

  /** How many rows its sections have had. */
  long rows;

  /** By some columns, the values that mark a stored row as replaced. No columns mark every row. */
  private final Map<List<Integer>, Set<List<Value>>> replaced = new HashMap<>();

  /** The last one that was worked out, until the rows change. */
  @Nullable RelationDifference difference;

  StagedRelation(RowCheck shape, SortSpace space) {
    this(shape, new RowSorter(space), new RowSorter(space));
  }

  private StagedRelation(RowCheck shape, RowSorter wanted, RowSorter unwanted) {
    this.shape = shape;
    this.wanted = wanted;
    this.unwanted = unwanted;
  }

  StagedRelation copy() {
    var copy = new StagedRelation(shape, wanted.copy(), unwanted.copy());
    copy.rows = rows;
    copy.difference = difference;
    replaced.forEach((columns, values) -> copy.replaced.put(columns, new HashSet<>(values)));
    return copy;
  }

  int width() {
    return shape.declaration().columns().size();
  }

  void replace(SortedMap<Integer, Value> where) {
    replaced
        .computeIfAbsent(List.copyOf(where.keySet()), _ -> new HashSet<>())
        .add(List.copyOf(where.values()));
  }

  boolean replacesAny() {
    return !replaced.isEmpty();
  }

  /** The sort keys of the first values that a replaced row can have, in order; null for any. */
  @Nullable SortedSet<byte[]> replacedLeads() {
    SortedSet<byte[]> leads = new TreeSet<>(Arrays::compareUnsigned);
    for (Map.Entry<List<Integer>, Set<List<Value>>> each : replaced.entrySet()) {
      if (each.getKey().indexOf(0) != 0) {
        return null;
      }
      for (List<Value> values : each.getValue()) {
        leads.add(SortKeys.leading(SortKeys.of(new Value[] {values.getFirst()}, 0), 1));
      }
    }
    return leads;
  }

  boolean replaces(byte[] storedKey) {
    if (replaced.isEmpty() || replaced.containsKey(List.of())) {
      return replacesAny();
    }
    Value[] row = SortKeys.row(storedKey, width());
    for (Map.Entry<List<Integer>, Set<List<Value>>> each : replaced.entrySet()) {
      if (each.getValue().contains(each.getKey().stream().map(column -> row[column]).toList())) {
        return true;
      }
    }
    return false;
  }
}
