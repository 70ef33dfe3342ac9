package org.peerlog.peer.store.rocks.facts;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;

/**
 * The events of up to 16 neighbouring leading values, packed into one RocksDB value so that a
 * lookup is one point read. This is a cursor over that value, which is a sequence of:
 *
 * <ul>
 *   <li><b>runs</b>: a slot, a stamp, a count, a length, and the rests of that many distinct facts;
 *   <li><b>spill marks</b>, each saying that a slot grew too large, and has further events under
 *       keys of their own, right after the bucket's.
 * </ul>
 *
 * <p>Invariant: the order of runs means nothing. So the concatenation of two buckets is a bucket,
 * and RocksDB's own append operator can merge them.
 */
final class Bucket {
  private static final int SPILL_MARK = 0x80;

  private final byte[] value;
  private final ByteReader in;
  private int spilled;
  private int slot;
  private long stamp;
  private int count;
  private int length;

  Bucket(byte[] value) {
    this.value = value;
    this.in = new ByteReader(value);
  }

  /**
   * A bit for each slot with events, in just one of these.
   *
   * @param plain is one run of additions, as most are, and needs no replay
   */
  record Survey(int plain, int mixed, int spilled) {}

  static Survey survey(byte[] value) {
    int seen = 0;
    int mixed = 0;
    var bucket = new Bucket(value);
    while (bucket.nextRun()) {
      int bit = 1 << bucket.slot;
      mixed |= Events.added(bucket.stamp) ? seen & bit : bit;
      seen |= bit;
    }
    return new Survey(seen & ~mixed & ~bucket.spilled, mixed & ~bucket.spilled, bucket.spilled);
  }

  /** A bucket without its runs of later versions. */
  static byte[] through(byte[] value, long version) {
    var kept = new ByteWriter(value.length);
    var bucket = new Bucket(value);
    while (bucket.nextRun()) {
      if (Events.version(bucket.stamp) <= version) {
        kept.putByte(bucket.slot).putVarint(bucket.stamp).putVarint(bucket.count);
        kept.putVarint(bucket.length).putRaw(value, bucket.offset(), bucket.length);
      }
    }
    for (int spilled = bucket.spilled; spilled != 0; spilled &= spilled - 1) {
      putSpillMark(kept, Integer.numberOfTrailingZeros(spilled));
    }
    return kept.toArray();
  }

  static void putSpillMark(ByteWriter out, int slot) {
    out.putByte(SPILL_MARK | slot);
  }

  /** Packs events of one slot, which are distinct and in order. */
  static void putRuns(ByteWriter out, List<byte[]> events, int bucketLength) {
    int rest = bucketLength + 1;
    for (int from = 0, to = 0; from < events.size(); from = to) {
      byte[] first = events.get(from);
      long stamp = Events.stamp(first);
      int length = 0;
      for (; to < events.size() && Events.stamp(events.get(to)) == stamp; to++) {
        length += Events.factLength(events.get(to)) - rest;
      }
      out.putByte(first[bucketLength]).putVarint(stamp).putVarint(to - from).putVarint(length);
      for (int i = from; i < to; i++) {
        out.putRaw(events.get(i), rest, Events.factLength(events.get(i)) - rest);
      }
    }
  }

  boolean nextRun() {
    in.skip(length);
    length = 0;
    while (in.remaining() > 0) {
      slot = in.getByte();
      if (slot < SPILL_MARK) {
        stamp = in.getVarint();
        count = in.getInt();
        length = in.getInt();
        return true;
      }
      spilled |= 1 << (slot - SPILL_MARK);
    }
    return false;
  }

  /** A bit for each slot whose spill mark has been passed. */
  int spilled() {
    return spilled;
  }

  int slot() {
    return slot;
  }

  long stamp() {
    return stamp;
  }

  int count() {
    return count;
  }

  /** Where the run's rests start in the value. */
  int offset() {
    return in.position();
  }

  int length() {
    return length;
  }

  /**
   * Reads to the end, and gives the events of some slots, in order.
   *
   * @param key the bucket's own
   * @param slots a bit for each that is wanted
   */
  List<byte[]> events(byte[] key, StoredIndex index, int slots) {
    List<byte[]> events = new ArrayList<>();
    while (nextRun()) {
      if ((slots >> slot & 1) == 0) {
        continue;
      }
      var rests = new ByteReader(value, offset(), offset() + length);
      for (int i = 0; i < count; i++) {
        int from = rests.position();
        index.skipRest(rests);
        int restBytes = rests.position() - from;
        byte[] event = Arrays.copyOf(key, key.length + 1 + restBytes + Events.STAMP_BYTES);
        event[key.length] = (byte) slot;
        System.arraycopy(value, from, event, key.length + 1, restBytes);
        Events.setStamp(event, stamp);
        events.add(event);
      }
    }
    events.sort(Events.ORDER);
    return events;
  }
}
