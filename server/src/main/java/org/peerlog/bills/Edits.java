package org.peerlog.bills;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.peerlog.store.load.Section;
import org.peerlog.store.load.Section.Mode;
import org.peerlog.store.load.Staging;
import org.peerlog.value.Numeric;
import org.peerlog.value.Value;

/** The rows that an import removes and adds, by relation. */
public final class Edits {
  private final Map<String, List<Value[]>> removed = new LinkedHashMap<>();
  private final Map<String, List<Value[]>> added = new LinkedHashMap<>();

  void remove(String relation, Value... row) {
    put(removed, relation, row);
  }

  void add(String relation, Value... row) {
    put(added, relation, row);
  }

  public void putIn(Staging staging) {
    removed.forEach((relation, rows) -> stage(staging, new Section(relation, Mode.REMOVE), rows));
    added.forEach((relation, rows) -> stage(staging, new Section(relation, Mode.ADD), rows));
  }

  private static void stage(Staging staging, Section section, List<Value[]> rows) {
    staging.begin(section);
    for (int i = 0; i < rows.size(); i++) {
      staging.add(rows.get(i), i + 1);
    }
  }

  static Value[] row(Line line, Value... more) {
    Value quantity = Numeric.exactly(line.quantity());
    if (quantity == null) {
      throw new ImportRefusedException("%s is too many.".formatted(line));
    }
    var row =
        new ArrayList<Value>(
            List.of(
                Value.of(line.assembly()),
                Value.of(line.part()),
                Value.of(line.supplier()),
                quantity));
    Collections.addAll(row, more);
    return row.toArray(Value.NONE);
  }

  private static void put(Map<String, List<Value[]>> rows, String relation, Value[] row) {
    rows.computeIfAbsent(relation, _ -> new ArrayList<>()).add(StoredFacts.paid(row));
  }
}
