package org.peerlog.datalog.engine.site;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.evaluation.Exports;
import org.peerlog.datalog.engine.evaluation.PeerContext;
import org.peerlog.datalog.engine.evaluation.QueryContext;
import org.peerlog.datalog.engine.evaluation.RecordFinder;
import org.peerlog.datalog.engine.evaluation.SubgoalRecord;
import org.peerlog.datalog.engine.evaluation.Taken;
import org.peerlog.datalog.engine.wire.WalkShape;
import org.peerlog.datalog.plan.Continuation;
import org.peerlog.datalog.plan.Plan;

/** One peer's part in a walk: its records, and the count of what they give away. */
final class WalkPeer {
  final int id;
  final PeerContext peer;
  final RecordFinder records;

  private final int origin;
  private final boolean isTest;

  /** Null unless everybody may call the walk's goal. */
  private final @Nullable Taken calls;

  /** Null unless everybody may make the query's second call. */
  private final @Nullable Taken answers;

  WalkPeer(PeerContext peer, WalkShape shape, QueryContext query) {
    this.peer = peer;
    id = peer.id();
    origin = query.origin().id();
    Continuation continuation = shape.continuation();
    isTest = continuation.negated() && continuation.goal().answerWidth() == 0;
    Plan walked = Exports.planIfPublicAndAffordable(peer, shape.goal());
    Plan second = Exports.planIfPublicAndAffordable(peer, continuation.goal());
    // What a plan has from other peers may not be open to all, so its calls are not open either.
    Plan open = walked == null || walked.joinsCalls() ? null : walked;
    records = new RecordFinder(peer, open, second, continuation.binding());
    calls = walked == null ? null : takenBy(query, walked);
    answers = second == null ? null : takenBy(query, second);
  }

  /** Whether everybody may call the walk's goal, and so the origin may. */
  boolean isOpen() {
    return calls != null;
  }

  /** Counts one of the calls of a record. */
  void countCall(int callee) {
    if (callee != id) {
      peer.countTuple();
      peer.countMessage(callee);
    }
  }

  /**
   * Counts a subgoal whose record leaves with so many calls.
   *
   * @param wasAsked false if this peer has called it itself
   */
  void countCalled(int count, boolean wasAsked) {
    requireNonNull(calls).addTuples(count);
    if (wasAsked) {
      calls.addBinding();
    }
  }

  /** Counts a subgoal whose record leaves with its answers. */
  void countAnswered(SubgoalRecord record) {
    int tuples = isTest ? 1 - record.answerCount() : record.answerCount();
    requireNonNull(answers).addBinding();
    answers.addTuples(tuples);
    answers.unpackAll(record);
    if (id != origin) {
      peer.countTuples(tuples);
      peer.countMessage(origin);
    }
  }

  /** What an owner takes from its own peer is not logged. */
  private Taken takenBy(QueryContext query, Plan plan) {
    return id == origin && query.isOwners() ? new Taken(origin, plan) : peer.takenBy(origin, plan);
  }
}
