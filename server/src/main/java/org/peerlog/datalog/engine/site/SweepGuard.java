package org.peerlog.datalog.engine.site;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.api.Guesses;
import org.peerlog.datalog.engine.api.Missing;
import org.peerlog.datalog.engine.evaluation.PartNumbers;
import org.peerlog.datalog.engine.evaluation.PeerContext;
import org.peerlog.datalog.engine.wire.CallHeader;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.value.Row;

/**
 * Stops a <i>sweep</i>: a member that tries part numbers in bulk, to find the bills behind them.
 *
 * <p>Invariant: a number that came from a bill is neither counted nor refused. It is one that an
 * audit's walk has reached, that another member's rule has asked about in this query, or that is
 * among the origin's {@link BilledParts}.
 */
final class SweepGuard {
  private static final int BILLED_BYTES = 32;

  private final Peer origin;
  private final LocalPeers peers;
  private final Visits visits;
  private final Guesses guesses;
  private final MemoryAccount memory;

  /** The wrong numbers that others have asked about: the maker's id, and the number's hash. */
  private final LongSet billed = new LongOpenHashSet(0);

  /** In the same form, the number that the origin has last said to be from a bill. */
  private long vouchedFor = -1;

  SweepGuard(Peer origin, LocalPeers peers, Visits visits, Guesses guesses, MemoryAccount memory) {
    this.origin = origin;
    this.peers = peers;
    this.visits = visits;
    this.guesses = guesses;
    this.memory = memory;
  }

  /** The next call is for this number, which came from a bill. */
  void expectBilled(int callee, Row number) {
    vouchedFor = keyOf(callee, number);
  }

  private static long keyOf(int callee, Row number) {
    return (long) callee << Integer.SIZE | Integer.toUnsignedLong(number.hashCode());
  }

  /** Null if the call may go on. */
  @Nullable Missing refusal(CallHeader header, Peer caller, int callee, Row row) {
    boolean isOrigins = caller.id() == origin.id();
    boolean isOffer = header.kind() == CallHeader.Kind.OFFER;
    if ((isOffer && !isOrigins)
        || header.kind() == CallHeader.Kind.OFFER_AND_FORWARD
        || !(peers.open(callee, header.level()) instanceof PeerTables at)
        || !PartNumbers.guards(at.peer(), header.goal())) {
      return null;
    }
    Row binding =
        isOffer
            ? requireNonNull(header.address().continuation()).binding().apply(row, new Row())
            : row;
    Row number = binding.columns(0, 1);
    long key = keyOf(callee, number);
    if (key == vouchedFor || visits.hasReached(callee, number) || billed.contains(key)) {
      return null;
    }
    PeerContext maker = at.peer();
    if (isOrigins && guesses.isSweeping(origin, maker.peer())) {
      return maker.missing(
          Missing.Reason.DENIED,
          origin.name()
              + " has asked it for too many part numbers that it does not have. For a day, it"
              + " answers only for the parts that an audit reaches through bills");
    }
    if (PartNumbers.has(maker, number.reader().getValue())) {
      return null;
    }
    if (isOrigins) {
      guesses.countMiss(origin, maker.peer(), number.hashCode());
    } else {
      memory.reserve(BILLED_BYTES);
      billed.add(key);
      guesses.forgive(origin, maker.peer(), number.hashCode());
    }
    return null;
  }
}
