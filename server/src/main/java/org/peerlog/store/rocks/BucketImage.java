package org.peerlog.store.rocks;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.store.Page;
import org.peerlog.store.Snapshot;
import org.peerlog.value.ByteReader;
import org.peerlog.value.ByteWriter;
import org.peerlog.value.Value;

/**
 * A bucket as the cache keeps it: the newest facts only, ready to read. It is a bit for each slot
 * that has events, an offset for each of those, and then their <b>groups</b>. A group is the
 * version of its slot's last event, a count, and that many rests.
 *
 * <p>Invariant: a group is exact for every version from its own on, until a write invalidates it.
 * It is never used for an older version.
 */
final class BucketImage {
  /** As an offset: the slot has no events. */
  static final int EMPTY = 0;

  /** As an offset: the slot's facts are too many to be kept with their neighbours. */
  static final int LARGE = 1;

  static final int ALL_SLOTS = (1 << Events.SLOTS) - 1;

  static final byte[] NO_EVENTS = new byte[Character.BYTES];

  private static final VarHandle OFFSETS =
      MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.nativeOrder());

  private BucketImage() {}

  /**
   * @param value null if there is no such bucket
   * @param slots a bit for each slot that is wanted; the others are left empty
   */
  static byte[] of(byte[] key, byte @Nullable [] value, StoredIndex index, int slots) {
    if (value == null) {
      return NO_EVENTS;
    }
    // Most slots are one run of additions, which is a group as it stands. The others are replayed.
    int seen = 0;
    int replayed = 0;
    var bucket = new Bucket(value);
    while (bucket.nextRun()) {
      int bit = 1 << bucket.slot();
      replayed |= Events.added(bucket.stamp()) ? seen & bit : bit;
      seen |= bit;
    }
    int large = bucket.spilled() & slots;
    int copied = seen & slots & ~replayed & ~large;
    replayed &= slots & ~large;

    int present = large | copied | replayed;
    int directoryBytes = (1 + Integer.bitCount(present)) * Character.BYTES;
    var out = new ByteWriter(directoryBytes + value.length + 16);
    out.putRaw(new byte[directoryBytes], 0, directoryBytes);
    OFFSETS.set(out.array(), 0, (char) present);
    for (; large != 0; large &= large - 1) {
      setOffset(out, Integer.numberOfTrailingZeros(large), LARGE);
    }
    bucket = new Bucket(value);
    while (bucket.nextRun()) {
      if ((copied >> bucket.slot() & 1) == 1 && startGroup(out, bucket.slot(), bucket.count())) {
        out.putVarint(Events.version(bucket.stamp())).putVarint(bucket.count());
        out.putRaw(value, bucket.offset(), bucket.length());
      }
    }
    if (replayed != 0) {
      replay(new Bucket(value).events(key, index, replayed), key.length, out);
    }
    return out.toArray();
  }

  private static void replay(List<byte[]> events, int bucketLength, ByteWriter out) {
    List<byte[]> facts = new ArrayList<>();
    long since = 0;
    for (int i = 0; i < events.size(); i++) {
      byte[] event = events.get(i);
      byte[] next = i + 1 < events.size() ? events.get(i + 1) : null;
      long stamp = Events.stamp(event);
      since = Math.max(since, Events.version(stamp));
      if (Events.added(stamp) && (next == null || !Events.sameFact(event, next))) {
        facts.add(event);
      }
      if (next == null || next[bucketLength] != event[bucketLength]) {
        if (startGroup(out, event[bucketLength], facts.size())) {
          putGroup(out, since, facts, bucketLength);
        }
        facts.clear();
        since = 0;
      }
    }
  }

  private static boolean startGroup(ByteWriter out, int slot, int count) {
    boolean fits = count <= Snapshot.PAGE_ROWS && out.size() <= Character.MAX_VALUE;
    setOffset(out, slot, fits ? out.size() : LARGE);
    return fits;
  }

  private static void setOffset(ByteWriter out, int slot, int offset) {
    OFFSETS.set(out.array(), place((char) OFFSETS.get(out.array(), 0), slot), (char) offset);
  }

  private static int place(int present, int slot) {
    return (1 + Integer.bitCount(present & ((1 << slot) - 1))) * Character.BYTES;
  }

  /**
   * @param facts an event of each
   */
  static void putGroup(ByteWriter out, long since, List<byte[]> facts, int bucketLength) {
    out.putVarint(since).putVarint(facts.size());
    for (byte[] fact : facts) {
      out.putRaw(fact, bucketLength + 1, Events.factLength(fact) - bucketLength - 1);
    }
  }

  /** {@link #EMPTY}, {@link #LARGE}, or how far into the image the slot's group is. */
  static int groupOffset(byte[] array, int image, int slot) {
    int present = (char) OFFSETS.get(array, image);
    return (present >> slot & 1) == 0
        ? EMPTY
        : (char) OFFSETS.get(array, image + place(present, slot));
  }

  /** The facts of a group that match a key; null if the group is newer than the version. */
  static @Nullable Page read(
      byte[] array, int group, StoredIndex index, Value[] key, long version) {
    var in = new ByteReader(array, group, array.length);
    if (in.getVarint() > version) {
      return null;
    }
    int count = in.getInt();
    if (key.length > 1) {
      return matching(array, in.position(), count, index, key);
    }
    var cells = new Value[count * index.arity()];
    for (int row = 0; row < count; row++) {
      index.readRow(key[0], in, cells, row);
    }
    return new Page(cells, count, null);
  }

  private static Page matching(byte[] array, int from, int count, StoredIndex index, Value[] key) {
    var wanted = new ByteWriter(32);
    for (int i = 1; i < key.length; i++) {
      wanted.putValue(key[i]);
    }
    var in = new ByteReader(array, from, array.length);
    int first = from;
    int rows = 0;
    for (int row = 0; row < count; row++) {
      int start = in.position();
      index.skipRest(in);
      int end = Math.min(in.position(), start + wanted.size());
      if (Arrays.equals(array, start, end, wanted.array(), 0, wanted.size())) {
        first = rows++ == 0 ? start : first;
      } else if (rows > 0) {
        break; // Rests are in order, so the matches are contiguous.
      }
    }
    var cells = new Value[rows * index.arity()];
    var matches = new ByteReader(array, first, array.length);
    for (int row = 0; row < rows; row++) {
      index.readRow(key[0], matches, cells, row);
    }
    return new Page(cells, rows, null);
  }
}
