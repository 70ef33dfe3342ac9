package org.peerlog.engine.site;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import org.peerlog.directory.Peer;
import org.peerlog.engine.api.Snapshots;
import org.peerlog.memory.MemoryAccount;
import org.peerlog.store.OpenQuery;
import org.peerlog.store.Pin;
import org.peerlog.store.Reading;
import org.peerlog.store.Snapshot;

/**
 * The version that each copy on this node had when one query first reached it. The origin pins only
 * the versions that it has heard of, and a fault may have kept a report from it.
 *
 * <p>Invariant: a version is noted only if it was the copy's latest while the query ran. Any member
 * can open a site under a query's id with pins of its own choosing, and must not so make the query
 * read the past.
 */
public final class FirstVersions {
  private static final int VERSION_BYTES = 64;

  private final Snapshots snapshots;
  private final OpenQuery query;
  private final Int2ObjectMap<First> byPeer = new Int2ObjectOpenHashMap<>(4);

  private record First(Peer peer, long version, long epoch) {}

  public FirstVersions(Snapshots snapshots, OpenQuery query) {
    this.snapshots = snapshots;
    this.query = query;
  }

  /**
   * For a peer that the origin has not pinned.
   *
   * @param memory of the site that asks
   */
  public Reading open(Peer peer, MemoryAccount memory) {
    First first = byPeer.get(peer.id());
    if (first == null) {
      return openFirst(peer, memory);
    }
    Reading reading = snapshots.open(peer, new Pin.Served(first.version));
    return reading instanceof Reading.Ready(Snapshot snapshot) && snapshot.epoch() != first.epoch
        ? new Reading.VersionGone("it went back to an older history while the query ran; ask again")
        : reading;
  }

  private Reading openFirst(Peer peer, MemoryAccount memory) {
    try {
      Reading reading = snapshots.open(peer, snapshots.addReader(peer, query));
      if (reading instanceof Reading.Ready(Snapshot snapshot)) {
        byPeer.put(peer.id(), new First(peer, snapshot.version(), snapshot.epoch()));
        memory.reserve(VERSION_BYTES);
      }
      return reading;
    } finally {
      if (!byPeer.containsKey(peer.id())) {
        snapshots.removeReader(peer, query);
      }
    }
  }

  /** No site will use these again. */
  public void release() {
    byPeer.values().forEach(first -> snapshots.removeReader(first.peer, query));
    byPeer.clear();
  }

  /** The node has no memory for these, though the query may go on. */
  public void forget() {
    byPeer.values().forEach(first -> snapshots.forgetReader(first.peer, query, first.version));
    byPeer.clear();
  }

  /** Zero if no copy has been read. */
  public long memoryBytes() {
    return (long) VERSION_BYTES * byPeer.size();
  }
}
