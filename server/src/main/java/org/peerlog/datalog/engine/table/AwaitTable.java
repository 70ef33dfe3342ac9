package org.peerlog.datalog.engine.table;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.api.Missing;
import org.peerlog.datalog.engine.collection.Chains;
import org.peerlog.datalog.engine.collection.RowSet;
import org.peerlog.datalog.engine.evaluation.Arguments;
import org.peerlog.datalog.engine.evaluation.ResumePoint;
import org.peerlog.datalog.engine.wire.CallHeader;
import org.peerlog.datalog.engine.wire.Codec;
import org.peerlog.datalog.language.ast.Literal;
import org.peerlog.datalog.plan.Branch;
import org.peerlog.datalog.plan.EvaluationException;
import org.peerlog.datalog.plan.Folds;
import org.peerlog.datalog.plan.Match;
import org.peerlog.datalog.plan.Operand;
import org.peerlog.datalog.plan.Operands;
import org.peerlog.datalog.plan.Plan;
import org.peerlog.datalog.plan.Step;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;

/**
 * A negation or an aggregate. Its call goes one level deeper.
 *
 * <p>Invariant: a frame goes on only once its seed is known to be complete, from the callee or by a
 * release, and not to rest on a call that failed. "Not approved" never means "the approver has not
 * answered".
 */
final class AwaitTable extends CallTable {
  /** A seed's wait, and its outcome. */
  private static final int SEED_BYTES = 96;

  private final Step.Await step;
  private final Literal.Aggregate.@Nullable Fold fold;
  private final ResumePoint onward;
  private final Outcome holds;
  private final @Nullable Outcome refuted;
  private final Chains answersBySeed;
  private final BitSet decided = new BitSet();

  /**
   * Those of the decided seeds that have failed. One that an answer refutes is never among them.
   */
  private final BitSet undecidable = new BitSet(0);

  private final IntConsumer release = this::complete;

  /** By seed. Null until the seed is decided, and afterwards too if its frames do not go on. */
  private final List<@Nullable Outcome> outcomes = new ArrayList<>();

  /** Null if the caller already lies under a negation of its own. */
  private final @Nullable CallHeader header;

  /** Where a seed's frames go on, and with what value if this is an aggregate. */
  private record Outcome(ResumePoint point, Row value) {}

  AwaitTable(CallingGoal caller, Branch branch, Step.Await step) {
    super(
        caller,
        step.target(),
        step.target().callee().goal().adornment().wanted(),
        caller.level() + 1);
    this.step = step;
    fold = step.fold();
    List<Operand> result = fold == null ? List.of() : List.of(new Operand.Slot(step.slot()));
    var match = new Match(new Operands(result), step.slot());
    onward = new ResumePoint(branch.live(), match, branch.next());
    holds = new Outcome(onward, Row.EMPTY);
    refuted =
        branch.refuted().length == 0
            ? null
            : new Outcome(new ResumePoint(branch.live(), match, branch.refuted()), Row.EMPTY);
    answersBySeed = new Chains(context.memory);

    long name = opaqueName(caller);
    var negated = new LongArrayList(caller.negated());
    negated.add(name);
    header =
        caller.negated().contains(name)
            ? null
            : headerFor(step.target().callee().goal(), this, negated, step.target().traced());
  }

  @Override
  void park(Subgoal subgoal, Arguments arguments, Row frame) {
    if (header == null) {
      caller.report(
          Missing.Reason.NOT_STRATIFIED,
          "a relation depends on its own negation or aggregate, by way of other peers");
      subgoal.fail();
      return;
    }
    if (caller.level() == Codec.MAX_LEVEL) {
      caller.report(
          Missing.Reason.LIMIT, "negations are nested more than " + Codec.MAX_LEVEL + " deep");
      subgoal.fail();
      return;
    }
    int added = addSeed(arguments);
    int seed = RowSet.numberOf(added);
    boolean isNewFrame = parked.add(seed, subgoal, frame);
    if (RowSet.isNew(added)) {
      context.memory.reserve(SEED_BYTES);
      outcomes.add(null);
      context.waits.add(caller.level(), release, seed);
      send(header, seed, arguments);
    } else if (undecidable.get(seed)) {
      subgoal.fail();
    } else if (isNewFrame && outcomes.get(seed) instanceof Outcome outcome) {
      int newest = parked.newest(seed);
      parked.resumeLater(newest, parked.older(newest), outcome.point, outcome::value);
    }
  }

  @Override
  void answered(int seed, int answer) {
    if (fold != null) {
      answersBySeed.add(seed);
    } else if (decide(seed) && refuted != null) { // One answer is enough.
      conclude(seed, refuted);
    }
  }

  /** A peer that the call was forwarded to knows the tag too, but only a part of the answers. */
  @Override
  public void complete(int sender, long tag) {
    int seed = seedOf(tag);
    if (sender != context.node && !context.router.speaksFor(sender, calleeOf(seed))) {
      throw new MalformedException("only the peer that was called can say that it has finished");
    }
    complete(seed);
  }

  private void complete(int seed) {
    if (!decide(seed)) {
      return;
    }
    try {
      if (hasFailed(seed)) {
        giveUp(seed);
      } else if (fold == null) {
        conclude(seed, holds);
      } else if (folded(seed) instanceof Value result) {
        context.memory.reserve(result.mostEncodedBytes());
        conclude(seed, new Outcome(onward, Row.of(result)));
      }
    } catch (EvaluationException e) {
      caller.report(Missing.Reason.EVALUATION_ERROR, String.valueOf(e.getMessage()));
      giveUp(seed);
    }
  }

  private void giveUp(int seed) {
    undecidable.set(seed);
    parked.failLater(parked.newest(seed));
  }

  /** Returns whether this is news. */
  private boolean decide(int seed) {
    if (decided.get(seed)) {
      return false;
    }
    decided.set(seed);
    context.waits.decided(caller.level());
    return true;
  }

  private void conclude(int seed, Outcome outcome) {
    context.memory.reserve(outcome.value.length());
    outcomes.set(seed, outcome);
    parked.resumeLater(parked.newest(seed), Chains.END, outcome.point, outcome::value);
  }

  private @Nullable Value folded(int seed) {
    var numbers = new IntArrayList();
    for (int each = answersBySeed.newest(seed);
        each != Chains.END;
        each = answersBySeed.older(each)) {
      numbers.add(each);
    }
    context.agenda.spend(numbers.size());
    return Folds.apply(step, numbers.size(), index -> answers.row(numbers.getInt(index)).values());
  }

  /**
   * Names the caller's relation in a chain of negations, without telling other peers what it is.
   */
  private static long opaqueName(CallingGoal caller) {
    Plan.Source source = caller.plan().source();
    return (long) caller.evaluator().peer().id() << Integer.SIZE
        | source.relation() * 4L
        | (source.inBraces() ? 2 : 0)
        | (source.isQueryText() ? 1 : 0);
  }
}
