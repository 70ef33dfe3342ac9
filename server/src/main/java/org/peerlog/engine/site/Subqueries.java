package org.peerlog.engine.site;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongList;
import org.jspecify.annotations.Nullable;
import org.peerlog.directory.Peer;
import org.peerlog.engine.api.Missing;
import org.peerlog.engine.evaluation.Evaluator;
import org.peerlog.engine.evaluation.Exports;
import org.peerlog.engine.evaluation.OwnReads;
import org.peerlog.engine.evaluation.PeerContext;
import org.peerlog.engine.evaluation.QueryContext;
import org.peerlog.engine.table.ContinuedSubquery;
import org.peerlog.engine.table.DirectSubquery;
import org.peerlog.engine.table.ForwardedSubquery;
import org.peerlog.engine.table.FusedSubquery;
import org.peerlog.engine.table.GoalTable;
import org.peerlog.engine.table.QueuedSubquery;
import org.peerlog.engine.table.Subquery;
import org.peerlog.engine.table.TableContext;
import org.peerlog.engine.table.TracedSubquery;
import org.peerlog.engine.wire.CallHeader;
import org.peerlog.engine.wire.ReturnAddress;
import org.peerlog.plan.Callee;
import org.peerlog.plan.Plan;
import org.peerlog.value.MalformedException;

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
  private final int originNode;
  private final Long2ObjectMap<Subquery> known = new Long2ObjectOpenHashMap<>(4);

  Subqueries(TableContext tables, QueryContext query, LocalPeers peers, int originNode) {
    this.originNode = originNode;
    this.tables = tables;
    this.query = query;
    this.peers = peers;
  }

  /** For a call from one peer to another. */
  @Nullable Subquery ofCall(CallHeader header, Peer caller, int callee) {
    Subquery subquery = known.get(key(header, callee, ANY_PEER));
    if (subquery != null) {
      return subquery;
    }
    if (!(peers.open(callee, header.level()) instanceof PeerTables at)) {
      return null;
    }
    if (header.kind() == CallHeader.Kind.OFFER) {
      return ofOffer(header, at);
    }
    if (!(Exports.plan(at.peer(), header.goal(), caller) instanceof Plan plan)) {
      fail(header, Exports.refusal(at.peer(), header.goal(), caller));
      return header.kind() == CallHeader.Kind.OFFER_AND_FORWARD ? ofOffer(header, at) : null;
    }
    subquery = create(at, plan, header, /* isEntry= */ true);
    return Exports.isPublic(at.peer(), plan)
        ? remember(key(header, callee, ANY_PEER), subquery)
        : subquery;
  }

  /** For a call that stays at its peer. */
  @Nullable Subquery ofOwnCall(CallHeader header, Evaluator caller, Callee callee) {
    int who =
        !caller.isQueryText()
            ? OWN_RULES
            : callee instanceof Callee.Named ? QUERY_TEXT : WITHIN_QUERY_TEXT;
    PeerContext peer = caller.peer();
    long key = key(header, peer.id(), who);
    if (known.get(key) instanceof Subquery subquery) {
      return subquery;
    }
    PeerTables at = requireNonNull(peers.open(peer.id(), header.level()));
    if (!(Exports.planOwnCall(peer, caller.plan(), callee) instanceof Plan plan)) {
      fail(header, Exports.refusalOfOwnCall(peer, caller.plan(), callee.goal()));
      return header.kind() == CallHeader.Kind.OFFER_AND_FORWARD ? ofOffer(header, at) : null;
    }
    return remember(key, create(at, plan, header, header.kind() == CallHeader.Kind.CALL));
  }

  /**
   * For the offers that go with a header. An offer that is declined is no failure. It goes on as
   * the plain answer that it was, and the origin then makes the call and meets any refusal.
   */
  private Subquery ofOffer(CallHeader header, PeerTables at) {
    CallHeader offer = tables.headers().offer(header);
    ReturnAddress address = offer.address();
    long key = key(offer, at.peer().id(), ANY_PEER);
    if (known.get(key) instanceof Subquery subquery) {
      return subquery;
    }
    if (address.node() != originNode
        || address.peer() != query.origin().id()
        || address.level() != 0) {
      throw new MalformedException("only the origin's own query has a continuation");
    }
    if (Exports.planIfPublic(at.peer(), offer.goal()) instanceof Plan plan
        && ContinuedSubquery.canRun(requireNonNull(address.continuation()), plan)) {
      GoalTable table = at.table(tables, plan, LongList.of());
      return remember(key, new ContinuedSubquery(table, offer, discloses(at, plan, address)));
    }
    return remember(
        key,
        (tag, answer) -> tables.router().deliver(at.peer(), address, address.inbox(), tag, answer));
  }

  /**
   * A continuation shows answers to third peers. So it goes no further than a relation that not all
   * may read, nor than one that may be a go-between for such a relation.
   *
   * @param isEntry false for a tail call inside one peer, whose answers are its caller's
   */
  private Subquery create(PeerTables at, Plan plan, CallHeader call, boolean isEntry) {
    boolean mayContinue = !plan.joinsCalls() && (!isEntry || Exports.isPublic(at.peer(), plan));
    boolean isFused = call.kind() == CallHeader.Kind.OFFER_AND_FORWARD;
    CallHeader plain = isFused ? tables.headers().forward(call, call.goal()) : call;
    CallHeader header = mayContinue ? plain : tables.headers().withoutContinuation(plain);
    ReturnAddress address = header.address();
    GoalTable table = at.table(tables, plan, address.negated());
    boolean discloses = discloses(at, plan, address);
    if (header.kind() == CallHeader.Kind.CALL && !plan.forwards()) {
      return new DirectSubquery(table, header, discloses);
    }
    QueuedSubquery subquery =
        address.traced()
            ? new TracedSubquery(table, header, discloses)
            : new ForwardedSubquery(table, header, discloses);
    return isFused ? new FusedSubquery(ofOffer(call, at), subquery) : subquery;
  }

  private void fail(CallHeader header, Missing missing) {
    tables.router().fail(header.level(), missing);
  }

  /** Whether what goes to that address is for another peer, or for an auditor. */
  private boolean discloses(PeerTables at, Plan plan, ReturnAddress address) {
    return address.peer() != at.peer().id()
        || address.node() != tables.node()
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
