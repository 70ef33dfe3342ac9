package org.peerlog.engine.origin;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.directory.Directory;
import org.peerlog.directory.Peer;
import org.peerlog.engine.api.AnswerListener;
import org.peerlog.engine.api.Missing;
import org.peerlog.engine.api.Question;
import org.peerlog.engine.wire.Message;
import org.peerlog.engine.wire.Route;
import org.peerlog.engine.wire.Terms;
import org.peerlog.memory.MemoryAccount;
import org.peerlog.value.Value;

/**
 * One query at its origin, from the question to the verdict. A fault starts a new attempt: the same
 * versions, other copies, and no row sent twice.
 *
 * <p>Invariant: the verdict is complete only when one attempt's ledger is settled with nothing
 * missing.
 */
public final class QueryCoordinator {
  /** Attempts after these wait a little, so that a lasting fault is not hammered. */
  private static final int PROMPT_ATTEMPTS = 4;

  private static final long BACKOFF_MILLIS = 50;
  private static final int MOST_DOUBLINGS = 5;
  private static final long MAX_BACKOFF_MILLIS = 1000;
  private static final long POLL_MILLIS = 200;

  private final CoordinatorContext office;
  private final long query;
  private final Question question;
  private final AnswerListener listener;
  private final long startedAt;
  private final long deadline;
  private final MemoryAccount memory;
  private final ResultCollector tally;
  private final RoutePlanner routePlanner;
  private final Blame blame;
  private final Hedging hedging = new Hedging();

  /** Null between attempts. */
  private @Nullable Attempt attempt;

  /** What is reserved for the attempt's reports and sealed batches. */
  private long attemptBytes;

  private int attempts;
  private long retryAt;
  private boolean over;
  private boolean wasSpoilt;

  /** Set once a call has fitted no mode, which may be the doing of a peer's planner. */
  private boolean asWritten;

  /** From the last attempt that ran to its end, if that lacked a peer that may yet come back. */
  private List<Missing> lastMissing = List.of();

  private boolean awaitsReturn;

  public QueryCoordinator(
      CoordinatorContext office, long query, Question question, AnswerListener listener) {
    this.office = office;
    this.query = query;
    this.question = question;
    this.listener = listener;
    startedAt = office.nowMillis();
    deadline = startedAt + question.timeLeft().toMillis();
    memory = office.memory().open(question.origin().id(), question.asker().name());
    tally = new ResultCollector(question.answerWidth(), memory);
    routePlanner = new RoutePlanner(office.node(), question.origin().id(), office.health());
    blame = new Blame(office, query, question.origin().id());
  }

  public void start() {
    long now = office.nowMillis();
    Route route = routePlanner.route(now);
    var pinning =
        Pinning.of(question.asOf(), tally.versions(), !wasSpoilt, route, office.directory());
    attempt =
        new Attempt(
            office,
            query,
            attempts++,
            new Terms(
                route,
                question.asker().name(),
                question.waited().plus(question.timeLeft()).toMillis(),
                pinning.inTerms(),
                asWritten),
            tally);
    attempt.start(question, pinning, Math.max(0, deadline - now));
  }

  public boolean isOver() {
    return over;
  }

  public boolean isAt(int number) {
    return attempt != null && attempt.number == number;
  }

  /**
   * @param bytes the report's size on the wire; 0 from the origin's own site
   */
  public void receive(int node, Message.Report report, int bytes) {
    Attempt current = requireNonNull(attempt);
    tally.addFrame(bytes);
    if (!lastMissing.isEmpty()) {
      report.peers().forEach(work -> absolve(blame.nameOf(work.peer())));
    }
    if (!speaksForItself(node, report)) {
      routePlanner.linkLost(office.node(), node, office.nowMillis());
      retry();
    } else if (!current.receive(node, report, listener)) {
      wasSpoilt = true;
      retry();
    } else if (current.isSettled()) {
      settle(current.missing());
    } else {
      long needed = current.memoryBytes();
      memory.resize(attemptBytes, needed);
      attemptBytes = needed;
    }
  }

  public void receive(int node, Message.Fault trouble) {
    requireNonNull(attempt).involve(node);
    int subject = trouble.subject();
    switch (trouble.cause()) {
      case LINK_SILENT -> {
        lookInto(subject);
        hedgeRoundLink(requireNonNull(attempt), node, subject);
      }
      case LINK_LOST -> {
        lookInto(subject);
        if (!office.health().isDown(subject, office.nowMillis())) {
          routePlanner.linkLost(node, subject, office.nowMillis());
        }
        retry();
      }
      case COPY_UNAVAILABLE -> {
        if (subject == question.origin().id()) {
          end(List.of(blame.originStopped()));
        } else if (routePlanner.copyUnavailable(subject, node, office.nowMillis())) {
          // An attempt finds one such copy, so backing off would put off naming a node's peers.
          abandonAttempt();
          start();
        } else {
          retry();
        }
      }
      case TOO_BIG -> giveUp(blame.tooBig(subject));
      case INTERNAL_ERROR -> giveUp(blame.internalError(subject));
    }
  }

  public void receive(Message.Serving serving) {
    if (awaitsReturn && serving.attempt() == attempts) {
      awaitsReturn = false;
      routePlanner.forgive();
      start();
    }
  }

  public void lost(int node) {
    if (attempt != null && attempt.involves(node)) {
      retry();
    }
  }

  public void wake() {
    if (attempt != null) {
      attempt.sendRoundIfDue(Math.max(0, deadline - office.nowMillis()));
    }
  }

  public void tick() {
    long now = office.nowMillis();
    if (memory.isRevoked()) {
      shed();
    } else if (now > deadline) { // The clock rounds down, so only now has it surely passed.
      end(lastMissing.isEmpty() ? blame.atDeadline(attempt) : lastMissing);
    } else if (attempt != null && isHeldUpBySuspect(attempt, now)) {
      hedge();
    } else if (attempt != null) {
      wake();
      attempt.checkIfStalled();
    } else if (now >= retryAt && awaitsReturn) {
      lastMissing.forEach(this::poll);
      retryAt = now + POLL_MILLIS;
    } else if (now >= retryAt) {
      start();
    }
  }

  /**
   * Ends because its reports, or the rows that are kept so that none is sent twice, are too many.
   */
  public void shed() {
    giveUp(blame.tooBig(question.origin().id()));
  }

  /** Ends without a verdict, since nobody is listening. */
  public void cancel() {
    abandonAttempt();
    memory.close();
    over = true;
  }

  /** A peer that is not in the directory may have joined just now. */
  private boolean speaksForItself(int node, Message.Report report) {
    Directory directory = office.directory();
    for (Message.PeerWork work : report.peers()) {
      if (directory.peer(work.peer()) instanceof Peer peer && !peer.livesOn(node)) {
        return false;
      }
    }
    return true;
  }

  /** A peer that is back is no longer named, unless its absence is all that made the query late. */
  private void absolve(String peer) {
    List<Missing> others =
        lastMissing.stream()
            .filter(each -> !isUnreachable(each) || !each.peer().equals(peer))
            .toList();
    if (others.stream().anyMatch(QueryCoordinator::isUnreachable)) {
      lastMissing = others;
    }
  }

  private static boolean isUnreachable(Missing missing) {
    return missing.reason() == Missing.Reason.UNREACHABLE;
  }

  private void settle(List<Missing> missing) {
    if (!asWritten && missing.stream().anyMatch(each -> each.reason() == Missing.Reason.NO_MODE)) {
      asWritten = true;
      abandonAttempt();
      start();
      return;
    }
    if (missing.stream().noneMatch(QueryCoordinator::isUnreachable)) {
      end(missing);
      return;
    }
    abandonAttempt();
    lastMissing = missing;
    awaitsReturn = true;
    listener.awaitsPeer();
    retryAt = office.nowMillis() + backoffMillis();
  }

  /**
   * A node may be up long before its copy serves, and a whole attempt is a dear way to find out.
   */
  private void poll(Missing missing) {
    if (isUnreachable(missing)
        && office.directory().peer(Value.of(missing.peer())) instanceof Peer peer) {
      for (int node : List.of(peer.primary(), peer.replica())) {
        if (!office.health().isDown(node, office.nowMillis())) {
          tally.addFrame(office.send(node, new Message.Poll(query, attempts, peer.id())));
        }
      }
    }
  }

  /**
   * Others may always find a dead node before this ledger stalls. The origin must see for itself,
   * or it would try one link to that node after another.
   */
  private void lookInto(int node) {
    if (node != office.node() && !office.health().isSilent(node)) {
      office.probe(node);
    }
  }

  /** An attempt that owes nothing to a suspect goes on, and so does one with no better route. */
  private boolean isHeldUpBySuspect(Attempt current, long now) {
    long suspected = office.health().hasSuspects() ? current.suspectedMillis(now) : -1;
    if (suspected < 0 || !hedging.isDue(suspected, now - current.startedAt)) {
      return false;
    }
    Route next = routePlanner.route(now);
    return !next.suspected().equals(current.route.suspected())
        || !next.down().equals(current.route.down());
  }

  /** If the origin suspects that node too, the link is not what is at fault. */
  private void hedgeRoundLink(Attempt current, int reporter, int silent) {
    long now = office.nowMillis();
    if (!office.health().isSilent(silent)
        && current.hasOutstanding(reporter, silent)
        && hedging.isDue(current.stalledMillis(now), now - current.startedAt)
        && routePlanner.hasWayRound(reporter, silent)) {
      routePlanner.linkLost(reporter, silent, now);
      hedge();
    }
  }

  private void hedge() {
    hedging.made();
    retry();
  }

  private void retry() {
    abandonAttempt();
    if (attempts < PROMPT_ATTEMPTS) {
      start();
    } else {
      // Doubles, since attempts that fail under load would otherwise be the load.
      int doublings = Math.min(attempts - PROMPT_ATTEMPTS, MOST_DOUBLINGS);
      retryAt = office.nowMillis() + (BACKOFF_MILLIS << doublings);
    }
  }

  private long backoffMillis() {
    return Math.min(BACKOFF_MILLIS * attempts, MAX_BACKOFF_MILLIS);
  }

  /** Nobody is called unreachable before the deadline, since they may yet come back. */
  private void giveUp(Missing cause) {
    Stream<Missing> lasting =
        (attempt == null ? lastMissing : attempt.missing())
            .stream().filter(each -> !isUnreachable(each));
    end(Stream.concat(lasting, Stream.of(cause)).toList());
  }

  private void end(List<Missing> missing) {
    cancel();
    listener.verdict(
        tally.verdict(missing, blame::nameOf, attempts, office.nowMillis() - startedAt));
  }

  private void abandonAttempt() {
    if (attempt != null) {
      attempt.finish();
      attempt = null;
    }
  }
}
