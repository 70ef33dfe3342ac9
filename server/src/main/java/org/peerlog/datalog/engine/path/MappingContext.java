package org.peerlog.datalog.engine.path;

import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.api.Disclosures;
import org.peerlog.datalog.engine.evaluation.PeerContext;
import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.value.Date;

/** What a {@link Learner} needs from the engine that it runs in. */
public interface MappingContext extends Disclosures {
  int node();

  Directory directory();

  long nowMillis();

  /** The clock by which work is charged. */
  long workMillis();

  int busyPercent();

  long randomLong();

  /** Null if the peer's copy is not serving. */
  @Nullable Snapshot latest(Peer peer);

  /** A peer's latest version, for the rest of this slice; or null if its copy is not serving. */
  @Nullable PeerContext open(Peer peer, Date today);

  /** False if that node is silent, or its link congested. */
  boolean canSendTo(int node);

  void send(int node, Message.Mapping walk);
}
