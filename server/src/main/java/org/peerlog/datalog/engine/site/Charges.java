package org.peerlog.datalog.engine.site;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.api.BindingMeter;
import org.peerlog.datalog.engine.api.Missing;
import org.peerlog.datalog.engine.evaluation.PeerContext;
import org.peerlog.datalog.engine.wire.CallHeader;
import org.peerlog.datalog.engine.wire.FaultCause;
import org.peerlog.datalog.engine.wire.FaultException;
import org.peerlog.datalog.plan.Goal;
import org.peerlog.datalog.store.UnreadableException;
import org.peerlog.datalog.value.Row;

/** Puts a site's calls to its {@link BindingMeter}, but for those that are free. */
final class Charges {
  private final BindingMeter meter;
  private final Peer origin;
  private final LocalPeers peers;
  private final ReachedSubgoals reached;

  /** The callee's id and the key's hash, of what the origin has last vouched for. */
  private long vouchedFor = -1;

  Charges(BindingMeter meter, Peer origin, LocalPeers peers, ReachedSubgoals reached) {
    this.meter = meter;
    this.origin = origin;
    this.peers = peers;
    this.reached = reached;
  }

  /** The next call is for this key, which is no guess. */
  void expectVouched(int callee, Row key) {
    vouchedFor = hashOf(callee, key);
  }

  /** Null if the call may go on. */
  @Nullable Missing refusal(CallHeader header, Peer caller, int callee, Row row) {
    boolean isOffer = header.kind() == CallHeader.Kind.OFFER;
    if ((isOffer && caller.id() != origin.id())
        || header.kind() == CallHeader.Kind.OFFER_AND_FORWARD
        || !(peers.open(callee, 0) instanceof PeerTables at)
        || !meter.charges(at.peer().snapshot(), header.goal())) {
      return null;
    }
    Row binding =
        isOffer
            ? requireNonNull(header.address().continuation()).binding().apply(row, new Row())
            : row;
    Row key = meter.keyOf(header.goal(), binding);
    if (hashOf(callee, key) == vouchedFor || reached.contains(callee, key)) {
      return null;
    }
    PeerContext called = at.peer();
    try {
      return meter.charge(caller, called.peer(), called.snapshot(), key) instanceof String why
          ? called.missing(Missing.Reason.DENIED, why)
          : null;
    } catch (UnreadableException _) {
      throw new FaultException(new FaultCause.CopyUnavailable(callee));
    }
  }

  /** At the origin. The callee may have forgotten that the walk has reached that key. */
  boolean vouchesFor(PeerContext caller, Peer callee, Goal goal, Row binding) {
    if (meter.mayCharge(goal) && reached.contains(callee.id(), binding.columns(0, 1))) {
      return true;
    }
    return isKnownToOrigin(meter, caller, callee, goal, binding);
  }

  /** Whether the origin's own facts show that the call is no guess. */
  static boolean isKnownToOrigin(
      BindingMeter meter, PeerContext caller, Peer callee, Goal goal, Row binding) {
    try {
      return meter.vouchesFor(caller.snapshot(), callee, goal, binding);
    } catch (UnreadableException _) {
      throw new FaultException(new FaultCause.CopyUnavailable(caller.id()));
    }
  }

  private static long hashOf(int callee, Row key) {
    return (long) callee << Integer.SIZE | Integer.toUnsignedLong(key.hashCode());
  }
}
