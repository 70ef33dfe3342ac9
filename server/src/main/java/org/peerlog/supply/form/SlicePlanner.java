package org.peerlog.supply.form;

import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;

/**
 * Chooses the ranges of products in which a {@link SlicedPortfolio} is asked.
 *
 * <p>Invariant: each range begins where the last finished one ended, and the first and the last are
 * open. So they cover every product, even one whose name has not been seen.
 */
final class SlicePlanner {
  private static final int SPLIT = 8;
  private static final int MOST_GROWTH = 4;
  private static final int NAME_BYTES = 80;

  private final MemoryAccount memory;

  /** The names that have been seen, from the start of the range on. */
  private final NavigableSet<Value> names = new TreeSet<>();

  private ProductRange range = ProductRange.ALL;
  private boolean hasBeenCut;

  SlicePlanner(MemoryAccount memory) {
    this.memory = memory;
  }

  synchronized ProductRange range() {
    return range;
  }

  /**
   * Whether the range can't be made smaller, as far as the names seen until now show. It may then
   * use all the memory there is.
   */
  synchronized boolean isIndivisible() {
    return hasBeenCut && namesInRange().size() <= 1;
  }

  /** A slice that has been given up may still call this. */
  void saw(Row name) {
    if (add(name.reader().getValue())) {
      memory.reserve((long) NAME_BYTES + name.length());
    }
  }

  private synchronized boolean add(Value name) {
    return !(range.from() instanceof Value from && name.compareTo(from) < 0) && names.add(name);
  }

  /** Makes the range smaller, or else indivisible. */
  synchronized void shrink() {
    take(range.from(), Math.ceilDiv(namesInRange().size(), SPLIT));
  }

  /**
   * Goes on to the next range, and aims at half of a slice's room.
   *
   * @param fullness the share of that room which this range took
   */
  synchronized void advance(double fullness) {
    double count = namesInRange().size() * Math.min(MOST_GROWTH, 0.5 / fullness);
    namesInRange().clear();
    take(range.before(), (long) count);
  }

  private void take(@Nullable Value from, long count) {
    range =
        new ProductRange(from, names.stream().skip(Math.max(1, count)).findFirst().orElse(null));
    hasBeenCut = true;
  }

  private NavigableSet<Value> namesInRange() {
    return range.before() instanceof Value end ? names.headSet(end, false) : names;
  }
}
