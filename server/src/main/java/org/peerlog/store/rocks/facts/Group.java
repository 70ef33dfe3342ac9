package org.peerlog.store.rocks.facts;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.store.Page;
import org.peerlog.store.Snapshot;
import org.peerlog.value.ByteReader;
import org.peerlog.value.ByteWriter;
import org.peerlog.value.Value;

/**
 * The facts of one leading value, as the cache keeps them: a floor, a number of rows, and spans. A
 * span is the version that added some facts, the one that removed them, a count, and their rests.
 *
 * <p>Invariant: a group is exact for every version from its floor on, until a write invalidates it.
 * So a query that began before the last write is served from the cache too.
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
    out.putVarint(0).putVarint(run.count());
    out.putVarint(Events.version(run.stamp())).putVarint(NEVER_REMOVED).putVarint(run.count());
    out.putRaw(value, run.offset(), run.length());
    return true;
  }

  /**
   * @param history one slot's events in order: all that versions from the floor on depend on
   * @return false, having written nothing, if that is more than a page
   */
  static boolean put(ByteWriter out, long floor, List<byte[]> history, int bucketLength) {
    // What is left alternates, for each fact, between an addition and a removal.
    List<byte[]> events = Events.needed(history, floor);
    int rows = 0;
    for (byte[] event : events) {
      rows += Events.added(Events.stamp(event)) ? 1 : 0;
    }
    if (rows > Snapshot.PAGE_ROWS) {
      return false;
    }
    out.putVarint(floor).putVarint(rows);
    for (int i = 0; i < events.size(); ) {
      byte[] added = events.get(i++);
      boolean removed = i < events.size() && Events.sameFact(added, events.get(i));
      out.putVarint(Events.version(Events.stamp(added)));
      out.putVarint(removed ? Events.version(Events.stamp(events.get(i++))) : NEVER_REMOVED);
      out.putVarint(1).putRaw(added, bucketLength + 1, Events.factLength(added) - bucketLength - 1);
    }
    return true;
  }

  /** The facts that match a key; null if the version is below the floor. */
  public static @Nullable Page read(
      byte[] array, int offset, StoredIndex index, Value[] key, long version) {
    var in = new ByteReader(array, offset, array.length);
    if (in.getVarint() > version) {
      return null;
    }
    int left = in.getInt();
    var matches = new Matches(index, key, left);
    while (left > 0) {
      long added = in.getVarint();
      long removed = in.getVarint();
      int count = in.getInt();
      if (added <= version && (removed == NEVER_REMOVED || version < removed)) {
        matches.offer(in, count);
      } else {
        for (int i = 0; i < count; i++) {
          index.skipRest(in);
        }
      }
      left -= count;
    }
    return matches.page();
  }
}
