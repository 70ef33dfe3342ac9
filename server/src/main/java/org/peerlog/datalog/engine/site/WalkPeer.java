package org.peerlog.datalog.engine.site;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.evaluation.Exports;
import org.peerlog.datalog.engine.evaluation.PeerContext;
import org.peerlog.datalog.engine.evaluation.QueryContext;
import org.peerlog.datalog.engine.evaluation.RecordFinder;
import org.peerlog.datalog.engine.evaluation.RecordSummary;
import org.peerlog.datalog.engine.evaluation.RecordTokens;
import org.peerlog.datalog.engine.evaluation.SubgoalRecord;
import org.peerlog.datalog.engine.evaluation.Taken;
import org.peerlog.datalog.engine.evaluation.TokenFinder;
import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.engine.wire.RecordEntry;
import org.peerlog.datalog.engine.wire.WalkEntry;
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

  /** Null unless origins may keep its whole records. */
  private final @Nullable RecordTokens allTokens;

  private @Nullable TokenFinder tokens;

  /** Null until it has had a record that {@linkplain SubgoalRecord#isFolded is folded}. */
  @Nullable FoldedCalls folded;

  WalkPeer(PeerContext peer, WalkShape shape, SiteOpening attempt) {
    QueryContext query = attempt.evaluation;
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
    RecordTokens ofNode = attempt.context.tokens();
    allTokens = open != null && second != null && ofNode.mayBeKept(peer.peer()) ? ofNode : null;
  }

  boolean mayBeKept() {
    return allTokens != null;
  }

  /** Its records {@link #mayBeKept}. */
  TokenFinder tokens() {
    if (tokens == null) {
      tokens = new TokenFinder(records, requireNonNull(allTokens));
    }
    return tokens;
  }

  /** The flags of a record that leaves with all that it has. */
  int flagsOf(SubgoalRecord record, boolean originKeeps) {
    if (!record.hasCalls()) {
      return record.answers() == null ? 0 : RecordEntry.ANSWERED;
    }
    if (record.answers() == null) {
      return RecordEntry.CALLED;
    }
    int kept = originKeeps && mayBeKept() ? RecordEntry.MAY_KEEP : 0;
    return RecordEntry.CALLED | RecordEntry.ANSWERED | kept;
  }

  /** Whether everybody may call the walk's goal, and so the origin may. */
  boolean isOpen() {
    return calls != null;
  }

  /** Whether the origin may ask for those parts. One that is only offered need not be open. */
  boolean serves(int parts) {
    return isOpen() || (parts == WalkEntry.OFFER && answers != null);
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
    int tuples = tuplesOf(record.answerCount());
    requireNonNull(answers).addBinding();
    answers.addTuples(tuples);
    answers.unpackAll(record);
    if (id != origin) {
      peer.countTuples(tuples);
      peer.countMessage(origin);
    }
  }

  /** The origin has learnt all that the record says, so the log has it as if it had left. */
  void countConfirmed(RecordSummary record) {
    requireNonNull(calls).addConfirmed(record.callCount());
    requireNonNull(answers).addConfirmed(tuplesOf(record.answerCount()));
    answers.unpackAll(record);
  }

  /** Counts a held record that was not the same. It may have been a guess. */
  void countUnconfirmed() {
    requireNonNull(calls).addBinding();
    requireNonNull(answers).addBinding();
  }

  /** The work since it was last taken, for an origin that may have heard of no other. */
  Message.PeerWork takeCheckedWork() {
    peer.repeatEpoch();
    return peer.takeWork().writtenAt(peer.writtenSeconds());
  }

  private int tuplesOf(int answerCount) {
    return isTest ? 1 - answerCount : answerCount;
  }

  /** What an owner takes from its own peer is not logged. */
  private Taken takenBy(QueryContext query, Plan plan) {
    return id == origin && query.isOwners() ? new Taken(origin, plan) : peer.takenBy(origin, plan);
  }
}
