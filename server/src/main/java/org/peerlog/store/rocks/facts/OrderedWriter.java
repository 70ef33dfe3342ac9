package org.peerlog.store.rocks.facts;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.store.rocks.database.AtomicWrite;
import org.peerlog.value.ByteWriter;

/**
 * Fills an empty database with events that come in order, a batch at a time.
 *
 * <p>Invariant: only the first batch that has events of a bucket packs any into it. So no bucket is
 * large, however its events are divided.
 */
public final class OrderedWriter {
  private static final byte[] NO_VALUE = {};

  private final ByteWriter packed = new ByteWriter(256);
  private byte @Nullable [] lastBucket;

  /** A bit for each slot of that bucket that has a spill mark. */
  private int spilled;

  /**
   * @param events distinct, in order, and after all the earlier ones
   */
  public void write(AtomicWrite batch, List<byte[]> events) {
    for (int from = 0; from < events.size(); ) {
      byte[] key = Arrays.copyOf(events.get(from), Events.bucketLength(events.get(from)));
      boolean isNew = !Arrays.equals(key, lastBucket);
      lastBucket = key;
      spilled = isNew ? 0 : spilled;
      packed.clear();
      while (from < events.size() && Events.sameBucket(key, events.get(from))) {
        from += writeSlot(batch, key, events.subList(from, events.size()), isNew);
      }
      if (isNew) {
        batch.put(key, packed.toArray());
      } else if (packed.size() > 0) {
        batch.merge(key, packed);
      }
    }
  }

  /** Returns how many events the first slot has. */
  private int writeSlot(AtomicWrite batch, byte[] key, List<byte[]> events, boolean mayPack) {
    int slot = events.getFirst()[key.length];
    int count = 0;
    long bytes = 0;
    for (byte[] event : events) {
      if (!Events.sameBucket(key, event) || event[key.length] != slot) {
        break;
      }
      count++;
      bytes += FactWriter.packedBytes(event, key);
    }
    if (mayPack && bytes <= FactWriter.SLOT_BYTES) {
      Bucket.putRuns(packed, events.subList(0, count), key.length);
      return count;
    }
    events.subList(0, count).forEach(event -> batch.put(event, NO_VALUE));
    if ((spilled >> slot & 1) == 0) {
      spilled |= 1 << slot;
      Bucket.putSpillMark(packed, slot);
    }
    return count;
  }
}
