package org.peerlog.peer.store.rocks.facts;

import java.util.Arrays;
import java.util.List;

/**
 * Sorts many events, a few bytes at a time: each round packs the next bytes of every event with its
 * position into a long, sorts those, and goes deeper where they tie. Comparing the events
 * themselves would miss the processor's cache at every step.
 */
final class EventSorter {
  private static final int FEW = 12;

  /** Deeper than this, events are compared, so that long ties can't overflow the stack. */
  private static final int DEEPEST = 256;

  private final byte[][] events;
  private final byte[][] before;
  private final long[] keys;

  private EventSorter(byte[][] events) {
    this.events = events;
    this.before = new byte[events.length][];
    this.keys = new long[events.length];
  }

  /** In {@link Events#ORDER}. They must be of one index. */
  static byte[][] sorted(List<byte[]> events) {
    var sorter = new EventSorter(events.toArray(byte[][]::new));
    sorter.sort(0, events.size(), sorter.sharedBytes());
    return sorter.events;
  }

  /** Names often start alike, and a round on bytes that all share would decide nothing. */
  private int sharedBytes() {
    int shared = events.length == 0 ? 0 : events[0].length;
    for (byte[] event : events) {
      int differs = Arrays.mismatch(events[0], 0, shared, event, 0, Math.min(shared, event.length));
      shared = differs < 0 ? shared : differs;
    }
    return shared;
  }

  private void sort(int from, int to, int depth) {
    if (to - from <= FEW || depth > DEEPEST) {
      Arrays.sort(events, from, to, Events.ORDER);
      return;
    }
    int positionBits = Integer.SIZE - Integer.numberOfLeadingZeros(to - from - 1);
    int width = (Long.SIZE - 1 - positionBits) / Byte.SIZE;
    for (int i = from; i < to; i++) {
      keys[i] = digits(events[i], depth, width) << positionBits | (i - from);
    }
    Arrays.sort(keys, from, to);
    System.arraycopy(events, from, before, from, to - from);
    for (int i = from; i < to; i++) {
      events[i] = before[from + (int) (keys[i] & ((1L << positionBits) - 1))];
    }
    for (int start = from, end = from; start < to; start = end) {
      long tie = keys[start] >>> positionBits;
      while (end < to && keys[end] >>> positionBits == tie) {
        end++;
      }
      if (end - start > 1) {
        sort(start, end, depth + width);
      }
    }
  }

  /** Zeros after its end, which is safe because no event is a prefix of another. */
  private static long digits(byte[] event, int from, int width) {
    if (from + Long.BYTES <= event.length) {
      return (long) Events.LONGS.get(event, from) >>> (Long.SIZE - Byte.SIZE * width);
    }
    long digits = 0;
    for (int i = from; i < from + width; i++) {
      digits = digits << Byte.SIZE | (i < event.length ? event[i] & 0xFF : 0);
    }
    return digits;
  }
}
