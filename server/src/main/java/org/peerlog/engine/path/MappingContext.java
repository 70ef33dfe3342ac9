package org.peerlog.engine.path;

import org.jspecify.annotations.Nullable;
import org.peerlog.directory.Directory;
import org.peerlog.directory.Peer;
import org.peerlog.engine.api.Disclosures;
import org.peerlog.engine.evaluation.PeerContext;
import org.peerlog.engine.wire.Message;
import org.peerlog.value.Date;

/** What a {@link Mapper} needs from the engine that it runs in. */
public interface MappingContext extends Disclosures {
  int node();

  Directory directory();

  long nowMillis();

  long randomLong();

  /** A peer's latest version, for the rest of this slice; or null if its copy is not serving. */
  @Nullable PeerContext open(Peer peer, Date today);

  /** False if that node is silent, or its link congested. */
  boolean canSendTo(int node);

  void send(int node, Message.Mapping walk);
}
