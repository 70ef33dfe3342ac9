package org.peerlog.datalog.engine.site;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.ints.IntSets;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.api.Snapshots;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.store.OpenQuery;
import org.peerlog.datalog.store.Pin;
import org.peerlog.datalog.store.QueryReader;
import org.peerlog.datalog.store.Reading;
import org.peerlog.datalog.store.Snapshot;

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
  private final QueryReader reader;
  private final LongSupplier knownMillis;
  private final Int2ObjectMap<First> byPeer = new Int2ObjectOpenHashMap<>(4);

  /** Those that were not serving when they were held, and that have the query as a reader. */
  private final Set<Peer> awaited = new LinkedHashSet<>(0);

  public record First(Peer peer, long version, long epoch) {}

  /** The skippable copies that are known to have every write from before the query. */
  private IntSet confirmed = IntSets.emptySet();

  /** Those that a site has not waited for, and whose confirmation is still under way. */
  private List<Peer> confirming = List.of();

  public FirstVersions(Snapshots snapshots, OpenQuery query, LongSupplier knownMillis) {
    this.snapshots = snapshots;
    this.reader = new QueryReader(query);
    this.knownMillis = knownMillis;
  }

  /** Whatever the query has first read on this node within so long is noted here. */
  long knownMillis() {
    return knownMillis.getAsLong();
  }

  /** See {@link Snapshots#confirmLatest}. */
  public void noteConfirmed(Peer peer) {
    if (confirmed.isEmpty()) {
      confirmed = new IntOpenHashSet(2);
    }
    confirmed.add(peer.id());
  }

  public void noteConfirming(List<Peer> peers) {
    confirming = peers;
  }

  /** Whether the copy can't be read only because it is too soon. */
  boolean isReadTooSoon(Peer peer) {
    return confirming.contains(peer) && !mayRead(peer);
  }

  /** Whether the copy here may be read, at any version. */
  public boolean mayRead(Peer peer) {
    return !snapshots.isSkippable(peer) || confirmed.contains(peer.id());
  }

  /**
   * For a peer that the origin has not pinned.
   *
   * @param memory of the site that asks
   */
  Reading open(Peer peer, MemoryAccount memory) {
    First first = byPeer.get(peer.id());
    if (first == null) {
      return openFirst(peer, memory);
    }
    Reading reading = snapshots.open(peer, new Pin.Served(first.version));
    return reading instanceof Reading.Ready(Snapshot snapshot) && snapshot.epoch() != first.epoch
        ? new Reading.VersionGone("it went back to an older history while the query ran; ask again")
        : reading;
  }

  /**
   * Makes the query a reader of this copy before any call reaches it. A copy that is not serving
   * yet keeps the first version that it serves.
   */
  public void hold(Peer peer, MemoryAccount memory) {
    if (open(peer, memory) instanceof Reading.Unavailable && awaited.add(peer)) {
      var _ = snapshots.addReader(peer, reader);
      memory.reserve(VERSION_BYTES);
    }
  }

  private Reading openFirst(Peer peer, MemoryAccount memory) {
    try {
      Reading reading = snapshots.open(peer, snapshots.addReader(peer, reader));
      if (reading instanceof Reading.Ready(Snapshot snapshot)) {
        byPeer.put(peer.id(), new First(peer, snapshot.version(), snapshot.epoch()));
        memory.reserve(VERSION_BYTES);
      }
      return reading;
    } finally {
      if (!byPeer.containsKey(peer.id())) {
        snapshots.removeReader(peer, reader);
      }
    }
  }

  /** Null if the query has not read that peer here. */
  public @Nullable First of(int peer) {
    return byPeer.get(peer);
  }

  /** No site will use these again. */
  public void release() {
    reader.release();
    byPeer.clear();
    awaited.clear();
  }

  /** The node has no memory for these, though the query may go on. */
  public void forget() {
    byPeer
        .values()
        .forEach(first -> snapshots.forgetReader(first.peer, reader.query(), first.version));
    release();
  }

  /** Zero if no copy has been read or held. */
  public long memoryBytes() {
    return (long) VERSION_BYTES * (byPeer.size() + awaited.size());
  }
}
