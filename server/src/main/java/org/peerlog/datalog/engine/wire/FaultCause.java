package org.peerlog.datalog.engine.wire;

/** What a site has run into. It has dropped its tables, unless the cause says otherwise. */
public sealed interface FaultCause {
  /** Something is wrong with another node, or with the way to it. */
  sealed interface AtNode extends FaultCause {
    int node();
  }

  /** Something is wrong with the site's work for a peer. */
  sealed interface AtPeer extends FaultCause {
    int peer();
  }

  /** Frames to or from that node were lost or garbled. */
  record LinkLost(int node) implements AtNode {}

  /** That node is slow to answer. The site carries on, and the origin decides. */
  record LinkSilent(int node) implements AtNode {}

  /** That node's directory does not list the origin, so it has opened no site. */
  record OriginUnknown(int node) implements AtNode {}

  /** A sealed batch from that node could not be opened. */
  record StaleKey(int node) implements AtNode {}

  /** This node's copy of the peer is not serving. */
  record CopyUnavailable(int peer) implements AtPeer {}

  /** The query outgrew its memory. */
  record TooBig(int peer) implements AtPeer {}

  /** The query lost its memory for others' sake. */
  record NodeFull(int peer) implements AtPeer {}

  /** The engine met a bug of its own. */
  record Bug(int peer) implements AtPeer {}

  /** Some peer has moved, or this one has withdrawn what the site let others call. */
  record Outdated(int peer) implements AtPeer {}
}
