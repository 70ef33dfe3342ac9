package org.peerlog.datalog.engine.site;

import java.util.function.IntUnaryOperator;
import org.peerlog.datalog.directory.NodeAddress;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.api.Missing;
import org.peerlog.datalog.engine.wire.Batch;
import org.peerlog.datalog.engine.wire.ReturnAddress;

/**
 * Lets a failure hold up only the negations and aggregates that rest on it. The origin is told why
 * a call failed. The call's return address is told only that it did, as it would be of an answer,
 * and passes that on to its own callers. See journal/failures-travel-as-answers.md.
 *
 * <p>Invariant: a wait whose answers may be short is never decided. Either its seed is told so, by
 * an entry that a release must wait for, or the failure is reported at its own level, which holds
 * up every wait above that.
 */
final class FailedCalls {
  private final SiteParts parts;

  /** By node. */
  private final IntUnaryOperator wireVersions;

  /** False until the origin is known to expect that. It never becomes false again. */
  private boolean tellsCallers;

  private boolean hasHeardOfAny;

  FailedCalls(SiteParts parts, IntUnaryOperator wireVersions) {
    this.parts = parts;
    this.wireVersions = wireVersions;
  }

  /** The level at which to report a failure that {@link #mustTell} is then called for. */
  int reportedLevel(int level) {
    tellsCallers |= level > 0 && understands(parts.route().originNode());
    return tellsCallers ? 0 : level;
  }

  /**
   * Some answers for that address may be short. Returns whether it is to be told so; if not, they
   * have been dealt with.
   *
   * @param peer one of this node's
   */
  boolean mustTell(ReturnAddress address, int peer) {
    if (address.level() == 0 || !tellsCallers) {
      return false;
    }
    if (!understands(address.node())) {
      parts.outbox().fail(address.level(), heldUp(peer, parts.node()));
      return false;
    }
    return true;
  }

  /**
   * The sender may be lying, and report no failure. So the origin is told here too, or it could
   * call the answer complete.
   */
  void heard(int sender, int forPeer) {
    tellsCallers = true;
    if (!hasHeardOfAny) {
      hasHeardOfAny = true;
      parts.outbox().fail(0, heldUp(forPeer, sender));
    }
  }

  private boolean understands(int node) {
    return node == parts.node() || wireVersions.applyAsInt(node) >= Batch.FIRST_WITH_FAILED;
  }

  private Missing heldUp(int peer, int sender) {
    return Missing.heldUp(
        parts.directory().peer(peer) instanceof Peer known ? known.name().toString() : "#" + peer,
        parts.directory().node(sender) instanceof NodeAddress known ? known.name() : "#" + sender);
  }
}
