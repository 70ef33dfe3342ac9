package org.peerlog.datalog.engine.origin;

import static org.peerlog.datalog.value.Invariants.check;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.api.AnswerListener;
import org.peerlog.datalog.engine.api.LoadListener;
import org.peerlog.datalog.engine.api.Missing;
import org.peerlog.datalog.engine.api.Missing.Reason;
import org.peerlog.datalog.engine.api.Question;
import org.peerlog.datalog.engine.api.Verdict;
import org.peerlog.datalog.engine.origin.CoordinatorState.AwaitingHolds;
import org.peerlog.datalog.engine.origin.CoordinatorState.AwaitingPeer;
import org.peerlog.datalog.engine.origin.CoordinatorState.Done;
import org.peerlog.datalog.engine.origin.CoordinatorState.Retrying;
import org.peerlog.datalog.engine.origin.CoordinatorState.Running;
import org.peerlog.datalog.engine.wire.FaultCause;
import org.peerlog.datalog.engine.wire.FaultException;
import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.engine.wire.Route;
import org.peerlog.datalog.engine.wire.VisitReply;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.memory.MemoryLimitException;

/**
 * One query at its origin, from the question to the verdict. A fault starts a new attempt, which
 * reads the same versions from other copies and sends no row twice. {@link CoordinatorState} lists
 * the states. After each event, the engine asks {@link #wakesAt} when to call {@link #wake}.
 *
 * <p>Invariant: the verdict is complete only when one attempt is settled with nothing missing, and
 * that attempt has found every row that was sent. Otherwise a member could end an attempt when half
 * of what another says about a subgoal had come, and leave that out of the next.
 */
public final class QueryCoordinator {
  private static final long POLL_MILLIS = 200;
  private static final long HOLD_REVIEW_MILLIS = 25;
  private static final long WITNESS_WAIT_MILLIS = 2000;
  private static final int MOST_DIRECTORY_WAITS = 5;
  private static final int MOST_DISCARDS = 8;

  /** An attempt has been worth making if so much of its work outlasts it. */
  private static final long FRUITFUL_MILLIS = 500;

  /** About what a coordinator takes between attempts, besides its lists. */
  private static final long WAITING_BYTES = 2048;

  public final MemoryAccount memory;

  private final CoordinatorContext context;
  private final long query;
  private final Question question;
  private final AnswerListener listener;
  private final LoadListener load;
  private final long startedAt;
  private final long deadline;
  private final ResultCollector results;
  private final RoutePlanner routePlanner;
  private final Blame blame;
  private final PeerWatch waits;
  private final VersionKeepers keepers;
  private final ReplicaHolds holds;
  private final ReportedNames names;
  private final FaultHistory faults;
  private final SuspectWatch suspects;
  private final TwinWatch twins;
  private final AttemptFactory factory;
  private final TriedRoutes triedRoutes = new TriedRoutes();

  /** The listener may outlive the query, so at the end this lets go of all but the verdict. */
  private final AtomicReference<Supplier<Verdict>> soFar =
      new AtomicReference<>(() -> verdict(List.of()));

  private CoordinatorState state;

  private int attempts;

  /** Those since the last whose work has been kept. Only these make the next one wait. */
  private int fruitlessAttempts;

  private int directoryWaits;
  private int discards;

  /** What is reserved for the attempt's reports and sealed batches. */
  private long attemptBytes;

  /** What is reserved for all that {@link Blame} keeps from one attempt to the next. */
  private long blameBytes;

  public QueryCoordinator(
      CoordinatorContext context,
      long query,
      Question question,
      AnswerListener listener,
      LoadListener load) {
    this.context = context;
    this.query = query;
    this.question = question;
    this.listener = listener;
    this.load = load;
    startedAt = context.nowMillis();
    deadline = startedAt + question.timeLeft().toMillis();
    memory = context.openAccount(query, question);
    results =
        new ResultCollector(
            memory,
            listener,
            (peer, node, work) -> triedRoutes.doubt(peer, node, work, context.nowMillis()),
            this::namedEpoch,
            startedAt);
    routePlanner = new RoutePlanner(context, query, question, load);
    blame = new Blame(context, query, question.origin(), routePlanner);
    waits = new PeerWatch(context, query, routePlanner, blame, results, listener, startedAt);
    keepers = new VersionKeepers(context, query, question, deadline, triedRoutes, results);
    holds = new ReplicaHolds(context, question, deadline, keepers);
    names = new ReportedNames(context);
    faults = new FaultHistory(context, question.origin(), routePlanner, blame);
    state = new Retrying(startedAt);
    var shared = new Attempt.Shared(query, deadline, memory, results, blame);
    factory = new AttemptFactory(context, question, load, shared, keepers, faults, triedRoutes);
    suspects = new SuspectWatch(context, routePlanner, blame, startedAt);
    twins = new TwinWatch(context, query, routePlanner, results);
  }

  public void start() {
    AtomicReference<Supplier<Verdict>> latest = soFar; // The lambda must not capture this.
    listener.began(() -> latest.get().get());
    startAttempt();
  }

  private void startAttempt() {
    if (results.doubted() instanceof DoubtedVersion unsettled) {
      giveUp(blame.firstVersionLost(unsettled.first().peer()));
      return;
    }

    // Other nodes may know such a peer already, and no pin could tell them which version to read.
    List<Missing> unpinnable = blame.unknownAmong(question.asOf().keySet());
    if (!unpinnable.isEmpty()) {
      end(unpinnable);
      return;
    }

    long now = context.nowMillis();
    Route route = routePlanner.route(now, blame::calledPeers);
    if (holds.areAwaitedFor(route, now)) {
      if (!(state instanceof AwaitingHolds(long reviewAt) && now < reviewAt)) {
        become(new AwaitingHolds(now + HOLD_REVIEW_MILLIS));
      }
      return;
    }
    AttemptFactory.Next next = factory.next(route, attempts, now);
    Attempt attempt = next.attempt();
    fruitlessAttempts++;
    attempts++;
    results.startAttempt();
    become(new Running(attempt));
    triedRoutes.began(route, factory.pinnedUnder(), holds.endWait(), now);
    attempt.start(question, next.pinning());
  }

  public boolean isDone() {
    return state instanceof Done;
  }

  public VisitTimes visitTimes() {
    return results.visitTimes;
  }

  public boolean isRunning(long id) {
    return state instanceof Running(Attempt attempt) && attempt.id == id;
  }

  /** That node has had a site for an attempt that is over, and must hear when the query is too. */
  public void addKeeper(int node) {
    keepers.add(node);
  }

  /** 0 if none is running. */
  public long attemptId() {
    return state instanceof Running(Attempt attempt) ? attempt.id : 0;
  }

  /**
   * @param bytes the report's size on the wire; 0 from the origin's own site
   */
  public void receive(int node, Message.Report report, int bytes) {
    results.addFrame(bytes);
    receive(
        node,
        report.peers(),
        names.namesRealNodes(report),
        attempt -> {
          routePlanner.delivered(node, report.consumed());
          return attempt.receive(node, report, load);
        });
  }

  /**
   * @param bytes the reply's size on the wire; 0 from the origin's own node
   */
  public void receive(int node, VisitReply reply, int bytes) {
    results.visitTimes.replied(
        node, reply.visit(), reply.records().length(), reply.criticalPath(), context.nowMillis());
    results.addFrame(bytes);
    receive(
        node,
        reply.peers(),
        /* namesRealNodes= */ true,
        attempt -> {
          routePlanner.delivered(node, new long[] {Message.nameOf(context.node(), 0)});
          return attempt.receive(node, reply, load);
        });
  }

  /**
   * @param take gives the attempt a report or a reply, and says whether it can go on
   */
  private void receive(
      int node, List<Message.PeerWork> peers, boolean namesRealNodes, Predicate<Attempt> take) {
    Attempt attempt = runningAttempt();
    factory.noteWalkOf(attempt);
    if (!names.isAboutItsOwnPeers(node, peers) || !namesRealNodes) {
      routePlanner.linkLost(context.node(), node, context.nowMillis());
      retry();
      return;
    }
    for (Message.PeerWork work : peers) {
      if (isNewcomer(work)) {
        awaitDirectory(node, peers.stream().filter(this::isNewcomer).toList());
        return;
      }
    }
    waits.heard(attempt, peers, attempts);
    boolean isConsistent;
    try {
      isConsistent = take.test(attempt);
    } catch (FaultException garbled) {
      receive(context.node(), new Message.Fault(query, attempt.id, garbled.fault()));
      return;
    }
    if (isConsistent) {
      review(attempt);
    } else {
      factory.pinInTerms();
      if (results.doubted() instanceof DoubtedVersion doubt) {
        askWitnesses(doubt);
      } else {
        results.restoredPeer().ifPresentOrElse(peer -> giveUp(blame.restored(peer)), this::retry);
      }
    }
  }

  private @Nullable Long namedEpoch(int peer, long version) {
    return !question.epochs().isEmpty() && context.directory().peer(peer) instanceof Peer known
        ? question.epochs().get(new Question.Version(known.name().toString(), version))
        : null;
  }

  /** After the attempt has moved. */
  private void review(Attempt attempt) {
    if (factory.changePlanAfter(attempt)) {
      retryAfter(0);
    } else if (attempt.isSettled()) {
      settle(attempt.missing());
    } else {
      long needed = attempt.memoryBytes();
      memory.resize(attemptBytes, needed);
      attemptBytes = needed;
    }
  }

  private void askWitnesses(DoubtedVersion doubt) {
    if (doubt.witnesses().isEmpty()) {
      results.settle(doubt);
      retryAfter(0);
      return;
    }
    int peer = doubt.first().peer();
    if (doubt
        .witnesses()
        .intStream()
        .anyMatch(
            node -> context.directory().node(node) == null || context.health().isLost(node))) {
      giveUp(blame.firstVersionLost(peer));
      return;
    }
    retryAfter(WITNESS_WAIT_MILLIS);
    for (int node : doubt.witnesses()) {
      results.addFrame(context.send(node, new Message.Recall(query, peer)));
    }
  }

  public void receive(int node, Message.Recalled reply) {
    if (holds.hear(node, reply)) {
      if (state instanceof AwaitingHolds) {
        startAttempt();
      }
    } else if (results.doubted() instanceof DoubtedVersion doubt && doubt.awaits(node, reply)) {
      if (!doubt.hear(node, reply, context.nowMillis())) {
        giveUp(blame.firstVersionLost(reply.peer()));
      } else if (doubt.witnesses().isEmpty()) {
        results.settle(doubt);
        startAttempt();
      }
    }
  }

  /** Also for a node that has only been checked. */
  public void renewLease(int node) {
    Attempt attempt = runningAttempt();
    results.addFrame(context.send(node, new Message.Renew(query, attempt.id)));
    attempt.nodes.addUnlessOnlyChecked(node);
  }

  /** Also from a node that has only been checked, since it warns only once. */
  public void starvedAt(int node) {
    runningAttempt().nodes.addUnlessOnlyChecked(node);
    load.starved();
  }

  public void receive(int node, Message.Fault fault) {
    Attempt attempt = runningAttempt();
    if (attempt.nodes.isOnlyChecked(node)) {
      attempt.dropGuessesAt(node);
      return; // Should a call reach that node, it will repeat its fault.
    }
    attempt.nodes.addUnlessOnlyChecked(node);
    FaultCause cause = fault.cause();
    long now = context.nowMillis();
    if (names.isMadeUp(node, cause)) {
      routePlanner.linkLost(context.node(), node, now);
      retry();
      return;
    }
    var progress =
        new RetryPolicy.Progress(
            fruitlessAttempts, faults.memoryPauses(), deadline - now, load.mayBeRefused());
    switch (RetryPolicy.after(cause, faults.learnFrom(attempt, node, cause, now), progress)) {
      case RetryPolicy.GoOn _ -> {
        if (cause instanceof FaultCause.LinkSilent(int silent)) {
          hedgeAroundLink(attempt, node, silent);
        }
      }
      case RetryPolicy.Retry(long pauseMillis) -> retryAfter(pauseMillis);
      case RetryPolicy.End _ -> endBecauseOf(node, cause);
    }
    if (cause instanceof FaultCause.CopyUnavailable) {
      holdVersionsAt(node);
    }
  }

  private void endBecauseOf(int reporter, FaultCause cause) {
    switch (cause) {
      case FaultCause.TooBig(int peer) ->
          giveUp(blame.attribute(blame.outOfMemory(peer, true), reporter));
      case FaultCause.Bug(int peer) -> giveUp(blame.attribute(blame.internalError(peer), reporter));
      case FaultCause.NodeFull _ -> end(List.of(faults.crowdedOut()));
      case FaultCause.AtNode _, FaultCause.CopyUnavailable _, FaultCause.Outdated _ ->
          end(List.of(blame.originStopped()));
    }
  }

  public void receive(int node, Message.Serving serving) {
    if (waits.serves(node, serving, attempts) && state instanceof AwaitingPeer) {
      routePlanner.forgetFaults();
      startAttempt();
    } else if (state instanceof Running(Attempt attempt)) {
      int left = twins.leave(node, serving, attempt, context.nowMillis());
      if (left >= 0) {
        holdVersionsOf(left);
        retryAfter(0);
      }
    }
  }

  public void receive(int node, Message.NotServing copies) {
    waits.notServing(node, copies);
  }

  public void receive(int node, Message.LinkWorks reply) {
    routePlanner.linkWorks(node, (int) reply.attempt());
  }

  /**
   * That node may have died with versions that only it knew of. Its partners still have them, until
   * it is back and writes go on, which may be before this query calls those peers again.
   */
  public void holdVersionsOf(int node) {
    keepers.holdVersionsOf(node);
  }

  /**
   * That node is back, or is starting. If its partners were down too, nobody holds their versions
   * yet, and writes may go on before a poll has found the copies serving.
   */
  public void holdVersionsAt(int node) {
    boolean hasSentChecks = state instanceof Running(Attempt attempt) && attempt.nodes.hasChecked();
    if (!isDone() && (triedRoutes.hasAbandoned() || hasSentChecks)) {
      keepers.holdVersionsAt(node);
    }
  }

  public void lost(int node) {
    if (state instanceof Running(Attempt attempt) && attempt.nodes.contains(node)) {
      retry();
    } else if (state instanceof Running(Attempt attempt)) {
      attempt.dropGuessesAt(node);
    }
  }

  /** When something will be due even if no event comes. */
  public long wakesAt() {
    long next =
        switch (state) {
          case Retrying(long startAt) -> startAt;
          case AwaitingHolds(long reviewAt) -> reviewAt;
          case Running(Attempt attempt) -> Math.min(attempt.wakesAt(), suspects.reviewsAt(attempt));
          case AwaitingPeer(long pollAt) -> pollAt;
          case Done _ -> Long.MAX_VALUE;
        };
    // The clock rounds down, so the deadline has surely passed only a millisecond later.
    return Math.min(Math.min(next, waits.reviewsAt()), deadline + 1);
  }

  /** Does whatever is due, which may be nothing. */
  public void wake() {
    long now = context.nowMillis();
    if (now > deadline) {
      List<Missing> missing = new ArrayList<>(faults.missingAtDeadline(attemptIfRunning()));
      if (results.doubted() instanceof DoubtedVersion unsettled) {
        missing.add(blame.firstVersionLost(unsettled.first().peer()));
      }
      end(missing);
      return;
    }
    if (now >= waits.reviewsAt()) {
      waits.review(state, attempts, now);
    }
    switch (state) {
      case Running(Attempt attempt) -> wake(attempt, now);
      case Retrying(long startAt) when now >= startAt -> startAttempt();
      case AwaitingHolds(long reviewAt) when now >= reviewAt -> {
        holds.probeAwaited();
        startAttempt();
      }
      // The peer may have left, or have only now come to be listed, and so can't be polled.
      case AwaitingPeer(long pollAt)
          when now >= pollAt && context.directory().serial() != factory.pinnedUnder().serial() ->
          startAttempt();
      case AwaitingPeer(long pollAt) when now >= pollAt -> {
        waits.pollAbsent(attempts);
        become(new AwaitingPeer(now + POLL_MILLIS));
      }
      case Retrying _, AwaitingHolds _, AwaitingPeer _, Done _ -> {}
    }
  }

  /**
   * Ends because its reports, or the rows that are kept so that none is sent twice, are too many.
   */
  public void shed(MemoryLimitException loss) {
    if (!isDone()) {
      factory.dropWalk();
      giveUp(blame.outOfMemory(question.origin().id(), loss.isTooLargeAlone()));
    }
  }

  /** Ends because handling an event met a bug, after which no state here can be trusted. */
  public void crash() {
    if (!isDone()) {
      factory.dropWalk();
      end(List.of(blame.internalError(question.origin().id())));
    }
  }

  /** Ends without a verdict, since nobody is listening. */
  public void cancel() {
    become(new Done());
    keepOnly(verdict(List.of()));
  }

  /** Every change of state passes through here, so no attempt is left without telling its sites. */
  private void become(CoordinatorState next) {
    CoordinatorState previous = state;
    check(previous.mayBecome(next), "a query can't go from %s to %s", previous, next);
    state = next;
    if (previous instanceof Running(Attempt attempt)) {
      triedRoutes.ended(attempt.isSettled(), attempt.nodes.checkedAt());
      long now = context.nowMillis();
      results.visitTimes.attemptEnded(now);
      if (now - attempt.startedAt - attempt.millisAtStake(now) >= FRUITFUL_MILLIS) {
        fruitlessAttempts = 0;
        suspects.hedging.reset();
      }
      keepers.finish(attempt, /* mayRetry= */ !(next instanceof Done));
      memory.release(attemptBytes);
      attemptBytes = 0;
      if (!(next instanceof Done)) {
        blame.carryOver(attempt);
        results.keepChecked(attempt.checkedVersions());
        // A query that waits has left admission, so only memory limits how many there are.
        long needed = (next instanceof AwaitingPeer ? WAITING_BYTES : 0) + blame.memoryBytes();
        memory.resize(blameBytes, needed);
        blameBytes = needed;
      }
    }
    if (next instanceof Done) {
      keepers.release();
      memory.close();
    }
  }

  private Attempt runningAttempt() {
    if (state instanceof Running(Attempt attempt)) {
      return attempt;
    }
    throw new IllegalStateException("a query that is " + state + " has no attempt");
  }

  private void wake(Attempt attempt, long now) {
    if (suspects.shouldStartOver(attempt, now)) {
      hedge();
      return;
    }
    if (suspects.slowNode(attempt, now, deadline) instanceof Integer slow) {
      routePlanner.linkLost(context.node(), slow, now);
      holdVersionsOf(slow);
      hedge();
      return;
    }
    twins.look(attempt, now);
    attempt.sendDue(now);
    attempt.probes.probeQuietNodes(now, attempt.millisAtStake(now));
    attempt.probes.probeIfStalled(now);
    review(attempt);
  }

  private @Nullable Attempt attemptIfRunning() {
    return state instanceof Running(Attempt attempt) ? attempt : null;
  }

  private boolean isNewcomer(Message.PeerWork work) {
    return factory.pinnedUnder().peer(work.peer()) == null && !blame.wasListed(work.peer());
  }

  /**
   * A number that this node had not heard of when the attempt began may be that of a peer which has
   * left and come back, and which the query has read or pinned already. If no directory comes, it
   * was made up.
   */
  private void awaitDirectory(int node, List<Message.PeerWork> newcomers) {
    if (newcomers.stream().allMatch(work -> context.directory().peer(work.peer()) != null)) {
      retry();
      return;
    }
    if (newcomers.size() > ReportedNames.MOST_UNLISTED_COPIES) {
      String first = blame.nameOf(newcomers.getFirst().peer());
      String detail = "it is one of very many that this node has not heard of";
      giveUp(blame.attribute(new Missing(first, Reason.UNKNOWN_PEER, detail), node));
      return;
    }
    long now = context.nowMillis();
    if (++directoryWaits > MOST_DIRECTORY_WAITS) {
      routePlanner.linkLost(context.node(), node, now);
    }
    become(new Retrying(now + POLL_MILLIS));
  }

  /** The attempt has done all that it can. An unreachable peer is awaited until the deadline. */
  private void settle(List<Missing> missing) {
    if (missing.isEmpty() && lacksEarlierRows()) {
      discardRowsOrEnd();
      return;
    }
    if (missing.stream().noneMatch(Missing::isUnreachable)) {
      end(missing);
      return;
    }
    faults.attemptSettled();
    long pause = RetryPolicy.waitForPeerMillis(attempts);
    become(new AwaitingPeer(context.nowMillis() + pause));
    waits.attemptSettled();
    listener.awaitsPeer();
  }

  /**
   * A peer whose exports change may give the same facts in other derived rows. If no row has left
   * yet, the answer is worked out again from nothing, at the same versions.
   */
  private void discardRowsOrEnd() {
    become(new Retrying(context.nowMillis()));
    if (results.narrowedPeer().isPresent()
        && discards++ < MOST_DISCARDS
        && listener.discardRows()) {
      factory.beginWalkAfresh();
      results.discardRows();
      startAttempt();
    } else {
      end(List.of(blame.retracted(results.narrowedPeer())));
    }
  }

  private boolean lacksEarlierRows() {
    if (results.lacksEarlierRows() && runningAttempt().walk() instanceof PulledWalk walk) {
      walk.makeEveryOwnRow();
    }
    return results.lacksEarlierRows();
  }

  private void hedgeAroundLink(Attempt attempt, int reporter, int silent) {
    long now = context.nowMillis();
    if (suspects.shouldAvoidLink(attempt, reporter, silent, now)) {
      routePlanner.linkLost(reporter, silent, now);
      hedge();
    }
  }

  private void hedge() {
    suspects.hedging.made();
    retry();
  }

  private void retry() {
    retryAfter(RetryPolicy.pauseMillis(fruitlessAttempts));
  }

  private void retryAfter(long pause) {
    become(new Retrying(context.nowMillis() + pause));
    if (pause == 0) {
      startAttempt();
    }
  }

  /** Nobody is called unreachable before the deadline, since they may yet come back. */
  private void giveUp(Missing cause) {
    List<Missing> known = blame.refusals(attemptIfRunning());
    Stream<Missing> lasting = known.stream().filter(each -> !each.isUnreachable());
    end(Stream.concat(lasting, Stream.of(cause)).toList());
  }

  private void end(List<Missing> missing) {
    check(
        !missing.isEmpty() || runningAttempt().isComplete(),
        "a query was about to be called complete with work outstanding");
    if (missing.isEmpty()) {
      runningAttempt().teach();
    }
    factory.concludeWalk();
    load.ending();
    become(new Done());
    Verdict last = verdict(missing);
    keepOnly(last);
    listener.verdict(last);
  }

  private Verdict verdict(List<Missing> missing) {
    return results.verdict(missing, blame::nameOf, attempts, context.nowMillis() - startedAt);
  }

  private void keepOnly(Verdict last) {
    soFar.set(() -> last);
  }
}
