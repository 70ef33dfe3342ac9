package org.peerlog.datalog.engine.api;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.store.LossAges;
import org.peerlog.datalog.store.OpenQuery;
import org.peerlog.datalog.store.Pin;
import org.peerlog.datalog.store.QueryReader;
import org.peerlog.datalog.store.Reading;

/** The copies on this node, as the engine sees them. Any thread may call; nothing blocks. */
public interface Snapshots {
  Reading open(Peer peer, Pin pin);

  /**
   * Whether writes may be acknowledged without the copy here, as at either of two replicas. A query
   * may {@link #open} such a copy only once {@link #confirmLatest} has said yes to that query.
   */
  default boolean isSkippable(Peer peer) {
    return false;
  }

  /** Those that {@link #isSkippable}. */
  default List<Peer> skippablePeers() {
    return List.of();
  }

  /** Whether the copy shows every write acknowledged by now. It completes within seconds. */
  default CompletableFuture<Boolean> confirmLatest(Peer peer) {
    return CompletableFuture.completedFuture(true);
  }

  /**
   * The query is about to read this peer, whose version its origin does not know. Until it is
   * released or removed, the other copy is told so before any write.
   *
   * @return the latest version, unless the query has reached the other copy before a write
   */
  default Pin addReader(Peer peer, QueryReader reader) {
    return new Pin.Latest();
  }

  /** A query from that node is reading this version, and so becomes a witness of it. */
  default void noteRead(Peer peer, long version, int originNode) {}

  /** Undoes an {@link #addReader} after which nothing could be read. */
  default void removeReader(Peer peer, QueryReader reader) {}

  /** A query that has read this version is about to be released, though it may not be over. */
  default void forgetReader(Peer peer, OpenQuery query, long version) {}

  /** For a retry from that origin, which is about to read this version. */
  default LossAges lossesBefore(Peer peer, long version, int originNode) {
    return LossAges.NONE;
  }
}
