package org.peerlog.peer.store.rocks.facts;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/**
 * A cursor's events, less most of those that a fact with a long history has outside some versions.
 * Of a fact's events up to the first of those versions, only the last says anything about them.
 */
final class HistorySkipper {
  /** Up to this many bytes of one fact's events, stepping costs less than seeking. */
  private static final int SHORT_HISTORY_BYTES = 64 << 10;

  private static final int STEP_BYTES = 64;

  private final EventCursor cursor;
  private final long floor;
  private final long through;
  private byte @Nullable [] last;
  private long bytesOfFact;

  HistorySkipper(EventCursor cursor, long floor, long through) {
    this.cursor = cursor;
    this.floor = floor;
    this.through = through;
  }

  /** Null after the last. */
  byte @Nullable [] next() throws RocksDBException {
    byte[] event = cursor.next();
    if (event == null) {
      return null;
    }
    bytesOfFact = last != null && Events.sameFact(last, event) ? bytesOfFact : 0;
    bytesOfFact += STEP_BYTES + event.length;
    last = event;
    if (bytesOfFact <= SHORT_HISTORY_BYTES) {
      return event;
    }
    long version = Events.version(Events.stamp(event));
    if (version > through) {
      byte[] beyond = Arrays.copyOf(event, event.length + 1);
      Arrays.fill(beyond, Events.factLength(event), beyond.length, (byte) 0xFF);
      cursor.seek(beyond);
    }
    return version <= floor ? lastUpToFloor(event) : event;
  }

  /** A binary search, which leaves the cursor just after what it finds. */
  private byte[] lastUpToFloor(byte[] event) throws RocksDBException {
    byte[] best = event;
    long top = Events.stamp(floor, /* added= */ true);
    for (long high = top; Events.stamp(best) < high; ) {
      long middle = high - (high - Events.stamp(best) - 1) / 2;
      cursor.seek(withStamp(event, middle));
      if (cursor.next() instanceof byte[] found
          && Events.sameFact(found, event)
          && Long.compareUnsigned(Events.stamp(found), top) <= 0) {
        best = found;
      } else {
        high = middle - 1;
      }
    }
    cursor.seek(withStamp(event, top + 1));
    return best;
  }

  private static byte[] withStamp(byte[] event, long stamp) {
    byte[] key = event.clone();
    Events.setStamp(key, stamp);
    return key;
  }
}
