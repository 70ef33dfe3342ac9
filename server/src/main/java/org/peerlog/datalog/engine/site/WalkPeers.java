package org.peerlog.datalog.engine.site;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntSet;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.evaluation.PeerContext;
import org.peerlog.datalog.engine.evaluation.SubgoalRecord;
import org.peerlog.datalog.engine.table.Agenda;
import org.peerlog.datalog.engine.wire.WalkShape;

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
  private final Int2ObjectMap<WalkPeer> opened = new Int2ObjectOpenHashMap<>(2);
  private final Int2ObjectMap<WalkPeer> checked = new Int2ObjectOpenHashMap<>(0);

  WalkPeers(WalkShape shape, SiteOpening attempt, LocalPeers peers, Agenda agenda) {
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
  boolean mayGiveCalls(SubgoalRecord record) {
    for (record.rewind(); record.nextCall(); ) {
      if (!(attempt.directory.peer(record.callee()) instanceof Peer to) || isDirect(to)) {
        return false;
      }
    }
    return record.hasCalls();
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
  boolean isOpenTo(Peer callee) {
    return !isDirect(callee)
        && !(attempt.isHere(callee) && open(callee.id()) instanceof WalkPeer at && !at.isOpen());
  }

  /** Whether it has refused the origin's call before, so that its true caller must make it. */
  boolean isDirect(Peer callee) {
    return hasDirectPeers() && directPeers.contains(callee.id());
  }
}
