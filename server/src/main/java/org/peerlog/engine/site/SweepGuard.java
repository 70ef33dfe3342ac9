package org.peerlog.engine.site;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;
import org.peerlog.directory.Peer;
import org.peerlog.engine.api.Guesses;
import org.peerlog.engine.api.Missing;
import org.peerlog.engine.evaluation.PartNumbers;
import org.peerlog.engine.evaluation.PeerContext;
import org.peerlog.engine.wire.CallHeader;
import org.peerlog.value.Row;

/**
 * Stops a <i>sweep</i>: a member that tries part numbers in bulk, to find the bills behind them.
 *
 * <p>Invariant: a number that an audit's walk has reached is neither counted nor refused. It came
 * from a bill, so no wrong bill, however large, uses an auditor's budget up.
 */
record SweepGuard(Peer origin, LocalPeers peers, Visits visits, Guesses guesses) {
  /** Null if the call may go on. */
  @Nullable Missing refusal(CallHeader header, Peer caller, int callee, Row row) {
    if (caller.id() != origin.id()
        || header.kind() == CallHeader.Kind.OFFER_AND_FORWARD
        || !(peers.open(callee, header.level()) instanceof PeerTables at)
        || !PartNumbers.guards(at.peer(), header.goal())) {
      return null;
    }
    Row binding =
        header.kind() == CallHeader.Kind.OFFER
            ? requireNonNull(header.address().continuation()).binding().apply(row, new Row())
            : row;
    Row number = binding.columns(0, 1);
    if (visits.hasReached(callee, number)) {
      return null;
    }
    PeerContext maker = at.peer();
    if (guesses.isSweeping(origin, maker.peer())) {
      return maker.missing(
          Missing.Reason.DENIED,
          origin.name()
              + " has asked it for too many part numbers that it does not have. For a day, it"
              + " answers only for the parts that an audit reaches through bills");
    }
    if (!PartNumbers.has(maker, number.reader().getValue())) {
      guesses.countMiss(origin, maker.peer(), number.hashCode());
    }
    return null;
  }
}
