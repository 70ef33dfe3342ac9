package org.peerlog.datalog.engine.site;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntSet;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.api.BindingMeter;
import org.peerlog.datalog.engine.evaluation.PeerContext;
import org.peerlog.datalog.engine.evaluation.QueryContext;
import org.peerlog.datalog.engine.evaluation.SubgoalRecord;
import org.peerlog.datalog.engine.table.Agenda;
import org.peerlog.datalog.engine.wire.RecordEntry;
import org.peerlog.datalog.engine.wire.WalkEntry;
import org.peerlog.datalog.engine.wire.WalkShape;
import org.peerlog.datalog.plan.Continuation;
import org.peerlog.datalog.value.Row;

/**
 * The peers of this node that a walk of one shape has reached. Exports are checked once for each.
 */
final class WalkPeers {
  private static final int WALK_BYTES = 512;
  private static final int PEER_BYTES = 512;

  final WalkShape shape;

  private final SiteOpening attempt;
  private final LocalPeers peers;
  private final Agenda agenda;
  private final IntSet directPeers;
  private final boolean originReadsUncalled;
  private final Int2ObjectMap<WalkPeer> opened = new Int2ObjectOpenHashMap<>(2);
  private final Int2ObjectMap<WalkPeer> checked = new Int2ObjectOpenHashMap<>(0);

  /** Null until the origin's own peer has listed a part that it does not call. */
  private @Nullable BindingMeter meter;

  /**
   * @param originsWire the newest wire version that the origin's node reads
   */
  WalkPeers(
      WalkShape shape, SiteOpening attempt, LocalPeers peers, Agenda agenda, int originsWire) {
    originReadsUncalled = originsWire >= RecordEntry.FIRST_WITH_UNCALLED;
    attempt.evaluation.memory().reserve(WALK_BYTES);
    this.shape = shape;
    this.attempt = attempt;
    this.peers = peers;
    this.agenda = agenda;
    directPeers = attempt.terms.pulling().directPeers();
  }

  /**
   * Null if the peer's version is gone, which has then been reported.
   *
   * @throws FaultException if this node's copy is not serving
   */
  @Nullable WalkPeer open(int id) {
    if (opened.get(id) instanceof WalkPeer known) {
      return known;
    }
    if (!(peers.open(id, 0) instanceof PeerTables at)) {
      return null;
    }
    attempt.evaluation.memory().reserve(PEER_BYTES);
    Agenda.Share before = agenda.workFor(id);
    var fresh = new WalkPeer(at.peer(), shape, attempt);
    agenda.workFor(before);
    opened.put(id, fresh);
    return fresh;
  }

  /**
   * @param peer as {@link LocalPeers#runCheck} gives it
   */
  WalkPeer openChecked(PeerContext peer) {
    return checked.computeIfAbsent(
        peer.id(),
        _ -> {
          attempt.evaluation.memory().reserve(PEER_BYTES);
          return new WalkPeer(peer, shape, attempt);
        });
  }

  /** Whether it has all its calls, and the origin could make each. */
  boolean mayGiveCalls(WalkPeer from, SubgoalRecord record) {
    for (record.rewind(); record.nextCall(); ) {
      if (!(attempt.directory.peer(record.callee()) instanceof Peer to) || isDirect(to)) {
        return false;
      }
    }
    return hasCallsToGive(from, record);
  }

  /**
   * Whether it has all its calls, in a form that may leave, whoever their callees are. Ask once for
   * each time that it would leave. The record is left before its first call.
   */
  boolean hasCallsToGive(WalkPeer from, SubgoalRecord record) {
    boolean mayLeave =
        record.hasCalls()
            && (!record.hasUncalled()
                || givesAnyUncalled(from)
                || (originReadsUncalled && hasNoGuesses(from, record)))
            && (!record.isFolded() || admitFolded(from, record));
    record.rewind();
    return mayLeave;
  }

  /** Whether that peer's uncalled parts may leave, whatever they are. */
  boolean givesAnyUncalled(WalkPeer from) {
    return originReadsUncalled && from.id != attempt.evaluation.origin().id();
  }

  /** What the origin's own rules only list is charged as its guess, which takes the tables. */
  private boolean hasNoGuesses(WalkPeer origin, SubgoalRecord record) {
    if (meter == null) {
      meter = attempt.context.meters().open(origin.peer.peer(), attempt.evaluation.memory());
    }
    Continuation second = shape.continuation();
    for (record.rewind(); meter.mayCharge(second.goal()) && record.nextCall(); ) {
      if (record.parts() == WalkEntry.OFFER
          && record.callee() != origin.id
          && attempt.directory.peer(record.callee()) instanceof Peer to) {
        Row key = second.binding().apply(record.binding().concat(Row.of(to.name())), new Row());
        if (!Charges.isKnownToOrigin(meter, origin.peer, to, second.goal(), key)) {
          return false;
        }
      }
    }
    return true;
  }

  private boolean admitFolded(WalkPeer from, SubgoalRecord record) {
    if (from.folded == null) {
      QueryContext query = attempt.evaluation;
      from.folded = new FoldedCalls(new ReachedSubgoals(query.workspace().seed(), query.memory()));
    }
    if (from.folded.admit(record)) {
      return true;
    }
    from.records.stopFolding();
    return false;
  }

  boolean hasDirectPeers() {
    return !directPeers.isEmpty();
  }

  /** For a long walk, whose memory here must not grow with it. */
  void trim() {
    opened.values().forEach(each -> each.peer.trimInlineResults());
    checked.values().forEach(each -> each.peer.trimInlineResults());
  }

  /** Whether a call to that peer may be left to the origin, as far as this node can tell. */
  boolean isOpenTo(Peer callee, int parts) {
    return !isDirect(callee)
        && !(attempt.isHere(callee)
            && open(callee.id()) instanceof WalkPeer at
            && !at.serves(parts));
  }

  /** Whether it has refused the origin's call before, so that its true caller must make it. */
  boolean isDirect(Peer callee) {
    return hasDirectPeers() && directPeers.contains(callee.id());
  }
}
