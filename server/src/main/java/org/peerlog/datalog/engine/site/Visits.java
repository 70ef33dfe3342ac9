package org.peerlog.datalog.engine.site;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.evaluation.PeerContext;
import org.peerlog.datalog.engine.evaluation.QueryContext;
import org.peerlog.datalog.engine.exchange.WalkReply;
import org.peerlog.datalog.engine.table.TableContext;
import org.peerlog.datalog.engine.wire.CallHeader;
import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.engine.wire.ReturnAddress;
import org.peerlog.datalog.engine.wire.WalkEntry;
import org.peerlog.datalog.engine.wire.WalkShape;
import org.peerlog.datalog.plan.Evidence;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.datalog.value.Row;

/**
 * A site's part in a pulled walk. Open calls reach it in the origin's visits, in batches and from
 * the tables, and it gives them all to the {@link LocalWalk}.
 */
final class Visits {
  private static final int CALL_AND_OFFER = WalkEntry.CALL | WalkEntry.OFFER;
  private static final int WALK_BYTES = 1024;

  private final Context site;
  private final TableContext tables;
  private final Peer origin;

  /** By their replies. Only a member that forges calls can give an attempt more than one. */
  private final Map<WalkReply, LocalWalk> walks = new HashMap<>(2);

  /** Those that have work, in the order of their turns. */
  private final ArrayDeque<LocalWalk> busy = new ArrayDeque<>(1);

  /** The visit that has been only partly read. */
  private @Nullable Unfinished unfinished;

  /** The header of the last visit, and the shape that it came from. */
  private @Nullable CallHeader lastHeader;

  private byte[] lastShape = {};

  private record Unfinished(WalkEntry entry, CallHeader header, LocalWalk walk) {}

  /** What a walk needs of its site. */
  record Context(
      SiteParts parts,
      QueryContext query,
      LocalPeers peers,
      TableContext tables,
      Consults consults,
      Tables fallback) {}

  interface Tables {
    /** Gives one binding to the tables. */
    void add(CallHeader header, Peer caller, int callee, long tag, Row row);

    /** The same, for one that the disclosure log has counted already. */
    void addCounted(CallHeader header, Peer caller, int callee, long tag, Row row);

    /** Tells the origin if a call from another peer has reached a known path. */
    void giveHint(CallHeader header, int callee, long tag, Row binding);
  }

  Visits(Context site) {
    this.site = site;
    tables = site.tables;
    origin = site.query.origin();
  }

  /** If {@link #isInVisit} afterwards, it must be given again. */
  void take(Message.TableCalls visit) {
    if (unfinished == null) {
      CallHeader header = headerOf(visit);
      int width = header.goal().adornment().given();
      unfinished =
          new Unfinished(
              new WalkEntry(visit.calls(), visit.calls().length, width),
              header,
              walkOf(header, visit.tag()));
    }
    while (unfinished.entry.next()) {
      take(unfinished, visit.tag());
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
    if (!isOfWalk(header) || site.parts.outbox().isWalkOverfull()) {
      return false;
    }
    LocalWalk walk = walkOf(header, tag);
    return to.id() == from.id()
        ? walk.call(
            CALL_AND_OFFER,
            from.id() == origin.id() && site.query.isOwners() ? origin.id() : tables.caller(),
            to.id(),
            binding)
        : walk.pass(from, to, binding);
  }

  /** Takes a call that has come in a batch, if it is an open one. Returns false if it is not. */
  boolean takeDirect(CallHeader header, long tag, Peer caller, Peer callee, Row row) {
    if (header.kind() != CallHeader.Kind.OFFER_AND_FORWARD || !isOfWalk(header)) {
      return false;
    }
    int width = header.goal().adornment().given();
    if (!callee.equals(site.parts.directory().peer(row.columns(width, 1)))) {
      throw new MalformedException("an offer to a peer that its row does not name");
    }
    Row binding = row.columns(0, width);
    if (walkOf(header, tag).call(CALL_AND_OFFER, caller.id(), callee.id(), binding)) {
      return true;
    }
    site.parts
        .outbox()
        .walk(header, tag)
        .add(CALL_AND_OFFER | WalkEntry.KEPT, callee.id(), binding);
    return false;
  }

  boolean hasReached(int peer, Row binding) {
    return walks.values().stream().anyMatch(walk -> walk.hasReached(peer, binding));
  }

  boolean hasWork() {
    return !busy.isEmpty();
  }

  /** There must be work. */
  void work() {
    LocalWalk walk = busy.element();
    walk.work();
    busy.remove();
    if (walk.keepsTurn()) {
      busy.add(walk);
    }
  }

  /** Before a report: tells the origin what is still queued, and adds the peers that it is for. */
  void listQueues(Set<Integer> latePeers) {
    for (LocalWalk walk : busy) {
      walk.listQueue(latePeers);
    }
  }

  private LocalWalk walkOf(CallHeader header, long tag) {
    WalkReply key = site.parts.outbox().walk(header, tag);
    LocalWalk walk = walks.get(key);
    if (walk == null) {
      tables.memory().reserve(WALK_BYTES);
      walk = new LocalWalk(site, header, tag, busy::add);
      walks.put(key, walk);
    }
    return walk;
  }

  private CallHeader headerOf(Message.TableCalls visit) {
    if (lastHeader == null
        || lastHeader.address().inbox() != visit.inbox()
        || !Arrays.equals(lastShape, visit.shape())) {
      WalkShape shape = WalkShape.decode(visit.shape());
      ReturnAddress address = shape.address(site.parts.route(), visit.inbox());
      lastHeader = tables.headers().of(CallHeader.Kind.OFFER_AND_FORWARD, shape.goal(), address);
      lastShape = visit.shape();
    }
    return lastHeader;
  }

  private boolean isOfWalk(CallHeader header) {
    ReturnAddress address = header.address();
    return WalkShape.isOpen(address, header.goal())
        && header.goal().evidence() == Evidence.NONE
        && address.node() == site.parts.route().originNode()
        && address.peer() == origin.id()
        && address.level() == 0;
  }

  private void take(Unfinished visit, long tag) {
    WalkEntry entry = visit.entry;
    if (entry.has(~CALL_AND_OFFER)) {
      throw new MalformedException("a visit with the flags of a reply");
    }
    if (visit.walk.call(entry.flags(), origin.id(), entry.peer(), entry.binding())
        || !(site.peers.called(entry.peer()) instanceof PeerContext peer)) {
      return;
    }
    if (peer.isOutOfFuel()) {
      tables.router().fail(0, peer.outOfFuel());
    } else {
      site.parts
          .outbox()
          .walk(visit.header, tag)
          .add(WalkEntry.REFUSED, peer.id(), entry.binding());
    }
  }
}
