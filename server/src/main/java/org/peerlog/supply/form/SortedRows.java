package org.peerlog.supply.form;

import it.unimi.dsi.fastutil.longs.LongComparator;
import it.unimi.dsi.fastutil.longs.LongRBTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.List;
import java.util.stream.Stream;
import org.peerlog.datalog.engine.api.Missing;
import org.peerlog.datalog.engine.collection.RowBuffer;
import org.peerlog.datalog.language.ast.Ordering;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;

/**
 * The first rows of an answer, for {@code order by} and {@code limit}. Rows are put in their places
 * as they come, so the sorting is done in small steps and within the deadline.
 */
public final class SortedRows implements Summary {
  private static final int TREE_NODE_BYTES = 40;

  private final List<String> columns;
  private final Ordering ordering;
  private final MemoryAccount memory;
  private final RowBuffer buffer;

  /** Locations in the buffer. */
  private final LongSortedSet sorted;

  /** The row that is being put in its place, which is compared with many. */
  private Value[] newest = {};

  private long newestAt = -1;

  public SortedRows(List<String> columns, Ordering ordering, MemoryAccount memory) {
    this.columns = columns;
    this.ordering = ordering;
    this.memory = memory;
    this.buffer = new RowBuffer(memory);
    LongComparator order =
        (a, b) -> ordering.compare(a == newestAt ? newest : valuesAt(a), valuesAt(b));
    this.sorted = new LongRBTreeSet(order);
  }

  @Override
  public List<String> columns() {
    return columns;
  }

  @Override
  public void add(Row row) {
    if (sorted.size() < ordering.limit()) {
      memory.reserve(TREE_NODE_BYTES);
      insert(row);
    } else if (!sorted.isEmpty()
        && ordering.compare(row.values(columns.size()), valuesAt(sorted.lastLong())) < 0) {
      sorted.remove(sorted.lastLong());
      insert(row);
    }
  }

  @Override
  public Stream<Value[]> rows(List<Missing> missing) {
    return sorted.longStream().mapToObj(this::valuesAt);
  }

  @Override
  public boolean isOrdered() {
    return true;
  }

  private void insert(Row row) {
    newest = row.values(columns.size());
    newestAt = buffer.add(row);
    sorted.add(newestAt);
  }

  private Value[] valuesAt(long location) {
    return buffer.get(location).values(columns.size());
  }
}
