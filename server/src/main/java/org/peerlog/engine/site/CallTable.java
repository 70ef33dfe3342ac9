package org.peerlog.engine.site;

import org.jspecify.annotations.Nullable;
import org.peerlog.engine.table.RowSet;
import org.peerlog.engine.wire.ReturnAddress;
import org.peerlog.engine.wire.Subquery;
import org.peerlog.plan.Branch;
import org.peerlog.plan.Continuation;
import org.peerlog.plan.Evidence;
import org.peerlog.plan.Target;
import org.peerlog.value.MalformedException;
import org.peerlog.value.Value;

/**
 * The caller's side of a call: the bindings that it has sent, called seeds, and the answers that
 * have come for each.
 *
 * <p>Invariant: a seed is sent once, and each of its answers is taken once, however often and by
 * whatever way it arrives.
 */
abstract sealed class CallTable implements Inbox permits JoinTable, AwaitTable {
  final SubgoalTable caller;
  final Branch branch;
  final Supplementary parked;
  final RowSet answers;

  private final Target target;
  private final RowSet seeds;
  private final int level;
  private @Nullable CallGraph graph;

  /**
   * @param level of the call, which is below the caller's for a negation or an aggregate
   */
  CallTable(SubgoalTable caller, Branch branch, Target target, int answerWidth, int level) {
    this.caller = caller;
    this.branch = branch;
    this.target = target;
    this.level = level;
    this.parked = new Supplementary(caller, branch);
    int proofs = target.callee().goal().evidence() == Evidence.NONE ? 0 : 1;
    this.answers = new RowSet(answerWidth, answerWidth - proofs, caller.site.memory);
    this.seeds = new RowSet(target.arguments().size(), caller.site.memory);
  }

  abstract void park(Subgoal subgoal, Value[] frame, Value[] arguments);

  /** The newest row of {@link #answers} is this seed's. */
  abstract void answered(int seed);

  /** As {@link RowSet#add}. */
  final int addSeed(Value[] arguments) {
    return seeds.add(0, arguments, 0);
  }

  /** A seed's tag is even. The odd ones are vertices, which other sites make up. */
  final void send(Subquery subquery, int seed, Value[] arguments) {
    caller.site.router.call(caller, target.callee(), subquery, 2L * seed, arguments);
  }

  final ReturnAddress addressOf(
      Inbox inbox, boolean traced, boolean awaits, @Nullable Continuation continuation) {
    long number = caller.site.router.register(inbox);
    if (caller.site.ownReads != null) {
      caller.site.ownReads.registered(caller.plan, number);
    }
    return new ReturnAddress(
        caller.site.node, caller.visit.peer.id(), number, level, traced, awaits, continuation);
  }

  @Override
  public final int width() {
    return answers.width();
  }

  @Override
  public final void answer(long tag, Value[] cells, int from) {
    if (CallGraph.isVertex(tag)) {
      graph().answer(tag, cells, from);
    } else {
      seedAnswer(seedOf(tag), cells, from);
    }
  }

  @Override
  public final void edge(long parent, long child) {
    if (CallGraph.isVertex(parent)) {
      graph().edge(parent, child);
    } else {
      graph().seed(seedOf(parent), child);
    }
  }

  final void seedAnswer(int seed, Value[] cells, int from) {
    if (RowSet.isNew(answers.add(seed, cells, from))) {
      answered(seed);
    }
  }

  final int seedOf(long tag) {
    if (tag < 0 || tag / 2 >= seeds.size()) {
      throw new MalformedException("an answer to a binding that was never sent");
    }
    return (int) (tag / 2);
  }

  private CallGraph graph() {
    if (graph == null) {
      graph = new CallGraph(this, level);
    }
    return graph;
  }
}
