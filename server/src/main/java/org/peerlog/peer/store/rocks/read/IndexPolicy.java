package org.peerlog.peer.store.rocks.read;

import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;

/**
 * Counts each index's <i>misses</i>, the lookups that had to read the database, and says from them
 * which indexes are worth a {@link HashIndex}. Indexes that are read together come due together,
 * and so share a file. Any thread may count, and one at a time may do the rest.
 */
final class IndexPolicy {
  /** The counts are looked at after so many misses of an index. */
  private static final int MISSES_PER_LOOK = 32;

  /** An index is due after a miss for this many of its bytes: about one key in a hundred. */
  private static final int BYTES_PER_MISS = 4096;

  /** If a file still serves, or the last was in vain, misses must first cost as much as a build. */
  private static final int BYTES_PER_MISS_AGAIN = 256;

  /** Indexes whose counts are within this factor are taken to be read together. */
  private static final int NEARLY = 8;

  /** A file that still serves is not worth building again for fewer, however small it is. */
  private static final int FEWEST_MISSES_AGAIN = 1024;

  private final Map<Integer, AtomicLong> misses = new ConcurrentHashMap<>();
  private final Set<Integer> triedInVain = new HashSet<>();

  /** Returns whether it is time to {@link #choose}: eight times for each doubling of the count. */
  boolean missed(int index) {
    long count = misses.computeIfAbsent(index, _ -> new AtomicLong()).incrementAndGet();
    return count % Math.max(MISSES_PER_LOOK, Long.highestOneBit(count) / 8) == 0;
  }

  /**
   * The indexes for the next file; none if it is too early. It has all or none of the live indexes
   * of each present file.
   *
   * @param live the indexes of the newest rules
   * @param isWornOut whether writes have made a file useless, or soon will
   */
  Set<Integer> choose(
      Set<Integer> live,
      List<HashIndexLayout> files,
      Predicate<HashIndexLayout> isWornOut,
      IntToLongFunction storedBytes) {
    misses.keySet().retainAll(live);
    Set<Integer> unserved = new HashSet<>(misses.keySet());
    Set<Integer> chosen = new HashSet<>();
    for (HashIndexLayout file : files) {
      if (!isWornOut.test(file)) {
        file.indexes().forEach(unserved::remove);
        long needed = Math.max(FEWEST_MISSES_AGAIN, file.storedBytes() / BYTES_PER_MISS_AGAIN);
        if (sum(file.indexes(), this::count) >= needed) {
          chosen.addAll(file.indexes());
        }
      }
    }
    IntToLongFunction needed =
        index ->
            storedBytes.applyAsLong(index)
                / (triedInVain.contains(index) ? BYTES_PER_MISS_AGAIN : BYTES_PER_MISS);
    long most = unserved.stream().mapToLong(this::count).max().orElse(0);
    unserved.removeIf(index -> NEARLY * count(index) < Math.min(most, needed.applyAsLong(index)));
    if (sum(unserved, this::count) >= Math.max(MISSES_PER_LOOK, sum(unserved, needed))) {
      chosen.addAll(unserved);
    }
    return widen(chosen, live, files, storedBytes);
  }

  /** Adds to the chosen indexes those of the files that theirs will replace. */
  static Set<Integer> widen(
      Set<Integer> chosen,
      Set<Integer> live,
      List<HashIndexLayout> files,
      IntToLongFunction storedBytes) {
    // A much smaller file came due sooner only because it is small. Its indexes join these.
    long bytes = sum(chosen, storedBytes);
    for (HashIndexLayout file : files) {
      if (2 * file.storedBytes() < bytes || !Collections.disjoint(file.indexes(), chosen)) {
        chosen.addAll(file.indexes());
      }
    }
    chosen.retainAll(live);
    return chosen;
  }

  private long count(int index) {
    return misses.get(index) instanceof AtomicLong count ? count.get() : 0;
  }

  static long sum(Collection<Integer> indexes, IntToLongFunction measure) {
    return indexes.stream().mapToLong(measure::applyAsLong).sum();
  }

  /** A build has ended. It was in vain if it failed, or if writes overtook it. */
  void tried(Set<Integer> indexes, boolean wasInVain) {
    misses.keySet().removeAll(indexes);
    triedInVain.removeAll(indexes);
    if (wasInVain) {
      triedInVain.addAll(indexes);
    }
  }
}
