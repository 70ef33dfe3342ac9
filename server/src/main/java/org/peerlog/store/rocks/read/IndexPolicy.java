package org.peerlog.store.rocks.read;

import java.util.ArrayList;
import java.util.HashMap;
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

  /** One that is within this factor of being due goes along with those that are. */
  private static final int NEARLY = 8;

  private record Candidate(List<Integer> indexes, boolean stillServes) {}

  private final Map<Integer, AtomicLong> misses = new ConcurrentHashMap<>();
  private final Set<Integer> triedInVain = new HashSet<>();

  /** Returns whether it is time to {@link #choose}: eight times for each doubling of the count. */
  boolean missed(int index) {
    long count = misses.computeIfAbsent(index, _ -> new AtomicLong()).incrementAndGet();
    return count % Math.max(MISSES_PER_LOOK, Long.highestOneBit(count) / 8) == 0;
  }

  /**
   * The indexes for the next file, with their sizes; none if it is too early. It has all or none of
   * the live indexes of each present file.
   *
   * @param live the indexes of the newest rules
   * @param isWornOut whether writes have made a file useless, or soon will
   */
  Map<Integer, Long> choose(
      Set<Integer> live,
      List<HashIndexLayout> files,
      Predicate<HashIndexLayout> isWornOut,
      IntToLongFunction storedBytes) {
    misses.keySet().retainAll(live);
    List<Candidate> candidates = new ArrayList<>();
    Set<Integer> inNoFile = new HashSet<>(misses.keySet());
    for (HashIndexLayout file : files) {
      file.indexes().forEach(inNoFile::remove);
      candidates.add(new Candidate(file.indexes(), !isWornOut.test(file)));
    }
    inNoFile.forEach(index -> candidates.add(new Candidate(List.of(index), false)));

    Map<Integer, Long> chosen = new HashMap<>();
    boolean isDue = false;
    for (Candidate candidate : candidates) {
      Map<Integer, Long> sizes = new HashMap<>();
      long count = 0;
      long needed = 0;
      for (int index : candidate.indexes()) {
        long bytes = storedBytes.applyAsLong(index);
        sizes.put(index, bytes);
        count += misses.get(index) instanceof AtomicLong some ? some.get() : 0;
        boolean isPatient = candidate.stillServes() || triedInVain.contains(index);
        needed += bytes / (isPatient ? BYTES_PER_MISS_AGAIN : BYTES_PER_MISS);
      }
      isDue |= count >= Math.max(candidate.stillServes() ? 1024 : MISSES_PER_LOOK, needed);
      if (NEARLY * count >= needed) {
        chosen.putAll(sizes);
      }
    }
    if (!isDue) {
      return Map.of();
    }
    // A smaller file came due sooner only because it is small. Its indexes join these.
    long total = chosen.values().stream().mapToLong(Long::longValue).sum();
    for (HashIndexLayout file : files) {
      if (2 * file.storedBytes() < total) {
        file.indexes().forEach(index -> chosen.put(index, storedBytes.applyAsLong(index)));
      }
    }
    chosen.keySet().retainAll(live);
    return chosen;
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
