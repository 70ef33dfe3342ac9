package org.peerlog.supply.form;

import java.util.ArrayList;
import java.util.List;
import org.peerlog.datalog.engine.collection.Chains;
import org.peerlog.datalog.engine.collection.RowSet;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.value.Row;

/** Distinct rows in numbered groups. */
final class RowGroups {
  private final RowSet rows;
  private final Chains byGroup;

  RowGroups(MemoryAccount memory) {
    rows = new RowSet(memory);
    byGroup = new Chains(memory);
  }

  void add(int group, Row row) {
    if (RowSet.isNew(rows.add(group, row))) {
      byGroup.add(group);
    }
  }

  boolean contains(int group, Row row) {
    return rows.find(group, row) >= 0;
  }

  List<Row> of(int group) {
    List<Row> found = new ArrayList<>();
    for (int at = byGroup.newest(group); at != Chains.END; at = byGroup.older(at)) {
      found.add(rows.row(at));
    }
    return found;
  }
}
