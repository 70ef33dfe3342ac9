package org.peerlog.datalog.engine.table;

import it.unimi.dsi.fastutil.longs.LongList;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.collection.RowSet;
import org.peerlog.datalog.engine.evaluation.Arguments;
import org.peerlog.datalog.engine.wire.CallHeader;
import org.peerlog.datalog.engine.wire.ReturnAddress;
import org.peerlog.datalog.memory.MemoryLimitException;
import org.peerlog.datalog.plan.Continuation;
import org.peerlog.datalog.plan.Evidence;
import org.peerlog.datalog.plan.Goal;
import org.peerlog.datalog.plan.Target;
import org.peerlog.datalog.proof.Proof;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Value;

/**
 * The caller's side of one call in one goal's rules: the bindings that it has sent, called seeds,
 * and the answers that have come for each.
 *
 * <p>Invariant: a seed is sent once, and each of its answers is taken once, however often and by
 * whatever path it arrives.
 */
abstract class CallTable implements Inbox {
  private static final int TABLE_BYTES = 768;

  final CallingGoal caller;
  final TableContext context;
  final Supplementary parked;
  final RowSet answers;

  private final Target target;
  private final RowSet seeds;
  private final BitSet failedSeeds = new BitSet(0);
  private final int width;
  private final int level;
  private @Nullable CallGraph graph;

  /** One of this table's inboxes, which sets its tags apart from those of all other tables. */
  private long tagScope;

  /** Answers come in runs, so the last tag that was checked is not checked again. It starts odd. */
  private long checkedTag = 1;

  /**
   * @param level of the call, which is one below the caller's for a negation or an aggregate
   */
  CallTable(CallingGoal caller, Target target, int width, int level) {
    this.caller = caller;
    this.context = caller.context();
    this.target = target;
    this.width = width;
    this.level = level;
    context.memory.reserve(TABLE_BYTES);
    parked = new Supplementary(caller);
    answers = new RowSet(context.memory);
    seeds = new RowSet(context.memory);
  }

  /** See {@link org.peerlog.datalog.engine.evaluation.Expansion.Handler#suspend}. */
  abstract void park(Subgoal subgoal, Arguments arguments, Row frame);

  /** A seed has a new answer, which has this number in {@link #answers}. */
  abstract void answered(int seed, int answer);

  /** A seed is newly known to rest on a call that failed. */
  void seedFailed(int seed) {}

  @Override
  public final int width() {
    return width;
  }

  @Override
  public final boolean hasProof() {
    return target.callee().goal().evidence() != Evidence.NONE;
  }

  @Override
  public final void answer(long tag, Row answer) {
    if (hasProof()) {
      checkProof(calleeOf(seedOf(tag)).values()[0], answer);
    }
    if (Tags.isVertex(tag)) {
      graph().answer(tag, answer);
    } else {
      answerSeed(seedOf(tag), answer);
    }
  }

  @Override
  public final void edge(long parent, long child) {
    if (Tags.isVertex(parent)) {
      graph().edge(parent, child);
    } else {
      graph().seed(seedOf(parent), child);
    }
  }

  @Override
  public final void failed(long tag) {
    if (Tags.isVertex(tag)) {
      graph().failed(tag);
    } else {
      failSeed(seedOf(tag));
    }
  }

  final boolean hasFailed(int seed) {
    return failedSeeds.get(seed);
  }

  final void failSeed(int seed) {
    if (!hasFailed(seed)) {
      failedSeeds.set(seed);
      seedFailed(seed);
    }
  }

  /** The result is as for {@link RowSet#add}. */
  final int addSeed(Arguments arguments) {
    return seeds.add(0, arguments.all());
  }

  final void send(CallHeader header, int seed, Arguments arguments) {
    if (seed >> (ReturnAddress.TAG_BITS - 1) != 0) {
      throw MemoryLimitException.tooLarge();
    }
    long tag = context.tags.ofSeed(tagScope, seed);
    context.router.call(caller.evaluator(), target.callee(), header, tag, arguments);
  }

  /** The name of the peer that a seed was sent to. */
  final Row calleeOf(int seed) {
    return seeds.row(seed).dropFirst(target.callee().goal().adornment().given());
  }

  /**
   * A false tag ends the attempt, and is never just ignored. A member may have sent an honest peer
   * a binding under that tag, for which the same binding under the true one was dropped as a
   * repeat.
   */
  final int seedOf(long tag) {
    int seed = (int) tag >>> 1;
    if (Tags.isVertex(tag) || (tag != checkedTag && tag != context.tags.ofSeed(tagScope, seed))) {
      throw new MalformedException("an answer to a binding that was never sent");
    }
    checkedTag = tag;
    return seed;
  }

  /** Registers an inbox, and returns the header of a call whose answers go there. */
  final CallHeader headerFor(Goal goal, Inbox inbox, LongList negated, boolean traced) {
    return headerFor(goal, inbox, negated, traced, null, null);
  }

  final CallHeader headerFor(
      Goal goal,
      Inbox inbox,
      LongList negated,
      boolean traced,
      @Nullable Continuation continuation,
      @Nullable Goal walk) {
    var address =
        new ReturnAddress(
            context.node,
            caller.evaluator().peer().id(),
            context.router.register(caller.plan(), inbox),
            negated,
            traced,
            /* awaits= */ negated.size() > caller.level(),
            continuation,
            walk);
    tagScope = address.inbox();
    return context.headers.of(CallHeader.Kind.CALL, goal, address);
  }

  /**
   * A premise is copied into this peer's step unread. So it must be one whole tree, and begin with
   * the callee's name, or the callee could add steps that pass for this peer's own.
   */
  private void checkProof(Value callee, Row answer) {
    if (!callee.equals(caller.evaluator().peer().name())
        && !(answer.values()[width - 1] instanceof Text proof
            && Proof.rootOf(proof).peer().equals(callee))) {
      throw new MalformedException("a proof that is not in the name of the peer that was called");
    }
  }

  /** Of an answer's proofs, only the first is kept. */
  private void answerSeed(int seed, Row answer) {
    int added = answers.add(seed, hasProof() ? answer.columns(0, width - 1) : answer, answer);
    if (RowSet.isNew(added)) {
      answered(seed, added);
    }
  }

  private CallGraph graph() {
    if (graph == null) {
      graph =
          new CallGraph(
              context.agenda, context.memory, level, width > 0, this::answerSeed, this::failSeed);
    }
    return graph;
  }
}
