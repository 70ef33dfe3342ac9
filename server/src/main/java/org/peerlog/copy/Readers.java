package org.peerlog.copy;

import it.unimi.dsi.fastutil.longs.Long2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.peerlog.replication.ReplicationLimits;
import org.peerlog.store.Pin;

/**
 * The queries that have reached one of a peer's copies, by their ids. A query that a fault turns to
 * the other copy must read the same version there, even if its origin never heard which that was.
 * So before each write, each copy tells the other its readers. Any thread may call.
 *
 * <p>Invariant: a version that is kept was the peer's latest at some time after its query began.
 */
public final class Readers {
  private static final long NONE = -1;

  /** The oldest first, each with the number of origins that use its id. */
  private final Long2IntLinkedOpenHashMap own = new Long2IntLinkedOpenHashMap(2);

  /** Nothing says when these end, so the one that has gone unnamed for longest makes room. */
  private final Long2LongLinkedOpenHashMap versions = new Long2LongLinkedOpenHashMap(2);

  /** The query is about to read this copy for the first time. Returns which version it gets. */
  public synchronized Pin add(long query) {
    own.addTo(query, 1);
    long version = versions.getOrDefault(query, NONE);
    return version == NONE ? new Pin.Latest() : new Pin.Served(version);
  }

  /** Undoes one {@link #add}. */
  public synchronized void remove(long query) {
    if (own.addTo(query, -1) <= 1) {
      own.remove(query);
    }
  }

  /** If there are too many, the oldest, since those are the ones that a fault has held up. */
  public synchronized List<Long> list() {
    return own.keySet().longStream().limit(ReplicationLimits.MOST_READERS).boxed().toList();
  }

  /** These queries have read one of the copies, which is about to go past this version. */
  public synchronized void keep(List<Long> queries, long version) {
    for (long query : queries) {
      versions.putAndMoveToLast(query, versions.getOrDefault(query, version));
    }
    while (versions.size() > ReplicationLimits.MOST_READERS) {
      versions.removeFirstLong();
    }
  }

  synchronized Map<Long, Long> versions() {
    return new LinkedHashMap<>(versions);
  }

  /** The copy has stopped serving, and may come back with another history. */
  synchronized void forgetVersions() {
    versions.clear();
  }
}
