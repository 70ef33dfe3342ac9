package org.peerlog.store.rocks.cached;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.store.rocks.facts.Events;

/**
 * The leading values of one index that were written lately. One thread adds, while any may read.
 *
 * <p>Invariant: every slot that a version above the floor wrote is listed, from before that version
 * is shown.
 */
final class RecentWrites {
  private static final int MOST_SLOTS = 256;

  /** Some version after {@code after}, up to {@code through}, wrote this slot. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Written(byte[] slot, long after, long through) {}

  /** Oldest first. */
  private record Window(long floor, List<Written> writes) {}

  private volatile Window window;

  RecentWrites(long floor) {
    window = new Window(floor, List.of());
  }

  /**
   * @param events one of each slot that was written
   */
  void add(List<byte[]> events, long after, long through) {
    if (events.size() > MOST_SLOTS) {
      window = new Window(through, List.of());
      return;
    }
    List<Written> old = window.writes();
    int dropped = Math.max(0, old.size() + events.size() - MOST_SLOTS);
    List<Written> writes = new ArrayList<>(old.subList(dropped, old.size()));
    for (byte[] event : events) {
      writes.add(new Written(Arrays.copyOf(event, Events.bucketLength(event) + 1), after, through));
    }
    window = new Window(dropped == 0 ? window.floor() : old.get(dropped - 1).through(), writes);
  }

  /** The slots in which two versions may differ, perhaps repeated; null if that is not known. */
  @Nullable List<byte[]> between(long one, long other) {
    if (one == other) {
      return List.of();
    }
    Window known = window;
    long earlier = Math.min(one, other);
    if (earlier < known.floor()) {
      return null;
    }
    List<byte[]> slots = new ArrayList<>();
    for (Written written : known.writes().reversed()) {
      if (written.through() <= earlier) {
        break;
      }
      if (written.after() < Math.max(one, other)) {
        slots.add(written.slot());
      }
    }
    return slots;
  }
}
