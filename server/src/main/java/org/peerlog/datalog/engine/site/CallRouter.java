package org.peerlog.datalog.engine.site;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.api.BindingMeter;
import org.peerlog.datalog.engine.api.Missing;
import org.peerlog.datalog.engine.evaluation.Arguments;
import org.peerlog.datalog.engine.evaluation.Evaluator;
import org.peerlog.datalog.engine.evaluation.Exports;
import org.peerlog.datalog.engine.evaluation.OwnReads;
import org.peerlog.datalog.engine.evaluation.PeerContext;
import org.peerlog.datalog.engine.evaluation.QueryContext;
import org.peerlog.datalog.engine.exchange.Outbox;
import org.peerlog.datalog.engine.table.Inbox;
import org.peerlog.datalog.engine.table.QueuedSubquery;
import org.peerlog.datalog.engine.table.Router;
import org.peerlog.datalog.engine.table.Subquery;
import org.peerlog.datalog.engine.table.TableContext;
import org.peerlog.datalog.engine.wire.Batch;
import org.peerlog.datalog.engine.wire.BatchReader;
import org.peerlog.datalog.engine.wire.CallHeader;
import org.peerlog.datalog.engine.wire.FaultCause;
import org.peerlog.datalog.engine.wire.FaultException;
import org.peerlog.datalog.engine.wire.ReturnAddress;
import org.peerlog.datalog.engine.wire.Route;
import org.peerlog.datalog.engine.wire.SubgoalId;
import org.peerlog.datalog.plan.Callee;
import org.peerlog.datalog.plan.Continuation;
import org.peerlog.datalog.plan.Plan;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.datalog.value.Row;

/**
 * Carries calls to subqueries and replies to inboxes. What is for another node is written to the
 * outbox. What is for another peer on this node is received as if it had come in a batch, and so
 * meets the same checks.
 */
final class CallRouter implements Router {
  /** A frame may hold a million entries, so a site gives way after so many. */
  private static final int ENTRIES_PER_SLICE = 4096;

  /** And sooner if they cost this much, as when each call needs a large plan. */
  private static final int BATCH_FUEL_PER_SLICE = 1 << 20;

  final SiteParts parts;
  final LocalPeers peers;
  final Subqueries subqueries;
  final Inboxes inboxes;
  final Consults consults;
  final BatchReceiver local;
  final Charges charges;
  final BindingMeter meter;
  final WalkTables walks;
  final FailedCalls failures;

  /** By node. */
  IntUnaryOperator wireVersions = _ -> 0;

  /** Those that answers are to go to, and that this node's directory lacks. */
  final IntSet unlistedNodes = new IntArraySet();

  /** The peer on this node that was called last. */
  int lastCallee;

  private final int node;
  private final Directory directory;
  private final Route route;
  private final QueryContext query;
  private final Outbox outbox;
  private final TableContext tables;
  private final Row peerName = new Row();
  private @Nullable BatchReader unfinished;

  CallRouter(
      SiteParts parts,
      SiteOpening attempt,
      LocalPeers peers,
      Function<Router, TableContext> tablesOf) {
    node = parts.node();
    directory = parts.directory();
    route = parts.route();
    outbox = parts.outbox();
    this.parts = parts;
    this.query = attempt.evaluation;
    this.peers = peers;
    lastCallee = query.origin().id();
    tables = tablesOf.apply(this);
    failures = new FailedCalls(parts, other -> wireVersions.applyAsInt(other));
    inboxes = new Inboxes(parts.siteId(), tables.agenda());
    local = new BatchReceiver(this, node);
    subqueries = new Subqueries(tables, query, peers, failures, route.originNode());
    consults = new Consults(parts, new ConsultedPeers(query, peers, tables.agenda()), tables);
    walks = new WalkTables(attempt, this);
    meter = attempt.context.meters().open(query.origin(), tables.memory());
    charges = new Charges(meter, query.origin(), peers, attempt.reached);
  }

  TableContext tables() {
    return tables;
  }

  /** Takes in a batch from another node. If {@link #isInBatch} then, it must be given again. */
  void receive(int sender, byte[] batch) {
    BatchReader reader = unfinished != null ? unfinished : new BatchReader(batch, tables.headers());
    var receiver = new BatchReceiver(this, sender);
    long until = tables.agenda().spent() + BATCH_FUEL_PER_SLICE;
    boolean isRead = false;
    for (int i = 0; i < ENTRIES_PER_SLICE && !isRead && tables.agenda().spent() < until; i++) {
      isRead = reader.readSome(receiver, 1);
    }
    unfinished = isRead ? null : reader;
  }

  /** Whether a long message has been only partly read. */
  boolean isInBatch() {
    return unfinished != null || walks.isInMessage();
  }

  /** Calls a link that one of this site's calls is now known to lead to. */
  void start(CallHeader header, long tag, SubgoalId link, long proof, int hintedBy) {
    int toNode = route.nodeOf(requireNonNull(directory.peer(link.peer())));
    try {
      batchFor(toNode, link.peer(), header.level()).start(header, tag, link, proof);
    } catch (MalformedException _) {
      throw new FaultException(new FaultCause.LinkLost(hintedBy));
    }
  }

  @Override
  public long register(Plan caller, Inbox inbox) {
    long number = inboxes.add(inbox);
    if (query.ownReads() instanceof OwnReads own) {
      own.noteInbox(caller, number);
    }
    return number;
  }

  @Override
  public void call(
      Evaluator caller, Callee callee, CallHeader header, long tag, Arguments arguments) {
    int level = header.level();
    if (!(calleeOf(arguments) instanceof Peer to)) {
      String name = arguments.peerName().reader().getValue().toString();
      fail(level, Exports.unknownPeer(caller.peer(), caller.plan(), callee.goal(), name));
      failed(header.address(), tag);
    } else if (!call(caller, callee, header, to, tag, arguments.binding())) {
      fail(level, Missing.unreachable(to));
      failed(header.address(), tag);
    }
  }

  @Override
  public boolean offerAndCall(
      Evaluator caller, Callee callee, CallHeader header, long tag, Arguments arguments) {
    if (!(header.canCarryOffers()
        && !caller.isQueryText()
        && calleeOf(arguments) instanceof Peer to
        && header.address().continuation() instanceof Continuation continuation)) {
      return false;
    }
    CallHeader both = tables.headers().offerAndForward(header);
    return walks.offerAndCall(both, tag, caller.peer(), to, arguments.binding())
        || (continuation.mayOffer(caller.peer().id(), to.id(), header.address().peer())
            && call(caller, callee, both, to, tag, arguments.all()));
  }

  @Override
  public void answer(PeerContext from, CallHeader call, long tag, Row answer) {
    ReturnAddress address = call.address();
    if (address.continuation() instanceof Continuation continuation
        && directory.peer(continuation.peerIn(answer, peerName)) instanceof Peer to
        && continuation.mayOffer(from.id(), to.id(), address.peer())) {
      CallHeader offer = tables.headers().offer(call);
      if (to.id() == from.id()) {
        requireNonNull(subqueries.ofCall(offer, to, to.id())).add(tag, answer);
        return;
      }
      if (tupleFor(from, to, address.level(), answer) instanceof Batch batch) {
        if (from.id() == query.origin().id()) {
          vouch(batch, from, to, offer, continuation.binding().apply(answer, new Row()));
        }
        batch.call(offer, from.id(), to.id(), tag, answer);
        return;
      }
    }
    deliver(from, address, tag, answer);
  }

  @Override
  public void deliver(PeerContext from, ReturnAddress address, long tag, Row answer) {
    if (address.node() == node && from.id() != query.origin().id()) {
      meter.noteAnswer(address.inbox(), answer);
    }
    replyTo(from, address, answer).answer(address.inbox(), tag, answer);
  }

  @Override
  public void deliverContinued(PeerContext from, CallHeader call, long tag, Row answer) {
    replyTo(from, call.address(), answer)
        .continued(call.address().continuationInbox(), tag, call.addressDigest(), answer);
  }

  @Override
  public void edge(PeerContext from, ReturnAddress address, long parent, long child) {
    replyTo(from, address, Row.EMPTY).edge(address.inbox(), parent, child);
  }

  @Override
  public void complete(PeerContext from, ReturnAddress address, long tag) {
    Batch batch =
        isOwn(from, address)
            ? local
            : batchFor(from, address.node(), address.peer(), address.level());
    // It speaks only of its own batch. Without it, the caller waits for its level's release.
    if (!outbox.isSplit(address.node())) {
      batch.complete(address.inbox(), tag);
    }
  }

  @Override
  public boolean speaksFor(int host, Row name) {
    return directory.peer(name) instanceof Peer peer && route.nodeOf(peer) == host;
  }

  @Override
  public void row(Row row) {
    outbox.row(row);
  }

  @Override
  public void fail(int level, Missing missing) {
    outbox.fail(failures.reportedLevel(level), missing);
  }

  @Override
  public void failed(ReturnAddress address, long tag) {
    if (failures.mustTell(address, lastCallee)) {
      batchFor(address.node(), address.peer(), address.level()).failed(address.inbox(), tag);
    }
  }

  private @Nullable Peer calleeOf(Arguments arguments) {
    return directory.peer(arguments.peerId()) instanceof Peer known
        ? known
        : directory.peer(arguments.peerName());
  }

  /** Returns false, having done nothing, if neither copy of the callee may be used. */
  private boolean call(
      Evaluator caller, Callee callee, CallHeader header, Peer to, long tag, Row row) {
    PeerContext from = caller.peer();
    boolean isOrigins = from.id() == query.origin().id();
    if (isOrigins && header.kind() == CallHeader.Kind.CALL) {
      meter.noteCall(header.goal(), header.address().inbox());
    }
    if (to.id() != from.id()) {
      Batch batch = tupleFor(from, to, header.level(), row);
      if (batch != null) {
        if (isOrigins && header.kind() != CallHeader.Kind.OFFER_AND_FORWARD) {
          vouch(batch, from, to, header, row);
        }
        batch.call(header, from.id(), to.id(), tag, row);
      }
      return batch != null;
    }
    if (subqueries.ofOwnCall(header, caller, callee) instanceof Subquery subquery) {
      if (caller.isQueryText()) {
        tables.setCaller(from.id());
      }
      if (caller.isQueryText() && subquery instanceof QueuedSubquery queued && queued.discloses()) {
        subquery.countRequest();
      }
      subquery.add(tag, row);
    } else {
      failed(header.address(), tag);
    }
    return true;
  }

  /** Tells a callee if the origin's next call, in the same batch, is for a key that is no guess. */
  private void vouch(Batch batch, PeerContext origin, Peer callee, CallHeader header, Row binding) {
    if (wireVersions.applyAsInt(route.nodeOf(callee)) >= Batch.FIRST_WITH_VOUCHED
        && charges.vouchesFor(origin, callee, header.goal(), binding)) {
      batch.vouched(origin.id(), callee.id(), meter.keyOf(header.goal(), binding));
    }
  }

  private boolean isOwn(PeerContext from, ReturnAddress address) {
    return address.peer() == from.id() && address.node() == node;
  }

  private Batch replyTo(PeerContext from, ReturnAddress address, Row tuple) {
    return isOwn(from, address)
        ? local
        : tupleFor(from, address.node(), address.peer(), address.level(), tuple);
  }

  /** Null if neither copy of that peer may be used. */
  private @Nullable Batch tupleFor(PeerContext from, Peer to, int level, Row tuple) {
    int toNode = route.nodeOf(to);
    return toNode == Route.NOWHERE ? null : tupleFor(from, toNode, to.id(), level, tuple);
  }

  /**
   * The batch for a tuple between two peers, which is counted whether or not it leaves the node.
   */
  private Batch tupleFor(PeerContext from, int toNode, int toPeer, int level, Row tuple) {
    from.countTuple();
    if (toNode == node) {
      outbox.countLocalBytes(tuple);
    }
    return batchFor(from, toNode, toPeer, level);
  }

  private Batch batchFor(PeerContext from, int toNode, int toPeer, int level) {
    from.countMessage(toPeer);
    return batchFor(toNode, toPeer, level);
  }

  Batch batchFor(int toNode, int toPeer, int level) {
    return toNode == node ? local : outbox.batchFor(toNode, toPeer, level);
  }
}
