package org.peerlog.store.rocks.facts;

import java.util.Arrays;
import java.util.List;
import org.peerlog.store.Page;
import org.peerlog.store.Snapshot;
import org.peerlog.value.ByteReader;
import org.peerlog.value.ByteWriter;
import org.peerlog.value.Value;

/**
 * The facts of one leading value, as the cache keeps them: a number of rows, and spans. A span is
 * the version that added some facts, the one that removed them, a count, and their rests.
 *
 * <p>Invariant: a group is exact for every retained version, until a write invalidates it. So a
 * query that began before the last write is served from the cache too.
 */
public final class Group {
  private static final long NEVER_REMOVED = 0;

  private Group() {}

  /**
   * Writes the group of a slot that is one run of additions.
   *
   * @return false, having written nothing, if that is more than a page
   */
  static boolean putRun(ByteWriter out, Bucket run, byte[] value) {
    if (run.count() > Snapshot.PAGE_ROWS) {
      return false;
    }
    out.putVarint(run.count());
    out.putVarint(Events.version(run.stamp())).putVarint(NEVER_REMOVED).putVarint(run.count());
    out.putRaw(value, run.offset(), run.length());
    return true;
  }

  /**
   * @param history one slot's events in order
   * @return false, having written nothing, if that is more than a page
   */
  static boolean put(ByteWriter out, List<byte[]> history, int bucketLength) {
    // What is left alternates, for each fact, between an addition and a removal.
    List<byte[]> events = Events.needed(history, 0);
    int rows = 0;
    for (byte[] event : events) {
      rows += Events.added(Events.stamp(event)) ? 1 : 0;
    }
    if (rows > Snapshot.PAGE_ROWS) {
      return false;
    }
    out.putVarint(rows);
    for (int i = 0; i < events.size(); ) {
      byte[] added = events.get(i++);
      boolean removed = i < events.size() && Events.sameFact(added, events.get(i));
      out.putVarint(Events.version(Events.stamp(added)));
      out.putVarint(removed ? Events.version(Events.stamp(events.get(i++))) : NEVER_REMOVED);
      out.putVarint(1).putRaw(added, bucketLength + 1, Events.factLength(added) - bucketLength - 1);
    }
    return true;
  }

  /** The facts that match a key. */
  public static Page read(byte[] array, int offset, StoredIndex index, Value[] key, long version) {
    var in = new ByteReader(array, offset, array.length);
    int left = in.getInt();
    byte[] wanted = key.length > 1 ? encodeRest(key) : null;
    var cells = new Value[left * index.arity()];
    int rows = 0;
    while (left > 0) {
      long added = in.getVarint();
      long removed = in.getVarint();
      boolean holds = added <= version && (removed == NEVER_REMOVED || version < removed);
      for (int count = in.getInt(); count > 0; count--, left--) {
        if (holds && (wanted == null || isAt(array, in.position(), wanted))) {
          index.readRow(key[0], in, cells, rows++);
        } else {
          index.skipRest(in);
        }
      }
    }
    int length = rows * index.arity();
    return new Page(length == cells.length ? cells : Arrays.copyOf(cells, length), rows, null);
  }

  private static byte[] encodeRest(Value[] key) {
    var out = new ByteWriter(32);
    for (int i = 1; i < key.length; i++) {
      out.putValue(key[i]);
    }
    return out.toArray();
  }

  private static boolean isAt(byte[] array, int offset, byte[] wanted) {
    int end = Math.min(array.length, offset + wanted.length);
    return Arrays.equals(array, offset, end, wanted, 0, wanted.length);
  }
}
