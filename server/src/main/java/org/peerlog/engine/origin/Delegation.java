package org.peerlog.engine.origin;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import org.peerlog.directory.Peer;
import org.peerlog.engine.api.Question;
import org.peerlog.engine.wire.Message;
import org.peerlog.value.MalformedException;
import org.peerlog.value.Row;
import org.peerlog.value.SizeLimits;
import org.peerlog.value.Value;

/**
 * A query that a busy copy has passed to its partner, as the first copy sees it. The partner
 * coordinates it, and its {@link ResultForwarder} sends back rows with the versions that they rest
 * on. So the first copy can take the query back at any time, as it would after a failed attempt.
 *
 * <p>Invariant: it is complete only when the partner says so, and as many distinct rows have come
 * as the partner found. So the order of the frames does not matter, and a lost one is noticed.
 */
final class Delegation {
  /** Below this load, sharing gains less than the extra round trip costs. */
  private static final int BUSY_LOAD = 40;

  /** There must be time to take the query back, and then to find out who is missing. */
  private static final long LEAST_MILLIS_LEFT = 5000;

  private static final long PROBE_MILLIS = 2 * ResultForwarder.INTERVAL_MILLIS;
  private static final long REVIEW_MILLIS = 25;

  /** After so long a silence, even a partner that answers pings has lost the query or is stuck. */
  private static final long PATIENCE_MILLIS = 1000;

  final int partner;

  private final CoordinatorContext context;
  private final Question question;
  private final long startedAt;
  private long heardAt;
  private long reviewAt;
  private long rowsInAll = -1;

  Delegation(CoordinatorContext context, Question question) {
    this.context = context;
    this.question = question;
    partner = question.origin().partnerOf(context.node());
    startedAt = context.nowMillis();
    heardAt = startedAt;
    reviewAt = startedAt + PROBE_MILLIS;
  }

  /** An owner's rights are never passed on, and an old version's rules are slow to read. */
  static boolean isWorthwhile(CoordinatorContext context, Question question) {
    int load = context.load();
    int partner = question.origin().partnerOf(context.node());
    return load >= BUSY_LOAD
        && Message.Delegate.mayPass(load, context.health().loadOf(partner, context.nowMillis()))
        && !context.health().isStuck(partner, context.nowMillis())
        && partner != context.node()
        && !context.health().isSilent(partner)
        && !context.links().isCongested(partner)
        && question.source() != null
        && !question.isOwner()
        && !question.asOf().containsKey(question.origin().name().toString())
        && question.timeLeft().toMillis() >= LEAST_MILLIS_LEFT;
  }

  /**
   * @param version of the origin, at this copy. The partner may already show a later one, and then
   *     this copy's next answer would seem to go back.
   */
  Message.Delegate request(long query, long version) {
    List<Message.Version> asOf = new ArrayList<>();
    asOf.add(new Message.Version(question.origin().id(), version));
    question
        .asOf()
        .forEach(
            (name, wanted) -> {
              if (context.directory().peer(Value.of(name)) instanceof Peer peer) {
                asOf.add(new Message.Version(peer.id(), wanted));
              }
            });
    return new Message.Delegate(
        query,
        question.origin().id(),
        question.token(),
        requireNonNull(question.source()),
        asOf,
        question.today(),
        question.timeLeft().toMillis(),
        question.waited().toMillis());
  }

  /** Takes in the versions. Returns false if the rows must not be used, nor any later ones. */
  boolean accept(Message.Results results, ResultCollector collector) {
    heardAt = context.nowMillis();
    reviewAt = heardAt + PROBE_MILLIS;
    if (results.status() == Message.Results.Status.COMPLETE) {
      rowsInAll = results.totals().rows();
    }
    return results.status() != Message.Results.Status.RETURNED
        && results.rows().stream().allMatch(this::isWellFormed)
        && collector.adopt(results.totals());
  }

  boolean isComplete(ResultCollector collector) {
    return collector.rowCount() == rowsInAll;
  }

  long wakesAt() {
    return reviewAt;
  }

  /** Probes a partner that is silent, and says whether to stop waiting for it. */
  boolean isOverdue(long now) {
    if (now < reviewAt) {
      return false;
    }
    reviewAt = now + REVIEW_MILLIS;
    context.links().probe(partner);
    long patience = context.health().isSilent(partner) ? 0 : PATIENCE_MILLIS;
    if (now - heardAt < Math.max(patience, (now - startedAt) / Hedging.AGE_DIVISOR)) {
      return false;
    }
    context.health().stuck(partner, now);
    return true;
  }

  private boolean isWellFormed(Row row) {
    try {
      row.checkWidth(question.answerWidth());
      return SizeLimits.fits(row);
    } catch (MalformedException _) {
      return false;
    }
  }
}
