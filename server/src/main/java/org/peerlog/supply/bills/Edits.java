package org.peerlog.supply.bills;

import java.util.LinkedHashMap;
import java.util.Map;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.load.RowCursor;
import org.peerlog.peer.store.load.RowSorter;
import org.peerlog.peer.store.load.Section;
import org.peerlog.peer.store.load.Section.Mode;
import org.peerlog.peer.store.load.Staging;

/**
 * Rows to remove and add, in any order. They wait in the load's file. A row that is both removed
 * and added stays.
 */
public final class Edits {
  private final Staging staging;
  private final Map<String, RowSorter> removed = new LinkedHashMap<>();
  private final Map<String, RowSorter> added = new LinkedHashMap<>();
  private long count;

  public Edits(Staging staging) {
    this.staging = staging;
  }

  /** How many rows it has been given. */
  public long count() {
    return count;
  }

  public void remove(String relation, Value... row) {
    count++;
    removed.computeIfAbsent(relation, _ -> staging.newSorter()).add(row, null);
  }

  public void add(String relation, Value... row) {
    count++;
    added.computeIfAbsent(relation, _ -> staging.newSorter()).add(row, null);
  }

  /** Makes the rows so far part of the load. */
  public void stage() {
    stage(removed, Mode.REMOVE);
    stage(added, Mode.ADD);
  }

  private void stage(Map<String, RowSorter> sorters, Mode mode) {
    sorters.forEach(
        (relation, sorter) -> {
          staging.begin(new Section(relation, mode));
          for (RowCursor rows = sorter.sorted(); rows.next(); ) {
            staging.add(rows.row(), 0);
          }
        });
    sorters.clear();
  }
}
