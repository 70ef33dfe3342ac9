package org.peerlog.engine.site;

import org.jspecify.annotations.Nullable;
import org.peerlog.directory.Peer;
import org.peerlog.engine.evaluation.Exports;
import org.peerlog.engine.evaluation.PeerContext;
import org.peerlog.engine.table.Agenda;
import org.peerlog.engine.table.TableContext;
import org.peerlog.engine.wire.CallHeader;
import org.peerlog.engine.wire.Message;
import org.peerlog.engine.wire.ReturnAddress;
import org.peerlog.engine.wire.WalkEntry;
import org.peerlog.engine.wire.WalkShape;
import org.peerlog.memory.MemoryLimitException;
import org.peerlog.plan.Goal;
import org.peerlog.value.MalformedException;
import org.peerlog.value.Row;

/** A site's part in a pulled walk: it takes the origin's visits, and gathers the open calls. */
final class Visits {
  private static final int CALL_AND_OFFER = WalkEntry.CALL | WalkEntry.OFFER;

  private final CallRouter.Parts parts;
  private final Peer origin;
  private final LocalPeers peers;
  private final TableContext tables;
  private final Tables fallback;

  /** The visit that has been only partly read. */
  private @Nullable Unfinished unfinished;

  private record Unfinished(WalkEntry entry, CallHeader forward) {}

  /** Gives one binding to the tables. */
  interface Tables {
    void add(CallHeader header, Peer caller, int callee, long tag, Row row);
  }

  Visits(
      CallRouter.Parts parts, Peer origin, LocalPeers peers, TableContext tables, Tables fallback) {
    this.parts = parts;
    this.origin = origin;
    this.peers = peers;
    this.tables = tables;
    this.fallback = fallback;
  }

  /** If {@link #isInVisit} afterwards, it must be given again. */
  void take(Message.Visit visit) {
    if (unfinished == null) {
      WalkShape shape = WalkShape.decode(visit.shape());
      ReturnAddress address = shape.address(parts.route(), visit.inbox());
      unfinished =
          new Unfinished(
              new WalkEntry(visit.calls(), visit.calls().length, shape.bindingWidth()),
              tables.headers().of(CallHeader.Kind.FORWARD, shape.goal(), address));
    }
    while (unfinished.entry.next()) {
      take(unfinished.forward, visit.tag(), unfinished.entry);
      tables.agenda().spend(1);
      if (!tables.agenda().hasFuel()) {
        return;
      }
    }
    unfinished = null;
  }

  boolean isInVisit() {
    return unfinished != null;
  }

  /**
   * Takes a tail call from the tables, if it is an open one. Returns false if it is not.
   *
   * @param header of the kind {@link CallHeader.Kind#OFFER_AND_FORWARD}
   */
  boolean offerAndCall(CallHeader header, long tag, PeerContext from, Peer to, Row binding) {
    if (!isOfWalk(header)
        || parts.route().nodeOf(to) == parts.node()
        || parts.outbox().isWalkOverfull()) {
      return false;
    }
    from.countTuple();
    from.countMessage(to.id());
    parts.outbox().walk(header, tag).call(from.id(), to.id(), binding);
    return true;
  }

  /** A call has come directly from another site. If it is open, the origin hears that it has. */
  void receivedDirectly(CallHeader header, long tag, int callee, Row row) {
    if (header.kind() == CallHeader.Kind.OFFER_AND_FORWARD && isOfWalk(header)) {
      Row binding = row.columns(0, header.goal().adornment().given());
      parts.outbox().walk(header, tag).add(CALL_AND_OFFER | WalkEntry.KEPT, callee, binding);
    }
  }

  private boolean isOfWalk(CallHeader header) {
    ReturnAddress address = header.address();
    return WalkShape.isOpen(address, header.goal())
        && address.node() == parts.route().originNode()
        && address.peer() == origin.id()
        && address.level() == 0;
  }

  private void take(CallHeader forward, long tag, WalkEntry entry) {
    if (entry.has(~CALL_AND_OFFER)) {
      throw new MalformedException("a visit with the flags of a reply");
    }
    if (!(peers.open(entry.peer(), 0) instanceof PeerTables at)) {
      return;
    }
    CallHeader both = tables.headers().offerAndForward(forward);
    Agenda.Share before = tables.agenda().workFor(entry.peer());
    boolean isPublic = isPublic(at.peer(), forward.goal());
    tables.agenda().workFor(before);
    if (!isPublic) {
      parts.outbox().walk(both, tag).add(WalkEntry.REFUSED, entry.peer(), entry.binding());
    } else if (entry.has(WalkEntry.OFFER)) {
      Row row = entry.binding().concat(Row.of(at.peer().name()));
      fallback.add(
          entry.has(WalkEntry.CALL) ? both : tables.headers().offer(forward),
          origin,
          entry.peer(),
          tag,
          row);
    } else {
      fallback.add(forward, origin, entry.peer(), tag, entry.binding());
    }
  }

  /** Rules that are too costly to plan are left for the tables to report. */
  private static boolean isPublic(PeerContext peer, Goal goal) {
    try {
      return peer.isOutOfFuel() || Exports.planIfPublic(peer, goal) != null;
    } catch (MemoryLimitException e) {
      peer.giveUp(e);
      return true;
    }
  }
}
