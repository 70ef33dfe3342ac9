package org.peerlog.peer.store.rocks.facts;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import org.peerlog.datalog.store.entry.FactRows;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.peer.store.rocks.database.AtomicWrite;
import org.peerlog.peer.store.rocks.database.Database;
import org.peerlog.peer.store.rocks.database.MetadataKeys;

/**
 * Gathers the events of one atomic write, and appends them to their buckets.
 *
 * <p>Appending is blind, so nobody knows how large a bucket has grown. Instead a random sample of
 * appends, in proportion to their size, reads the bucket and rewrites it, spilling the slots that
 * are too large. A bucket that grows is soon found, at the cost of a read for every few hundred
 * facts.
 */
public final class FactWriter {
  /** A slot with more bytes than this spills. */
  static final int SLOT_BYTES = 2048;

  /** On average, a bucket is rewritten once for this many bytes appended to it. */
  private static final int SAMPLE_BYTES = 4096;

  /** A small write counts as this much, so that a busy key never has a long chain to merge. */
  private static final int SMALL_WRITE_BYTES = 512;

  /** A load gives most buckets a row or two, once. Those are sampled less, since few ever grow. */
  private static final int FEW_BYTES = 128;

  private static final int FEW_BYTES_DISCOUNT = 8;

  private static final byte[] NO_VALUE = {};

  private final Database database;
  private final long oldestVersion;
  private final SplittableRandom random;
  private final Map<StoredIndex, List<byte[]>> events = new LinkedHashMap<>();
  private final ByteWriter packed = new ByteWriter(256);

  public FactWriter(Database database, long oldestVersion, long seed) {
    this.database = database;
    this.oldestVersion = oldestVersion;
    this.random = new SplittableRandom(seed);
  }

  public void add(StoredIndex index, FactRows rows, long version) {
    index.addEvents(rows, version, events.computeIfAbsent(index, _ -> new ArrayList<>()));
  }

  public void writeTo(AtomicWrite batch) {
    writeTo(batch, _ -> true);
  }

  /**
   * @param mayRewrite is asked once about each bucket
   */
  void writeTo(AtomicWrite batch, Predicate<byte[]> mayRewrite) {
    for (var each : events.entrySet()) {
      byte[][] sorted = EventSorter.sorted(each.getValue());
      int leastBytes = SMALL_WRITE_BYTES / Math.max(1, sorted.length);
      List<byte[]> distinct = new ArrayList<>();
      for (int i = 0, fetched = 0; i < sorted.length; ) {
        fetched = i < fetched ? fetched : SortKeys.prefetch(sorted, i);
        byte[] key = Arrays.copyOf(sorted[i], Events.bucketLength(sorted[i]));
        int bytes = 0;
        distinct.clear();
        for (; i < sorted.length && MetadataKeys.startsWith(sorted[i], key); i++) {
          byte[] event = sorted[i];
          if (distinct.isEmpty() || !Arrays.equals(event, distinct.getLast())) {
            distinct.add(event);
            bytes += packedBytes(event, key);
          }
        }
        if (mayRewrite.test(key) && isSampled(bytes, leastBytes)) {
          byte[] stored = database.get(key);
          rewrite(batch, each.getKey(), key, stored == null ? NO_VALUE : stored, distinct);
        } else {
          batch.merge(key, pack(batch, key, distinct, 0));
        }
      }
    }
  }

  private boolean isSampled(int bytes, int leastBytes) {
    int weight = bytes < FEW_BYTES ? Math.ceilDiv(bytes, FEW_BYTES_DISCOUNT) : bytes;
    return random.nextInt(SAMPLE_BYTES) < Math.max(weight, leastBytes);
  }

  /** All that have been added, in no order. */
  public Map<StoredIndex, List<byte[]>> events() {
    return events;
  }

  /**
   * Replaces a bucket by one without needless events, and with none left in its spilled slots.
   *
   * @param more events to add to it
   * @return whether it had spilled slots
   */
  public boolean rewrite(
      AtomicWrite batch, StoredIndex index, byte[] key, byte[] stored, List<byte[]> more) {
    var bucket = new Bucket(stored);
    List<byte[]> all = bucket.events(key, index, Events.ALL_SLOTS);
    all.addAll(more);
    all.sort(Events.ORDER);
    // A spilled slot's history is not all here, so none of its events can be judged needless.
    List<byte[]> whole = new ArrayList<>(all.size());
    for (byte[] event : all) {
      if ((bucket.spilled() >> event[key.length] & 1) == 1) {
        batch.put(event, NO_VALUE);
      } else {
        whole.add(event);
      }
    }
    byte[] value =
        pack(batch, key, Events.needed(whole, oldestVersion), bucket.spilled()).toArray();
    if (value.length == 0) {
      batch.delete(key);
    } else if (!Arrays.equals(value, stored)) {
      batch.put(key, value);
    }
    return bucket.spilled() != 0;
  }

  /** Packs a bucket's events, but for those of large slots, which go to the batch one by one. */
  private ByteWriter pack(AtomicWrite batch, byte[] key, List<byte[]> events, int spilledBefore) {
    packed.clear();
    int spilled = spilledBefore;
    for (int from = 0, to = 0; from < events.size(); from = to) {
      int slot = events.get(from)[key.length];
      int bytes = 0;
      for (; to < events.size() && events.get(to)[key.length] == slot; to++) {
        bytes += packedBytes(events.get(to), key);
      }
      if (bytes <= SLOT_BYTES) {
        Bucket.putRuns(packed, events.subList(from, to), key.length);
      } else {
        spilled |= 1 << slot;
        for (byte[] event : events.subList(from, to)) {
          batch.put(event, NO_VALUE);
        }
      }
    }
    for (; spilled != 0; spilled &= spilled - 1) {
      Bucket.putSpillMark(packed, Integer.numberOfTrailingZeros(spilled));
    }
    return packed;
  }

  /** About what an event adds to its bucket: its rest, and a share of a run's header. */
  static int packedBytes(byte[] event, byte[] key) {
    return Events.factLength(event) - key.length + 2;
  }
}
