package org.peerlog.form;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import org.peerlog.engine.collection.Chains;
import org.peerlog.engine.collection.RowSet;
import org.peerlog.memory.MemoryAccount;
import org.peerlog.value.Int;
import org.peerlog.value.Row;

/**
 * Rows in numbered groups, such as the lines of each part's bill. A group is whole only if its
 * count has come, and it has exactly that many rows.
 */
final class CountedRows {
  /** Two lists of ints, each of which may have room to spare and be in the middle of growing. */
  private static final int GROUP_BYTES = 20;

  private static final int NOT_COUNTED = -1;
  private static final int CONFLICTING = -2;

  private final MemoryAccount memory;
  private final RowSet rows;
  private final Chains byGroup;
  private final IntArrayList sizes = new IntArrayList();
  private final IntArrayList counts = new IntArrayList();

  CountedRows(MemoryAccount memory) {
    this.memory = memory;
    rows = new RowSet(memory);
    byGroup = new Chains(memory);
  }

  void add(int group, Row row) {
    makeRoomFor(group);
    if (RowSet.isNew(rows.add(group, row))) {
      byGroup.add(group);
      sizes.set(group, sizes.getInt(group) + 1);
    }
  }

  /**
   * @param count a row that begins with the number of rows that the group should have
   */
  void setCount(int group, Row count) {
    makeRoomFor(group);
    if (count.reader().getValue() instanceof Int number) {
      int claimed = Math.clamp(number.value(), CONFLICTING, Integer.MAX_VALUE);
      int known = counts.getInt(group);
      boolean agrees = claimed >= 0 && (known == NOT_COUNTED || known == claimed);
      counts.set(group, agrees ? claimed : CONFLICTING);
    }
  }

  int size(int group) {
    return group < sizes.size() ? sizes.getInt(group) : 0;
  }

  boolean isWhole(int group) {
    return group >= 0 && group < counts.size() && counts.getInt(group) == sizes.getInt(group);
  }

  boolean contains(int group, Row row) {
    return rows.find(group, row) >= 0;
  }

  List<Row> of(int group) {
    List<Row> found = new ArrayList<>(size(group));
    for (int at = byGroup.newest(group); at != Chains.END; at = byGroup.older(at)) {
      found.add(rows.row(at));
    }
    return found;
  }

  private void makeRoomFor(int group) {
    if (group >= sizes.size()) {
      memory.reserve((long) GROUP_BYTES * (group + 1 - sizes.size()));
    }
    while (sizes.size() <= group) {
      sizes.add(0);
      counts.add(NOT_COUNTED);
    }
  }
}
