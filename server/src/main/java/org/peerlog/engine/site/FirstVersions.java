package org.peerlog.engine.site;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import org.peerlog.directory.Peer;
import org.peerlog.engine.api.Snapshots;
import org.peerlog.memory.MemoryAccount;
import org.peerlog.store.Pin;
import org.peerlog.store.Reading;
import org.peerlog.store.Snapshot;

/**
 * The version that each copy on this node had when one query first reached it. The origin pins only
 * the versions that it has heard of, and a fault may have kept a report from it.
 *
 * <p>Invariant: a version is noted only when it is the copy's latest. Any member can open a site
 * under a query's id with pins of its own choosing, and must not so make the query read the past.
 */
public final class FirstVersions {
  private static final int VERSION_BYTES = 64;

  private final Int2ObjectMap<First> byPeer = new Int2ObjectOpenHashMap<>(4);

  private record First(long version, long epoch) {}

  /**
   * For a peer that the origin has not pinned.
   *
   * @param memory of the site that asks
   */
  Reading open(Snapshots snapshots, Peer peer, MemoryAccount memory) {
    First first = byPeer.get(peer.id());
    Reading reading =
        snapshots.open(peer, first == null ? new Pin.Latest() : new Pin.Served(first.version));
    if (reading instanceof Reading.Ready(Snapshot snapshot)) {
      if (first == null) {
        byPeer.put(peer.id(), new First(snapshot.version(), snapshot.epoch()));
        memory.reserve(VERSION_BYTES);
      } else if (snapshot.epoch() != first.epoch) {
        return new Reading.VersionGone(
            "it went back to an older history while the query ran; ask again");
      }
    }
    return reading;
  }

  /** Zero if no copy has been read. */
  public long memoryBytes() {
    return (long) VERSION_BYTES * byPeer.size();
  }
}
