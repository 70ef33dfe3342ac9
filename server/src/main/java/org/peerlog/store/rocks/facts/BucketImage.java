package org.peerlog.store.rocks.facts;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.value.ByteWriter;

/**
 * A bucket as the cache keeps it, ready to read: a bit for each slot that has events, an offset for
 * each of those, and then a {@link Group} for each.
 */
public final class BucketImage {
  /** As an offset: the slot has no events. */
  public static final int EMPTY = 0;

  /** As an offset: the slot's facts are too many to be kept with their neighbours. */
  public static final int LARGE = 1;

  public static final int ALL_SLOTS = (1 << Events.SLOTS) - 1;

  private static final byte[] NO_EVENTS = new byte[Character.BYTES];

  private static final VarHandle OFFSETS =
      MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.nativeOrder());

  private BucketImage() {}

  /**
   * @param value null if there is no such bucket
   * @param slots a bit for each slot that is wanted; the others are left empty
   * @param floor the oldest version that it must serve
   */
  public static byte[] of(
      byte[] key, byte @Nullable [] value, StoredIndex index, int slots, long floor) {
    if (value == null) {
      return NO_EVENTS;
    }
    Bucket.Survey survey = Bucket.survey(value);
    int large = survey.spilled() & slots;
    int copied = survey.plain() & slots;
    int replayed = survey.mixed() & slots;

    int present = large | copied | replayed;
    int directoryBytes = (1 + Integer.bitCount(present)) * Character.BYTES;
    var out = new ByteWriter(directoryBytes + value.length + 16);
    out.putRaw(new byte[directoryBytes], 0, directoryBytes);
    OFFSETS.set(out.array(), 0, (char) present);
    for (; large != 0; large &= large - 1) {
      setOffset(out, Integer.numberOfTrailingZeros(large), LARGE);
    }
    var bucket = new Bucket(value);
    while (bucket.nextRun()) {
      if ((copied >> bucket.slot() & 1) == 1) {
        int offset = out.size();
        boolean fits = offset <= Character.MAX_VALUE && Group.putRun(out, bucket, value);
        setOffset(out, bucket.slot(), fits ? offset : LARGE);
      }
    }
    if (replayed != 0) {
      replay(new Bucket(value).events(key, index, replayed), key.length, floor, out);
    }
    return out.toArray();
  }

  private static void replay(List<byte[]> events, int bucketLength, long floor, ByteWriter out) {
    for (int from = 0, to = 0; from < events.size(); from = to) {
      int slot = events.get(from)[bucketLength];
      while (to < events.size() && events.get(to)[bucketLength] == slot) {
        to++;
      }
      int offset = out.size();
      boolean fits =
          offset <= Character.MAX_VALUE
              && Group.put(out, floor, events.subList(from, to), bucketLength);
      setOffset(out, slot, fits ? offset : LARGE);
    }
  }

  private static void setOffset(ByteWriter out, int slot, int offset) {
    OFFSETS.set(out.array(), place((char) OFFSETS.get(out.array(), 0), slot), (char) offset);
  }

  private static int place(int present, int slot) {
    return (1 + Integer.bitCount(present & ((1 << slot) - 1))) * Character.BYTES;
  }

  /** {@link #EMPTY}, {@link #LARGE}, or how far into the image the slot's group is. */
  public static int groupOffset(byte[] array, int image, int slot) {
    int present = (char) OFFSETS.get(array, image);
    return (present >> slot & 1) == 0
        ? EMPTY
        : (char) OFFSETS.get(array, image + place(present, slot));
  }
}
