package org.peerlog.engine.site;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongList;
import org.jspecify.annotations.Nullable;
import org.peerlog.directory.Peer;
import org.peerlog.engine.evaluation.Exports;
import org.peerlog.engine.evaluation.OwnReads;
import org.peerlog.engine.evaluation.PeerContext;
import org.peerlog.engine.evaluation.QueryContext;
import org.peerlog.engine.table.ContinuedSubquery;
import org.peerlog.engine.table.DirectSubquery;
import org.peerlog.engine.table.ForwardedSubquery;
import org.peerlog.engine.table.GoalTable;
import org.peerlog.engine.table.Subquery;
import org.peerlog.engine.table.TableContext;
import org.peerlog.engine.table.TracedSubquery;
import org.peerlog.engine.wire.CallHeader;
import org.peerlog.engine.wire.ReturnAddress;
import org.peerlog.plan.Callee;
import org.peerlog.plan.Plan;

/**
 * Decides how each call to a peer on this node is answered, and remembers the decision for that
 * call's later bindings. A call that is refused gets null, and the reason goes to the origin.
 *
 * <p>Invariant: every subquery is made here, after {@link Exports} has allowed its call. A decision
 * is reused for another caller only if the relation is public.
 */
final class Subqueries {
  private static final int SUBQUERY_BYTES = 96;

  // Who makes a call. With the callee and the header, this decides how it is answered.
  private static final int ANY_PEER = 0;
  private static final int OWN_RULES = 1;
  private static final int QUERY_TEXT = 2;
  private static final int WITHIN_QUERY_TEXT = 3;

  private final TableContext tables;
  private final QueryContext query;
  private final LocalPeers peers;
  private final Long2ObjectMap<Subquery> known = new Long2ObjectOpenHashMap<>(4);

  Subqueries(TableContext tables, QueryContext query, LocalPeers peers) {
    this.tables = tables;
    this.query = query;
    this.peers = peers;
  }

  /** For a call from one peer to another. */
  @Nullable Subquery ofCall(CallHeader header, Peer caller, int callee) {
    long key = key(header, callee, ANY_PEER);
    if (known.get(key) instanceof Subquery subquery) {
      return subquery;
    }
    int level = header.address().level();
    if (!(peers.open(callee, level) instanceof PeerTables at)) {
      return null;
    }
    if (!(Exports.plan(at.peer(), header.goal(), caller) instanceof Plan plan)) {
      tables.router().fail(level, Exports.refusal(at.peer(), header.goal(), caller));
      return null;
    }
    Subquery subquery = create(at, plan, header, /* isEntry= */ true);
    return Exports.isPublic(at.peer(), plan) ? remember(key, subquery) : subquery;
  }

  /** For a call that stays at its peer. */
  @Nullable Subquery ofOwnCall(CallHeader header, PeerContext peer, Plan caller, Callee callee) {
    int who =
        !caller.source().isQueryText()
            ? OWN_RULES
            : callee instanceof Callee.Named ? QUERY_TEXT : WITHIN_QUERY_TEXT;
    long key = key(header, peer.id(), who);
    if (known.get(key) instanceof Subquery subquery) {
      return subquery;
    }
    int level = header.address().level();
    if (!(Exports.planOwnCall(peer, caller, callee) instanceof Plan plan)) {
      tables.router().fail(level, Exports.refusalOfOwnCall(peer, caller, callee.goal()));
      return null;
    }
    PeerTables at = requireNonNull(peers.open(peer.id(), level));
    return remember(key, create(at, plan, header, header.kind() == CallHeader.Kind.CALL));
  }

  /**
   * For an offer to run a continuation. Null if it is declined, with no failure: the origin then
   * makes the call itself, and meets any refusal in the ordinary way.
   */
  @Nullable Subquery ofOffer(CallHeader header, PeerTables at) {
    if (!(Exports.planIfPublic(at.peer(), header.goal()) instanceof Plan plan
        && ContinuedSubquery.canRun(requireNonNull(header.address().continuation()), plan))) {
      return null;
    }
    GoalTable table = at.table(tables, plan, LongList.of());
    return remember(
        key(header, at.peer().id(), ANY_PEER),
        new ContinuedSubquery(table, header, discloses(at, plan, header.address())));
  }

  /** The subquery of an offer that has been taken before. */
  @Nullable Subquery ofRepeatedOffer(CallHeader header, int callee) {
    return known.get(key(header, callee, ANY_PEER));
  }

  /**
   * A continuation shows answers to third peers. So it goes no further than a relation that not all
   * may read, nor than one that may be a go-between for such a relation.
   *
   * @param isEntry false for a tail call inside one peer, whose answers are its caller's
   */
  private Subquery create(PeerTables at, Plan plan, CallHeader call, boolean isEntry) {
    boolean mayContinue = !plan.joinsCalls() && (!isEntry || Exports.isPublic(at.peer(), plan));
    CallHeader header = mayContinue ? call : tables.headers().withoutContinuation(call);
    ReturnAddress address = header.address();
    GoalTable table = at.table(tables, plan, address.negated());
    boolean discloses = discloses(at, plan, address);
    if (header.kind() == CallHeader.Kind.CALL && !plan.forwards()) {
      return new DirectSubquery(table, header, discloses);
    }
    return address.traced()
        ? new TracedSubquery(table, header, discloses)
        : new ForwardedSubquery(table, header, discloses);
  }

  /** Whether what goes to that address is for another peer, or for an auditor. */
  private boolean discloses(PeerTables at, Plan plan, ReturnAddress address) {
    return address.peer() != at.peer().id()
        || (query.ownReads() instanceof OwnReads own && own.covers(plan, address.inbox()));
  }

  private Subquery remember(long key, Subquery subquery) {
    tables.memory().reserve(SUBQUERY_BYTES);
    known.put(key, subquery);
    return subquery;
  }

  private static long key(CallHeader header, int callee, int who) {
    return (long) callee << Integer.SIZE | (long) header.number() << 2 | who;
  }
}
