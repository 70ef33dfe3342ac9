package org.peerlog.http.load;

import static org.peerlog.http.load.StandardTables.BOM;

import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.peerlog.client.Check;
import org.peerlog.store.load.RowCursor;
import org.peerlog.value.Numeric;
import org.peerlog.value.Value;

/**
 * Refuses a new quantity beside a stored line that stays, since both would count. A section that
 * replaces the bill may give both.
 */
final class QuantityCheck implements GateCheck {
  @Override
  public Check name() {
    return Check.QUANTITIES;
  }

  @Override
  public List<String> tables() {
    return List.of();
  }

  @Override
  public void check(Proposal write, LoadNotes notes) {
    int quantity = StandardTables.quantityColumn(write.after.rules());
    if (quantity < 1 || !write.staged.changes(BOM)) {
      return;
    }
    var stored = new KeyGroups(write.before.all(BOM), quantity);
    var removed = new KeyGroups(write.staged.removed(BOM), quantity);
    var given = new KeyGroups(write.staged.given(BOM), quantity);
    Map<List<Value>, Value> staying = Map.of();
    byte[] key = null;
    for (RowCursor added = write.staged.added(BOM); added.next(); ) {
      Value[] row = added.row();
      if (row[quantity] instanceof Numeric number && number.compareTo(Value.of(0)) < 0) {
        notes.warning(
            added,
            "the quantity %s is negative, so the part and all inside it get no total"
                .formatted(number));
      }
      if (!Arrays.equals(key, added.sortKey(quantity))) {
        key = added.sortKey(quantity);
        staying = new HashMap<>();
        for (List<Value> old : leftUnsaid(write, key, stored, removed, given)) {
          staying.put(old.subList(quantity + 1, row.length), old.get(quantity));
        }
      }
      if (staying.get(Arrays.asList(row).subList(quantity + 1, row.length)) instanceof Value old) {
        notes.problem(
            added,
            ("quantity is %s, but %s in %s is stored with %s, and the two would be added up; use"
                    + " `peerlog sync` to replace the bill")
                .formatted(row[quantity], row[1], row[0], write.quote(old)));
      }
    }
  }

  /** The stored lines with that key which the write neither removes nor gives as a whole bill's. */
  private static Set<List<Value>> leftUnsaid(
      Proposal write, byte[] key, KeyGroups stored, KeyGroups removed, KeyGroups given) {
    Set<List<Value>> lines = new LinkedHashSet<>();
    stored.take(key).forEach(line -> lines.add(List.of(line.row())));
    removed.take(key).forEach(line -> lines.remove(List.of(line.row())));
    if (!lines.isEmpty()) {
      given.take(key).stream()
          .filter(line -> write.request.replaces(line.origin()))
          .forEach(line -> lines.remove(List.of(line.row())));
    }
    return lines;
  }
}
