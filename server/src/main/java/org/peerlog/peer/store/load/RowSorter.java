package org.peerlog.peer.store.load;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.rocks.facts.SortKeys;

/** An external sort of rows of one width. It keeps repeats. */
public final class RowSorter {
  private final SortSpace space;
  private final List<Run> runs = new ArrayList<>();
  private List<byte[]> unsorted = new ArrayList<>();
  private int width;
  private long count;
  private long readerBytes;

  RowSorter(SortSpace space) {
    this.space = space;
  }

  public void add(Value[] row, @Nullable Origin origin) {
    if (count++ > 0 && row.length != width) {
      throw new IllegalArgumentException(
          "a row of %d among rows of %d".formatted(row.length, width));
    }
    width = row.length;
    if (unsorted.isEmpty()) {
      space.beganToFill(this);
    }
    byte[] key = SortKeys.of(row, Origin.tag(origin));
    unsorted.add(key);
    space.took(key);
  }

  /** The rows so far. It may be called again, for another pass. */
  public RowCursor sorted() {
    return new RowCursor(keys(), width);
  }

  /** The rows so far, in a sorter that goes its own way. */
  RowSorter copy() {
    var _ = keys(); // So that no copy need merge its runs again.
    space.memory().release(readerBytes);
    readerBytes = 0;
    var copy = new RowSorter(space);
    copy.runs.addAll(runs);
    copy.width = width;
    copy.count = count;
    return copy;
  }

  long count() {
    return count;
  }

  SortedKeys keys() {
    space.spill();
    int most = space.limits().mergedRuns();
    // Twice, since a check may read it beside the comparison's other cursors.
    long needed = 2L * Run.BLOCK_BYTES * Math.min(Math.max(0, runs.size() - 1), most);
    space.memory().resize(readerBytes, needed);
    readerBytes = needed;
    while (runs.size() > most) {
      List<Run> oldest = runs.subList(0, Math.min(most, runs.size() - most + 1));
      Run merged = merge(oldest);
      oldest.clear();
      runs.add(merged);
    }
    return read(runs);
  }

  Run asOneRun() {
    var _ = keys();
    Run all = runs.size() == 1 ? runs.getFirst() : merge(runs);
    space.memory().release(readerBytes);
    readerBytes = 0;
    return all;
  }

  private Run merge(List<Run> some) {
    Run merged = space.newRun();
    for (SortedKeys keys = read(some); keys.peek() instanceof byte[] key; keys.advance()) {
      merged.add(key);
    }
    merged.finish();
    return merged;
  }

  private SortedKeys read(List<Run> some) {
    return MergedKeys.of(some.stream().map(run -> run.read(space::pause)).toList());
  }

  void spill() {
    Run run = space.newRun();
    byte[][] sorted = SortKeys.sorted(unsorted);
    for (int i = 0, fetched = 0; i < sorted.length; i++) {
      fetched = i < fetched ? fetched : SortKeys.prefetch(sorted, i);
      run.add(sorted[i]);
    }
    run.finish();
    runs.add(run);
    unsorted = new ArrayList<>();
  }
}
