package org.peerlog.peer.store.rocks.facts;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.peer.store.rocks.database.MetadataKeys;
import org.peerlog.peer.store.rocks.database.TableFiles;
import org.rocksdb.RocksDBException;

/**
 * Fills table files with events that come in order, a batch at a time.
 *
 * <p>Invariant: only the first batch that has events of a bucket packs any into it. So no bucket is
 * large, however its events are divided.
 */
public final class OrderedWriter {
  private static final byte[] NO_VALUE = {};

  private final TableFiles files;
  private final ByteWriter packed = new ByteWriter(256);
  private final List<byte[]> spilled = new ArrayList<>();
  private byte @Nullable [] lastBucket;

  public OrderedWriter(TableFiles files) {
    this.files = files;
  }

  /**
   * @param events distinct, in order, and after all the earlier ones
   * @param endsBucket false if the last bucket may go on in the next batch
   */
  public void write(List<byte[]> events, boolean endsBucket) throws RocksDBException {
    for (int from = 0, to = 0; from < events.size(); from = to) {
      byte[] key = Arrays.copyOf(events.get(from), Events.bucketLength(events.get(from)));
      while (to < events.size() && MetadataKeys.startsWith(events.get(to), key)) {
        to++;
      }
      if (Arrays.equals(key, lastBucket)) {
        spilled.addAll(events.subList(from, to));
      } else {
        files.put(key, pack(key, events.subList(from, to), endsBucket || to < events.size()));
        lastBucket = key;
      }
      for (byte[] event : spilled) {
        files.put(event, NO_VALUE);
      }
      spilled.clear();
    }
  }

  /** A bucket's record precedes its events, so it must mark every slot that is yet to come. */
  private byte[] pack(byte[] key, List<byte[]> events, boolean isWhole) {
    packed.clear();
    int firstOpenSlot = isWhole ? Events.SLOTS : events.getLast()[key.length];
    int from = 0;
    while (from < events.size() && events.get(from)[key.length] < firstOpenSlot) {
      from += packSlot(key, events.subList(from, events.size()));
    }
    spilled.addAll(events.subList(from, events.size()));
    for (int slot = firstOpenSlot; slot < Events.SLOTS; slot++) {
      Bucket.putSpillMark(packed, slot);
    }
    return packed.toArray();
  }

  /** Returns how many events the first slot has. */
  private int packSlot(byte[] key, List<byte[]> events) {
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
    if (bytes <= FactWriter.SLOT_BYTES) {
      Bucket.putRuns(packed, events.subList(0, count), key.length);
    } else {
      spilled.addAll(events.subList(0, count));
      Bucket.putSpillMark(packed, slot);
    }
    return count;
  }
}
