package org.peerlog.store.rocks.cached;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntToLongFunction;

/**
 * Counts each index's reads from the database, and says from that which are worth packing. Indexes
 * that are read together come due together, and so share a pack.
 */
final class IndexPolicy {
  private static final int FIRST_LOOK_MISSES = 32;

  /** An index is due after a miss for this many of its bytes: about one key in a hundred. */
  private static final int BYTES_PER_MISS = 4096;

  /** To be packed again, its misses must have cost about as much as packing will. */
  private static final int BYTES_PER_MISS_AGAIN = 256;

  /** One that is within this factor of being due goes along with those that are. */
  private static final int NEARLY = 8;

  private final Map<Integer, AtomicLong> misses = new ConcurrentHashMap<>();

  /** How large each index was when packing it was last tried. */
  private final Map<Integer, Long> triedBytes = new ConcurrentHashMap<>();

  /** Returns whether it is time to {@link #choose}. */
  boolean missed(int index) {
    long count = misses.computeIfAbsent(index, _ -> new AtomicLong()).incrementAndGet();
    return count >= FIRST_LOOK_MISSES && Long.bitCount(count) == 1;
  }

  /**
   * The indexes for the next pack, with their sizes; none if it is too early. It has all or none of
   * the indexes of each present pack.
   */
  Map<Integer, Long> choose(List<HashIndex.Plan> packed, IntToLongFunction storedBytes) {
    Map<Integer, Long> chosen = new HashMap<>();
    boolean due = false;
    for (Set<Integer> candidate : candidates(packed)) {
      Map<Integer, Long> sizes = new HashMap<>();
      long count = 0;
      long needed = 0;
      for (int index : candidate) {
        long bytes = storedBytes.applyAsLong(index);
        sizes.put(index, bytes);
        count += misses.get(index) instanceof AtomicLong some ? some.get() : 0;
        needed += missesNeeded(index, bytes);
      }
      due |= count >= Math.max(FIRST_LOOK_MISSES, needed);
      if (NEARLY * count >= needed) {
        chosen.putAll(sizes);
      }
    }
    if (!due) {
      return Map.of();
    }
    // Small packs came due sooner only because they are small. They join this one.
    long total = chosen.values().stream().mapToLong(Long::longValue).sum();
    for (HashIndex.Plan plan : packed) {
      if (2 * plan.storedBytes() < total) {
        plan.indexes().forEach(index -> chosen.put(index, storedBytes.applyAsLong(index)));
      }
    }
    return chosen;
  }

  /** Each index that has missed and is in no pack, and each pack that writes have worn out. */
  private List<Set<Integer>> candidates(List<HashIndex.Plan> packed) {
    List<Set<Integer>> candidates = new ArrayList<>();
    Set<Integer> unpacked = new HashSet<>(misses.keySet());
    for (HashIndex.Plan plan : packed) {
      unpacked.removeAll(plan.indexes());
      if (plan.written().isFull()) {
        candidates.add(plan.indexes());
      }
    }
    unpacked.forEach(index -> candidates.add(Set.of(index)));
    return candidates;
  }

  private long missesNeeded(int index, long bytes) {
    long tried = Math.min(bytes, triedBytes.getOrDefault(index, 0L));
    return tried / BYTES_PER_MISS_AGAIN + (bytes - tried) / BYTES_PER_MISS;
  }

  /** Packing these has ended, well or badly. */
  void tried(Map<Integer, Long> chosen) {
    triedBytes.putAll(chosen);
    misses.keySet().removeAll(chosen.keySet());
  }

  void keepOnly(Set<Integer> indexes) {
    misses.keySet().retainAll(indexes);
    triedBytes.keySet().retainAll(indexes);
  }
}
