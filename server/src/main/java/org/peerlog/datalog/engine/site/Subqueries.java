package org.peerlog.datalog.engine.site;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.api.Missing;
import org.peerlog.datalog.engine.evaluation.Evaluator;
import org.peerlog.datalog.engine.evaluation.Exports;
import org.peerlog.datalog.engine.evaluation.PeerContext;
import org.peerlog.datalog.engine.evaluation.QueryContext;
import org.peerlog.datalog.engine.table.Subquery;
import org.peerlog.datalog.engine.table.TableContext;
import org.peerlog.datalog.engine.wire.CallHeader;
import org.peerlog.datalog.memory.MemoryLimitException;
import org.peerlog.datalog.plan.Callee;
import org.peerlog.datalog.plan.Plan;

/**
 * Finds the subquery for each call to a peer on this node. {@link Exports} says whether the call is
 * allowed, the {@link SubqueryFactory} says how it is answered, and this class remembers the
 * outcome for the call's later bindings. A refused call gets null, and the origin gets the reason.
 * Each of its bindings must then be told that it has failed.
 *
 * <p>Invariant: every subquery comes from here, after {@link Exports} has allowed its call. One is
 * reused for another caller only if the relation is public.
 */
final class Subqueries {
  private static final int SUBQUERY_BYTES = 192;

  /** Who makes a call. With the callee and the header, this decides how it is answered. */
  private enum Caller {
    ANY_PEER,
    OWN_RULES,
    QUERY_TEXT,
    WITHIN_QUERY_TEXT;

    @SuppressWarnings("EnumOrdinal") // The key never leaves this site.
    long key(CallHeader header, int callee) {
      return (long) callee << Integer.SIZE | (long) header.number() << 2 | ordinal();
    }
  }

  private final TableContext tables;
  private final QueryContext query;
  private final LocalPeers peers;
  private final FailedCalls failures;
  private final SubqueryFactory factory;
  private final Long2ObjectMap<Subquery> known = new Long2ObjectOpenHashMap<>(4);

  Subqueries(
      TableContext tables,
      QueryContext query,
      LocalPeers peers,
      FailedCalls failures,
      int originNode) {
    this.tables = tables;
    this.query = query;
    this.peers = peers;
    this.failures = failures;
    this.factory = new SubqueryFactory(tables, new AnswerPrivacy(query, tables.node(), originNode));
  }

  /** For a call from one peer to another. */
  @Nullable Subquery ofCall(CallHeader header, Peer caller, int callee) {
    long key = Caller.ANY_PEER.key(header, callee);
    if (known.get(key) instanceof Subquery subquery) {
      return subquery;
    }
    if (!(peers.open(callee, failures.reportedLevel(header.level())) instanceof PeerTables at)) {
      return null;
    }
    return unlessTooCostly(at, header, () -> create(key, at, header, caller));
  }

  private @Nullable Subquery unlessTooCostly(
      PeerTables at, CallHeader header, Supplier<@Nullable Subquery> planning) {
    if (!at.peer().isOutOfFuel()) {
      try {
        return planning.get();
      } catch (MemoryLimitException e) {
        at.peer().giveUp(e);
      }
    }
    tables.router().fail(header.level(), at.peer().outOfFuel());
    return null;
  }

  private @Nullable Subquery create(long key, PeerTables at, CallHeader header, Peer caller) {
    if (header.kind() == CallHeader.Kind.OFFER) {
      return remember(key, factory.ofOffers(at, header));
    }
    if (!(Exports.plan(at.peer(), header.goal(), caller) instanceof Plan plan)) {
      return refuse(at, header, Exports.refusal(at.peer(), header.goal(), caller));
    }
    if (Exports.isPublic(at.peer(), plan)) {
      return remember(key, factory.create(at, plan, header, /* isEntry= */ true));
    }
    if (Exports.refusalOfAddress(at.peer(), header.goal(), header.address())
        instanceof Missing why) {
      return refuse(at, header, why);
    }
    query.relyOnOrigin(); // A subquery only queues its bindings, so nothing has been read yet.
    return factory.create(at, plan, header, /* isEntry= */ true);
  }

  /** For a call that stays at its peer. */
  @Nullable Subquery ofOwnCall(CallHeader header, Evaluator caller, Callee callee) {
    Caller who =
        !caller.isQueryText()
            ? Caller.OWN_RULES
            : callee instanceof Callee.Named ? Caller.QUERY_TEXT : Caller.WITHIN_QUERY_TEXT;
    PeerContext peer = caller.peer();
    long key = who.key(header, peer.id());
    if (known.get(key) instanceof Subquery subquery) {
      return subquery;
    }
    PeerTables at = requireNonNull(peers.open(peer.id(), header.level()));
    return who == Caller.OWN_RULES
        ? unlessTooCostly(at, header, () -> createOwn(key, at, header, caller, callee))
        : createOwn(key, at, header, caller, callee);
  }

  private @Nullable Subquery createOwn(
      long key, PeerTables at, CallHeader header, Evaluator caller, Callee callee) {
    PeerContext peer = caller.peer();
    if (!(Exports.planOwnCall(peer, caller.plan(), callee) instanceof Plan plan)) {
      return refuse(at, header, Exports.refusalOfOwnCall(peer, caller.plan(), callee.goal()));
    }
    return remember(key, factory.create(at, plan, header, header.kind() == CallHeader.Kind.CALL));
  }

  /** The offers that came with a refused call are still taken. */
  private @Nullable Subquery refuse(PeerTables at, CallHeader header, Missing why) {
    tables.router().fail(header.level(), why);
    return header.kind() == CallHeader.Kind.OFFER_AND_FORWARD ? factory.ofOffers(at, header) : null;
  }

  private Subquery remember(long key, Subquery subquery) {
    tables.memory().reserve(SUBQUERY_BYTES);
    known.put(key, subquery);
    return subquery;
  }
}
