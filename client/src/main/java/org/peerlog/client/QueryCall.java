package org.peerlog.client;

import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.net.URI;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Map;
import java.util.StringJoiner;

/**
 * One query, tried at each copy in turn, and again after a 429, all within one deadline.
 *
 * <p>Invariant: the rows that the listener holds all come from one stream. A second stream may be
 * at other versions, so it starts only if the listener has no rows or has dropped them.
 */
final class QueryCall {
  /** A node owes its verdict a second after the deadline; the rest is for the network. */
  private static final Duration GRACE = Duration.ofSeconds(5);

  private final Copies copies;
  private final Query query;
  private final RowListener listener;
  private final long startNanos = System.nanoTime();
  private Turns turns;

  // Of the latest try.
  private boolean hasGivenRows;
  private Duration retryAfter = Duration.ZERO;

  QueryCall(Copies copies, Query query, RowListener listener) {
    this.copies = copies;
    this.query = query;
    this.listener = listener;
    this.turns = newTurns();
  }

  private Turns newTurns() {
    return new Turns(
        copies.nodesToQuery(), copies::responds, withinShare(Copies.PROBE_TIMEOUT, query));
  }

  Outcome runPatiently() throws IOException {
    Outcome outcome = run(query.deadline());
    while (outcome instanceof Outcome.Busy busy
        && Backoff.waitOut(retryAfter, startNanos, query.deadline())) {
      turns = newTurns();
      Duration left = remaining();
      if (left.toMillis() <= 0) {
        return busy; // The sleep has overrun.
      }
      outcome = run(left);
      if (wasCutShort(outcome, left) && (!hasGivenRows || listener.startOver())) {
        return busy;
      }
    }
    return outcome;
  }

  /** Load has then taken the time, so the verdict must not call the query too big. */
  private boolean wasCutShort(Outcome outcome, Duration allowed) {
    return allowed.compareTo(query.deadline().dividedBy(4)) < 0
        && outcome instanceof Outcome.Incomplete(Verdict verdict)
        && verdict.missing().stream().anyMatch(each -> each.reason().equals("deadline"));
  }

  Outcome run(Duration allowed) throws IOException {
    var problems = new StringJoiner("; ");
    Duration remaining = allowed;
    int notFound = 0;
    while (turns.next() instanceof URI node) {
      var stream = new AnswerStream(listener);
      try {
        Outcome outcome = attempt(node, remaining, stream);
        hasGivenRows = stream.gaveRows();
        copies.noteOutcome(node, outcome, turns.hasLeftSilentNode());
        return outcome;
      } catch (RefusedException e) {
        if (e.status() == 429) {
          retryAfter = e.exactRetryAfter();
          return new Outcome.Busy(e.retryAfter());
        }
        // The peer may have moved from this node. Only if all say so is there no such peer.
        boolean mayBeElsewhere = e.isFromNoCopy() && ++notFound < copies.nodes().size();
        if (e.status() < 500 && !mayBeElsewhere) {
          throw e;
        }
        problems.add(Http.describe(node, e));
      } catch (IOException e) {
        if (Thread.currentThread().isInterrupted()) {
          throw new InterruptedIOException("interrupted");
        }
        problems.add(Http.describe(node, e));
      }
      remaining = remaining();
      if (remaining.toMillis() <= 0
          || !turns.hasNext()
          || (stream.gaveRows() && !listener.startOver())) {
        break;
      }
    }
    return new Outcome.Failed(problems.toString());
  }

  private Outcome attempt(URI node, Duration deadline, AnswerStream stream) throws IOException {
    Duration interval = withinShare(Watchdog.SILENCE, query);
    try (var watchdog =
        new Watchdog(copies.open(node, call(deadline)), interval, _ -> worthWaiting(node))) {
      HttpResponse<InputStream> response = watchdog.response();
      InputStream body = watchdog.watched(response.body());
      if (response.statusCode() != 200) {
        throw Http.refusal(response.statusCode(), response.headers(), body.readAllBytes());
      }
      return stream.read(body);
    }
  }

  /** With nowhere else to go, even a node that seems dead is the best hope. */
  private boolean worthWaiting(URI node) {
    return remaining().plus(GRACE).isPositive() && !turns.leaves(node);
  }

  /** Leaving a silent node takes two waits, which leave the next copy half of the deadline. */
  private static Duration withinShare(Duration usualWait, Query query) {
    Duration share = query.deadline().dividedBy(4);
    return share.isPositive() && share.compareTo(usualWait) < 0 ? share : usualWait;
  }

  private Duration remaining() {
    return query.deadline().minusNanos(System.nanoTime() - startNanos);
  }

  private Call call(Duration deadline) throws IOException {
    Map<String, Object> body = query.within(deadline).body();
    return new Call(
        "POST", "/query", "application/json", PeerClient.json(body), deadline.plus(GRACE));
  }
}
