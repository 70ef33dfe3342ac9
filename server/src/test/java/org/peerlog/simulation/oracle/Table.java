package org.peerlog.simulation.oracle;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.peerlog.datalog.value.Value;

/** A growing set of rows. */
final class Table {
  final Set<List<Value>> rows = new LinkedHashSet<>();
  private final Map<Integer, Map<Value, List<List<Value>>>> byColumn = new HashMap<>();

  boolean addAll(List<List<Value>> more) {
    boolean grew = rows.addAll(more);
    if (grew) {
      byColumn.clear();
    }
    return grew;
  }

  List<List<Value>> where(int column, Value value) {
    return byColumn.computeIfAbsent(column, this::index).getOrDefault(value, List.of());
  }

  private Map<Value, List<List<Value>>> index(int column) {
    Map<Value, List<List<Value>>> index = new HashMap<>();
    rows.forEach(row -> index.computeIfAbsent(row.get(column), _ -> new ArrayList<>()).add(row));
    return index;
  }
}
