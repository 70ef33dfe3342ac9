package org.peerlog.datalog.engine.origin;

import static java.util.Objects.requireNonNull;
import static org.peerlog.datalog.engine.origin.AwaitedPeers.ANY_PEER;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.api.AnswerListener;
import org.peerlog.datalog.engine.api.KeyedRows;
import org.peerlog.datalog.engine.api.LoadListener;
import org.peerlog.datalog.engine.api.Missing;
import org.peerlog.datalog.engine.api.Question;
import org.peerlog.datalog.engine.path.PathRelay;
import org.peerlog.datalog.engine.table.WalkStart;
import org.peerlog.datalog.engine.wire.CriticalPath;
import org.peerlog.datalog.engine.wire.FaultCause;
import org.peerlog.datalog.engine.wire.FaultException;
import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.engine.wire.Pulling;
import org.peerlog.datalog.engine.wire.Route;
import org.peerlog.datalog.engine.wire.Terms;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;

/** One try at a query, along one route, from its first message until its ledger is settled. */
final class Attempt {

  /**
   * The news of a good end waits to share packets if it is for more nodes, or the origin is busy.
   */
  private static final int FEW_NODES = 16;

  private static final int SMALL_VISIT_BYTES = 32 << 10;

  final long id;
  final Route route;
  final long startedAt;
  final boolean isAsWritten;
  final StallProbes probes;
  final InvolvedNodes nodes = new InvolvedNodes();

  private final CoordinatorContext context;
  private final Directory directory;
  private final long query;
  private final long deadline;
  private final MemoryAccount memory;
  private final ResultCollector results;
  private final byte[] terms;
  private final long firstId;
  private final Ledger ledger = new Ledger();
  private final BatchRelay batchRelay;
  private final PathRelay paths;
  private final Pulling pulling;
  private final MissingPeers missing = new MissingPeers();
  private final Map<Integer, Debt> absent = new LinkedHashMap<>();

  /** The node that each peer has reported from. */
  private final Map<Integer, Integer> heardFrom = new LinkedHashMap<>();

  private final AnswerListener listener;
  private final Blame blame;

  /** Null if the query may have no walk. */
  private final @Nullable WalkSubgoals subgoals;

  private @Nullable PulledWalk walk;

  /** That of the report which is being applied. */
  private CriticalPath appliedPath = CriticalPath.START;

  private boolean hasHeardFromOthers;
  private boolean hasModeRefusal;
  private long nextId;

  /** What all the attempts of a query share. */
  record Shared(
      long query,
      long deadline,
      MemoryAccount memory,
      ResultCollector results,
      AnswerListener listener,
      Blame blame) {}

  Attempt(CoordinatorContext context, Shared shared, Terms terms, @Nullable WalkSubgoals subgoals) {
    this.context = context;
    this.query = shared.query;
    this.deadline = shared.deadline;
    this.memory = shared.memory;
    this.results = shared.results;
    this.listener = shared.listener;
    this.blame = shared.blame;
    this.subgoals = subgoals;
    this.batchRelay = new BatchRelay(context.beat(), context.pullPolicy().isNetworkSlow());
    this.terms = terms.encode();
    this.id = Terms.attemptId(query, this.terms);
    this.firstId = context.freshId();
    this.nextId = firstId;
    this.route = terms.route();
    this.isAsWritten = terms.asWritten();
    this.pulling = terms.pulling();
    this.directory = context.directory();
    this.paths = new PathRelay(route, directory);
    this.startedAt = context.nowMillis();
    batchRelay.narrowRoundsUntil(
        startedAt
            + context
                .pullPolicy()
                .narrowMillis(context.load(), directory.nodes().size(), millisLeft()),
        context.node());
    this.probes =
        new StallProbes(
            context, ledger, deadline, node -> send(node, new Message.Check(query, id)));
  }

  void start(Question question, Pinning pinning) {
    long millisLeft = millisLeft();
    long first = nextId++;
    ledger.produce(
        context.node(), new Message.Produced(first, context.node(), 0, question.origin().id()));
    nodes.add(context.node());
    context.openSite(
        new Message.Work(query, id, first, terms, CriticalPath.START, millisLeft, new byte[0]),
        question,
        subgoals == null ? null : this::startWalk);
    for (int node : pinning.versionPins().keySet()) {
      nodes.add(node);
      send(
          node,
          new Message.VersionPins(query, id, terms, millisLeft, pinning.versionPins().get(node)));
    }
  }

  /**
   * Returns false if the attempt can't go on, because a node lost its tables, or a peer was seen at
   * two versions.
   *
   * @throws FaultException if a report that has had its turn is garbled
   */
  boolean receive(int node, Message.Report report, LoadListener load) {
    if (ledger.isDuplicate(node, report)) {
      return true;
    }
    probes.heardFrom(node);
    if (node != context.node() && !hasHeardFromOthers) {
      hasHeardFromOthers = true;
      context.pullPolicy().firstReply(context.nowMillis() - startedAt);
    }
    nodes.reported(node, report);
    if (!ledger.receive(node, report)) {
      return false;
    }
    // A sealed batch goes on before its report is applied, as it would have if sent directly.
    batchRelay.receive(node, report.sealedBatches(), report.criticalPath(), context.nowMillis());
    batchRelay.noteProduced(node, report.produced(), context.nowMillis());
    while (ledger.applyNext() instanceof Ledger.Applied(int sender, Message.Report applied)) {
      boolean mayBeTooNew = nodes.followsLostCheck(sender, applied, context.nowMillis());
      if ((mayBeTooNew && nodes.contains(sender))
          || !results.add(sender, applied, context.directory())
          || !paths.adopt(applied.paths(), this::adopt)) {
        return false;
      }
      for (Message.PeerWork work : applied.peers()) {
        if (heardFrom.put(work.peer(), sender) == null) {
          blame.debts.heardFrom(work.peer());
        }
      }
      probes.ledgerMoved();
      for (Message.Failure failure : applied.failures()) {
        fail(sender, failure.missing());
      }
      for (Message.Produced message : applied.produced()) {
        nodes.add(message.node());
        // Only now may the origin's site see this batch: the versions that it rests on are known.
        if (message.node() == context.node() && sender != context.node()) {
          context.deliver(
              sender,
              new Message.Work(
                  query, id, message.id(), terms, applied.criticalPath(), 0, applied.batch()));
          if (!pulling.areHopsCheap()) {
            batchRelay.awaitOwnSite(context.node(), /* mayStart= */ false, context.nowMillis());
          }
        }
      }
      takeVisited(sender, applied);
      if (!mayBeTooNew) {
        paths.receive(sender, applied.paths(), batchRelay::addLetter);
      }
      results.deliver(applied.rows(), listener);
      load.progress(sender, applied.criticalPath().load());
    }
    visitUntakenIfIdle();
    if (pulling.isDirect() && batchRelay.hasGathered()) {
      batchRelay.endRoundSoon(context.nowMillis()); // Direct hops do not keep step with rounds.
    }
    for (Ledger.Release release : ledger.takeReleases()) {
      long message = nextId++;
      ledger.produce(
          context.node(), new Message.Produced(message, release.node(), release.level(), ANY_PEER));
      send(
          release.node(),
          new Message.Release(query, id, message, release.level(), release.throughReport()));
    }
    return true;
  }

  long wakesAt() {
    return Math.min(Math.min(probes.wakesAt(), repliesDueAt()), batchRelay.dueAt());
  }

  private long repliesDueAt() {
    if (!paths.hasNews()) {
      return Long.MAX_VALUE;
    }
    return pulling.isDirect() ? Long.MIN_VALUE : batchRelay.roundEndsAt();
  }

  void relayBatches(long now) {
    if (repliesDueAt() <= now) {
      paths.takeReplies((node, letters) -> passOn(node, letters, now));
    }
    batchRelay.reviewPacing(
        millisLeft(), context.pullPolicy().areManyNodesBusy(directory.nodes().size()), now);
    for (BatchRelay.Outgoing each : batchRelay.takeDue(now, this::waitsForLink)) {
      boolean hasBundle = !each.sealedBatches.isEmpty() || !each.letters.isEmpty();
      if (hasBundle) {
        nodes.sentBundle(each, now);
      }
      boolean hasTerms = ledger.hasHeardFrom(each.node) && !nodes.mayHaveRestarted(each.node);
      byte[] needed = hasTerms ? Terms.KNOWN : terms;
      boolean hasVisit = each.calls instanceof DueCalls calls && visit(each, calls, needed);
      if (!hasBundle) {
        if (!hasVisit) {
          batchRelay.expectNothingFrom(each.node);
        }
        continue;
      }
      send(
          each.node,
          new Message.Bundle(
              query,
              id,
              needed,
              each.criticalPath,
              millisLeft(),
              batchRelay.isWide(),
              each.sealedBatches,
              each.letters));
    }
    visitUntakenIfIdle();
  }

  long memoryBytes() {
    return ledger.memoryBytes()
        + batchRelay.memoryBytes()
        + paths.memoryBytes()
        + missing.memoryBytes();
  }

  /** Whether nothing is in flight, no negation or aggregate is undecided, and no call failed. */
  boolean isComplete() {
    return isSettled() && !ledger.hasWaits() && missing.isEmpty();
  }

  /** About how much of its time a new attempt would have to spend again. */
  long millisAtStake(long now) {
    double kept = walk == null ? 0 : requireNonNull(subgoals).doneShare();
    return (long) ((now - startedAt) * (1 - kept));
  }

  @Nullable PulledWalk walk() {
    return walk;
  }

  boolean hasModeRefusal() {
    return hasModeRefusal;
  }

  boolean isSettled() {
    return ledger.isSettled() && !hasUntakenSubgoals() && !hasAbandonedWalk();
  }

  /** See {@link PulledWalk#isAbandoned}. */
  boolean hasAbandonedWalk() {
    return walk != null && walk.isAbandoned();
  }

  Collection<Message.CheckedVersion> checkedVersions() {
    return paths.versions();
  }

  boolean involvesSuspect() {
    return nodes.hasSuspect(context.health());
  }

  List<Missing> missing() {
    return missing.toList();
  }

  /** The members of whom a site has said that neither copy could be used. */
  List<Debt> absent() {
    return List.copyOf(absent.values());
  }

  Set<Integer> peersHeardFrom() {
    return heardFrom.keySet();
  }

  /**
   * The peers that have been sent work and have not reported it done.
   *
   * @param isForVerdict otherwise a {@link Ledger#sample} will do
   */
  Collection<Debt> awaited(boolean isForVerdict) {
    var awaited = new AwaitedPeers(context);
    for (Ledger.Outstanding each : isForVerdict ? ledger.outstanding() : ledger.sample()) {
      awaited.addReceivers(each, isVisit(each), peer -> witnessOf(each, peer));
    }
    awaited.addPeersOfWholeNodes(heardFrom);
    if (isForVerdict && walk instanceof PulledWalk pulled) {
      awaited.addUnheard(pulled, results);
    }
    return awaited.debts();
  }

  boolean hasOutstanding(int sender, int receiver) {
    return ledger.hasOutstanding(sender, receiver);
  }

  /**
   * Tells every node that took part to drop its site.
   *
   * @return those nodes
   */
  IntSet finish(boolean mayRetry) {
    var finish = new Message.Finish(query, id, mayRetry);
    boolean canWait =
        ledger.isSettled() && (nodes.size() > FEW_NODES || context.pullPolicy().hasManyQueries());
    IntSet told = nodes.addChecked();
    for (int node : told) {
      if (node == context.node() || !context.health().isLost(node)) {
        results.addFrame(canWait ? context.sendLater(node, finish) : context.send(node, finish));
      }
    }
    return told;
  }

  private void fail(int sender, Missing failure) {
    Missing reported = blame.reported(failure, sender, route);
    missing.add(reported);
    if (reported.isUnreachable()
        && context.directory().peer(Value.of(reported.peer())) instanceof Peer peer) {
      blame.debts.foundAbsent(
          absent.computeIfAbsent(peer.id(), _ -> Debt.ofAbsent(peer, sender, reported)));
    }
    hasModeRefusal |= failure.reason() == Missing.Reason.NO_MODE;
  }

  /** The origin's site calls this in a slice, and so reports afterwards. */
  private void startWalk(WalkStart start) {
    walk =
        new PulledWalk(
            start, requireNonNull(subgoals), directory, route, memory, new WalkListener());
    if (!walk.isAbandoned()) {
      walk.visitUntaken();
    }
  }

  private void takeVisited(int sender, Message.Report report) {
    appliedPath = report.criticalPath();
    try {
      for (int i = 0; walk != null && i < report.visited().size(); i++) {
        walk.take(sender, report.visited().get(i));
      }
    } catch (MalformedException _) {
      throw new FaultException(new FaultCause.LinkLost(sender));
    }
  }

  private boolean hasUntakenSubgoals() {
    return walk != null && requireNonNull(subgoals).hasUntaken();
  }

  private void visitUntakenIfIdle() {
    if (ledger.isSettled() && hasUntakenSubgoals() && batchRelay.memoryBytes() == 0) {
      requireNonNull(walk).visitUntaken();
    }
  }

  /** One small visit at a time may always go, since others have then congested the link. */
  private boolean waitsForLink(BatchRelay.Outgoing each) {
    return context.links().isCongested(each.node)
        && (each.calls == null
            || each.bytes > SMALL_VISIT_BYTES
            || ledger.hasOutstanding(context.node(), each.node));
  }

  /** Returns false if that node has reached all those subgoals by itself. */
  private boolean visit(BatchRelay.Outgoing to, DueCalls due, byte[] neededTerms) {
    var peers = new IntArrayList();
    byte[] calls = due.take(requireNonNull(subgoals), peers);
    if (peers.isEmpty()) {
      return false;
    }
    long message = nextId++;
    ledger.produce(context.node(), Message.Produced.of(message, to.node, 0, peers));
    nodes.add(to.node);
    WalkStart start = requireNonNull(walk).start;
    send(
        to.node,
        new Message.TableCalls(
            query,
            id,
            message,
            neededTerms,
            to.criticalPath,
            millisLeft(),
            batchRelay.isWide(),
            walk.shape,
            start.address().inbox(),
            start.tag(),
            calls));
    return true;
  }

  /** Of the coordinator's own messages, only visits and the first are for particular peers. */
  private boolean isVisit(Ledger.Outstanding each) {
    long number = each.message().id() - firstId;
    return each.sender() == context.node() && number > 0 && number < nextId - firstId;
  }

  private int witnessOf(Ledger.Outstanding each, int peer) {
    int witness = ledger.witnessOf(each);
    return witness == context.node() && walk != null && isVisit(each)
        ? walk.callerOf(peer)
        : witness;
  }

  private boolean adopt(int node, Message.CheckedVersion version) {
    return results.adopt(node, version, context.directory());
  }

  /** If that site is here, its starts are ready in a moment, and can leave with this round. */
  private void passOn(int node, List<Message.Letter> replies, long now) {
    long message = nextId++;
    ledger.produce(context.node(), new Message.Produced(message, node, 0, ANY_PEER));
    send(node, new Message.PathReplies(query, id, message, replies));
    if (node == context.node()) {
      batchRelay.awaitOwnSite(node, /* mayStart= */ true, now);
    }
  }

  private long millisLeft() {
    return Math.max(0, deadline - context.nowMillis());
  }

  private void send(int node, Message message) {
    results.addFrame(context.send(node, message));
  }

  private final class WalkListener implements PulledWalk.Listener {
    private final @Nullable KeyedRows keyed = listener.keyedRows();

    @Override
    public @Nullable KeyedRows keyedRows() {
      return keyed;
    }

    @Override
    public boolean rowByKey(int key, Row rest) {
      return results.deliverByKey(key, rest, requireNonNull(keyed));
    }

    @Override
    public void rows(List<Row> rows, boolean areDistinct) {
      results.deliverOfWalk(rows, areDistinct, listener);
    }

    @Override
    public void batchForTables(byte[] batch) {
      long message = nextId++;
      ledger.produce(context.node(), new Message.Produced(message, context.node(), 0, ANY_PEER));
      context.deliver(
          context.node(), new Message.Work(query, id, message, terms, appliedPath, 0, batch));
    }

    @Override
    public void due(int node, Row subgoal, int number) {
      batchRelay.addCall(node, subgoal, number, appliedPath);
    }

    @Override
    public boolean needsEveryOwnRow() {
      return listener.needsEveryOwnRow();
    }

    @Override
    public void refused(Peer peer) {
      context.pullPolicy().refusedOpenCall(peer.id(), context.nowMillis());
    }

    @Override
    public void unreachable(int caller, Peer peer) {
      if (!absent.containsKey(peer.id())) {
        fail(caller, Missing.unreachable(peer));
      }
    }
  }
}
