package org.peerlog.engine.site;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.peerlog.directory.Directory;
import org.peerlog.directory.Peer;
import org.peerlog.engine.api.Missing;
import org.peerlog.engine.evaluation.Arguments;
import org.peerlog.engine.evaluation.Evaluator;
import org.peerlog.engine.evaluation.OwnReads;
import org.peerlog.engine.evaluation.PeerContext;
import org.peerlog.engine.evaluation.QueryContext;
import org.peerlog.engine.exchange.Inquiries;
import org.peerlog.engine.exchange.Outbox;
import org.peerlog.engine.path.Call;
import org.peerlog.engine.path.SitePaths;
import org.peerlog.engine.table.Agenda;
import org.peerlog.engine.table.Inbox;
import org.peerlog.engine.table.QueuedSubquery;
import org.peerlog.engine.table.Router;
import org.peerlog.engine.table.Subquery;
import org.peerlog.engine.table.TableContext;
import org.peerlog.engine.wire.Batch;
import org.peerlog.engine.wire.BatchReader;
import org.peerlog.engine.wire.CallHeader;
import org.peerlog.engine.wire.FaultCause;
import org.peerlog.engine.wire.FaultException;
import org.peerlog.engine.wire.Inquiry;
import org.peerlog.engine.wire.ReturnAddress;
import org.peerlog.engine.wire.Route;
import org.peerlog.engine.wire.SubgoalId;
import org.peerlog.memory.MemoryLimitException;
import org.peerlog.plan.Callee;
import org.peerlog.plan.Continuation;
import org.peerlog.plan.Evidence;
import org.peerlog.plan.Goal;
import org.peerlog.plan.Plan;
import org.peerlog.value.MalformedException;
import org.peerlog.value.Row;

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

  /** Answers may be for a few nodes that have joined since this node's directory was made. */
  private static final int MOST_UNLISTED_NODES = 8;

  private final int node;
  private final Directory directory;
  private final Route route;
  private final QueryContext query;
  private final Outbox outbox;
  private final SitePaths paths;
  private final Inquiries inquiries;
  private final LocalPeers peers;
  private final TableContext tables;
  private final Subqueries subqueries;
  private final List<Inbox> inboxes = new ArrayList<>();
  private final List<Agenda.Share> inboxOwners = new ArrayList<>();
  private final long firstInbox;
  private final Receiver local;
  private final Consults consults;
  private final Visits visits;
  private final Row hintedBinding = new Row();
  private final Row peerName = new Row();
  private final IntSet unlistedNodes = new IntArraySet();
  private @Nullable BatchReader unfinished;
  private int lastCallee;

  CallRouter(
      SiteParts parts,
      QueryContext query,
      LocalPeers peers,
      Function<Router, TableContext> tablesOf) {
    node = parts.node();
    directory = parts.directory();
    route = parts.route();
    outbox = parts.outbox();
    paths = parts.paths();
    inquiries = parts.inquiries();
    this.query = query;
    this.peers = peers;
    firstInbox = parts.siteId() & ~ReturnAddress.MAX_INBOX;
    local = new Receiver(node);
    lastCallee = query.origin().id();
    tables = tablesOf.apply(this);
    subqueries = new Subqueries(tables, query, peers, route.originNode());
    consults = new Consults(parts, peers, tables);
    visits = new Visits(new Visits.Context(parts, query, peers, tables, consults, local));
  }

  Visits visits() {
    return visits;
  }

  TableContext tables() {
    return tables;
  }

  /** The peer on this node that was called last. */
  int lastCallee() {
    return lastCallee;
  }

  /** Takes in a batch from another node. If {@link #isInBatch} then, it must be given again. */
  void receive(int sender, byte[] batch) {
    BatchReader reader = unfinished != null ? unfinished : new BatchReader(batch, tables.headers());
    var receiver = new Receiver(sender);
    long until = tables.agenda().spent() + BATCH_FUEL_PER_SLICE;
    boolean isRead = false;
    for (int i = 0; i < ENTRIES_PER_SLICE && !isRead && tables.agenda().spent() < until; i++) {
      isRead = reader.readSome(receiver, 1);
    }
    unfinished = isRead ? null : reader;
  }

  /** Whether a long batch or visit has been only partly read. */
  boolean isInBatch() {
    return unfinished != null || visits.isInVisit();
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
    if (inboxes.size() > ReturnAddress.MAX_INBOX) {
      throw MemoryLimitException.tooLarge();
    }
    long number = firstInbox + inboxes.size();
    inboxes.add(inbox);
    inboxOwners.add(tables.agenda().current());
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
      String detail =
          "a call at " + caller.peer().name() + " names it, but it is not in the directory";
      fail(level, new Missing(name, Missing.Reason.UNKNOWN_PEER, detail));
    } else if (!call(caller, callee, header, to, tag, arguments.binding())) {
      fail(level, Missing.unreachable(to));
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
    return visits.offerAndCall(both, tag, caller.peer(), to, arguments.binding())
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
        batch.call(offer, from.id(), to.id(), tag, answer);
        return;
      }
    }
    deliver(from, address, tag, answer);
  }

  @Override
  public void deliver(PeerContext from, ReturnAddress address, long tag, Row answer) {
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
    outbox.fail(level, missing);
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
    if (to.id() != from.id()) {
      Batch batch = tupleFor(from, to, header.level(), row);
      if (batch != null) {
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
    }
    return true;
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

  private Batch batchFor(int toNode, int toPeer, int level) {
    return toNode == node ? local : outbox.batchFor(toNode, toPeer, level);
  }

  /** Takes in what the peers of one node, which may be this one, have for the peers here. */
  private final class Receiver implements Batch, Visits.Tables {
    private final int sender;

    Receiver(int sender) {
      this.sender = sender;
    }

    @Override
    public void call(CallHeader header, int callerId, int callee, long tag, Row binding) {
      Peer caller = callerOf(callerId, callee);
      // Only such a call is told that it is complete, so it must not be made for another's table.
      if (header.kind() == CallHeader.Kind.CALL
          && (header.address().peer() != callerId || header.address().node() != sender)) {
        throw new MalformedException("a peer's own call with another's return address");
      }
      if (directory.node(header.address().node()) == null) {
        admitUnlisted(header.address().node());
      }
      if (this == local
          || !(directory.peer(callee) instanceof Peer to
              && visits.takeDirect(header, tag, caller, to, binding))) {
        add(limitEvidence(header, callerId), caller, callee, tag, binding);
        if (header.kind() != CallHeader.Kind.OFFER) {
          int width = header.goal().adornment().given();
          giveHint(header, callee, tag, hintedBinding.wrap(binding).keepFirst(width));
        }
      }
    }

    @Override
    public void consult(long site, int number, Row goal, int caller, int callee, Row binding) {
      consults.serve(sender, site, number, goal, callerOf(caller, callee).id(), callee, binding);
    }

    @Override
    public void consulted(long site, int number, @Nullable Row answers) {
      consults.receive(sender, site, number, answers);
    }

    private Peer callerOf(int id, int callee) {
      if (directory.peer(id) instanceof Peer caller
          && id != callee
          && (this == local || caller.livesOn(sender))) {
        return caller;
      }
      throw new MalformedException("a node spoke for a peer that is not its own");
    }

    @Override
    public void giveHint(CallHeader header, int callee, long tag, Row binding) {
      if (paths.mayBeOnChain(callee, binding)
          && peers.called(callee) instanceof PeerContext peer
          && paths.hintFor(header, tag, peer, binding) instanceof Row hint) {
        ReturnAddress address = header.address();
        batchFor(address.node(), address.peer(), header.level()).hint(header, tag, hint);
        outbox.pullOpenCalls();
      }
    }

    @Override
    public void hint(CallHeader header, long tag, Row hint) {
      if (header.address().node() != node || header.kind() == CallHeader.Kind.OFFER) {
        throw new MalformedException("a hint for another's call, or for an offer");
      }
      inbox(header.address().inbox());
      if (!(directory.peer(header.address().peer()) instanceof Peer peer && peer.livesOn(node))) {
        throw new MalformedException("a hint for a peer that is not here");
      }
      paths.hinted(sender, header, tag, hint);
    }

    @Override
    public void start(CallHeader header, long tag, SubgoalId link, long proof) {
      if (!(header.address().node() == sender
          && directory.peer(header.address().peer()) instanceof Peer caller
          && caller.livesOn(sender))) {
        throw new MalformedException("a start from a node that did not make the call");
      }
      if (header.kind() == CallHeader.Kind.OFFER) {
        throw new MalformedException("a start for an offer, whose goal is not that of its answers");
      }
      if (!(paths.started(header, tag, link, proof)
          instanceof SitePaths.Started(Call call, boolean isAnswerToo))) {
        return;
      }
      CallHeader started = tables.headers().forward(header, call.goal());
      Peer callee = requireNonNull(directory.peer(call.peer()));
      Row row = call.binding();
      if (isAnswerToo && started.canCarryOffers()) {
        started = tables.headers().offerAndForward(started);
        row = row.concat(Row.of(callee.name()));
      }
      if (!visits.takeDirect(started, tag, caller, callee, row)) {
        add(started, caller, callee.id(), tag, row);
      }
      // The origin drops the open calls to links that were started with this one.
      outbox.pullOpenCalls();
    }

    @Override
    public void add(CallHeader header, Peer caller, int callee, long tag, Row binding) {
      add(header, caller, callee, tag, binding, /* isCounted= */ false);
    }

    @Override
    public void addCounted(CallHeader header, Peer caller, int callee, long tag, Row binding) {
      add(header, caller, callee, tag, binding, /* isCounted= */ true);
    }

    private void add(
        CallHeader header, Peer caller, int callee, long tag, Row binding, boolean isCounted) {
      lastCallee = callee;
      tables.setCaller(caller.id());
      Agenda.Share before = tables.agenda().current();
      if (directory.peer(callee) != null) {
        tables.agenda().workFor(callee);
      }
      if (subqueries.ofCall(header, caller, callee) instanceof Subquery subquery) {
        if (!isCounted) {
          subquery.countRequest();
        }
        subquery.add(tag, binding);
      }
      tables.agenda().workFor(before);
    }

    @Override
    public void answer(long inbox, long tag, Row answer) {
      Agenda.Share before = workForOwnerOf(inbox);
      inboxFor(inbox, answer).answer(tag, answer);
      tables.agenda().workFor(before);
    }

    @Override
    public void continued(long inbox, long tag, long digest, Row answer) {
      Agenda.Share before = workForOwnerOf(inbox);
      inboxFor(inbox, answer).continued(sender, tag, digest, answer);
      tables.agenda().workFor(before);
    }

    @Override
    public void edge(long inbox, long parent, long child) {
      Agenda.Share before = workForOwnerOf(inbox);
      inbox(inbox).edge(parent, child);
      tables.agenda().workFor(before);
    }

    @Override
    public void complete(long inbox, long tag) {
      Agenda.Share before = workForOwnerOf(inbox);
      inbox(inbox).complete(sender, tag);
      tables.agenda().workFor(before);
    }

    @Override
    public void inquiry(Inquiry inquiry) {
      if (inquiry instanceof Inquiry.Reply reply) {
        for (Inquiry.Sent each : reply.sent()) {
          if (each.hasCalls() && directory.node(each.message().node()) == null) {
            admitUnlisted(each.message().node());
          }
        }
      }
      inquiries.receive(sender, inquiry);
    }

    /** Each node that is answered costs a frame with the terms, and a link. */
    private void admitUnlisted(int other) {
      if (!directory.mayHaveJoined(other)
          || (unlistedNodes.add(other) && unlistedNodes.size() > MOST_UNLISTED_NODES)) {
        throw new MalformedException("return addresses at nodes that do not exist");
      }
    }

    /** A proof may show what the asker may read only if it goes straight to the origin. */
    private CallHeader limitEvidence(CallHeader header, int caller) {
      Goal goal = header.goal();
      if (goal.evidence() != Evidence.DIRECT
          || (caller == route.originPeer() && header.address().peer() == caller)) {
        return header;
      }
      var relayed = new Goal(goal.relation(), goal.adornment(), Evidence.RELAYED);
      return tables.headers().of(header.kind(), relayed, header.address());
    }

    private Inbox inboxFor(long inbox, Row answer) {
      Inbox target = inbox(inbox);
      target.check(answer);
      tables.agenda().spend(1);
      return target;
    }

    private Agenda.Share workForOwnerOf(long inbox) {
      return tables.agenda().workFor(inboxOwners.get(numberOf(inbox)));
    }

    private Inbox inbox(long inbox) {
      return inboxes.get(numberOf(inbox));
    }

    private int numberOf(long inbox) {
      long number = inbox - firstInbox;
      if (number < 0 || number >= inboxes.size()) {
        throw new MalformedException("a reply to a call that was never made");
      }
      return (int) number;
    }
  }
}
