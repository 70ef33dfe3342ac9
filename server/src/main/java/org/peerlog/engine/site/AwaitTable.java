package org.peerlog.engine.site;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.engine.api.Missing;
import org.peerlog.engine.table.Chains;
import org.peerlog.engine.table.RowSet;
import org.peerlog.engine.wire.Codec;
import org.peerlog.engine.wire.Subquery;
import org.peerlog.plan.Branch;
import org.peerlog.plan.EvaluationException;
import org.peerlog.plan.Folds;
import org.peerlog.plan.Plan;
import org.peerlog.plan.Step;
import org.peerlog.value.Value;

/**
 * A negation or an aggregate. Its call goes one level deeper.
 *
 * <p>Invariant: a frame goes on only once its seed is known to be complete, from the callee or from
 * the origin. "Uncertified" never means "the certifier has not answered yet".
 */
final class AwaitTable extends CallTable {
  /** The outcomes of a negation. */
  private static final Value HOLDS = Value.of(0);

  private static final Value REFUTED = Value.of(1);

  private final Step.Await step;
  private final Chains answersBySeed = new Chains();
  private final BitSet decided = new BitSet();

  /** For each decided seed, what its frames go on with; absent if they don't. */
  private final Int2ObjectMap<Value> outcomes = new Int2ObjectOpenHashMap<>();

  /** Null if the caller already lies under a negation of its own. */
  private final @Nullable Subquery subquery;

  AwaitTable(SubgoalTable caller, Branch branch, Step.Await step) {
    super(
        caller,
        branch,
        step.target(),
        step.target().callee().goal().adornment().wanted(),
        caller.level + 1);
    this.step = step;
    Plan.Source source = caller.plan.source();
    long name =
        (long) caller.visit.peer.id() << Integer.SIZE
            | source.relation() * 4L
            | (source.inBraces() ? 2 : 0)
            | (source.isQueryText() ? 1 : 0);
    var negated = new LongArrayList(caller.negated);
    negated.add(name);
    subquery =
        caller.negated.contains(name)
            ? null
            : new Subquery(
                step.target().callee().goal(),
                addressOf(this, step.target().traced(), true, null),
                negated,
                false);
  }

  @Override
  void park(Subgoal subgoal, Value[] frame, Value[] arguments) {
    if (subquery == null) {
      fail(
          Missing.Reason.NOT_STRATIFIED,
          "a relation depends on its own negation or aggregate, by way of other peers");
      return;
    }
    if (caller.level == Codec.MAX_LEVEL) {
      fail(Missing.Reason.LIMIT, "negations are nested more than " + Codec.MAX_LEVEL + " deep");
      return;
    }
    int added = addSeed(arguments);
    int seed = RowSet.numberOf(added);
    if (parked.add(seed, subgoal, frame) && outcomes.get(seed) instanceof Value outcome) {
      int newest = parked.newest(seed);
      resume(newest, parked.older(newest), outcome);
    }
    if (RowSet.isNew(added)) {
      caller.site.waits.add(caller.level, this, seed, caller.site.outbox.nextReport());
      send(subquery, seed, arguments);
    }
  }

  @Override
  void answered(int seed) {
    if (step.fold() != null) {
      answersBySeed.add(seed);
    } else if (decide(seed) && branch.refuted().length > 0) { // One answer is enough.
      conclude(seed, REFUTED);
    }
  }

  @Override
  public void complete(long tag) {
    complete(seedOf(tag));
  }

  void complete(int seed) {
    if (!decide(seed)) {
      return;
    }
    try {
      Value outcome = step.fold() == null ? HOLDS : Folds.apply(step.fold(), firstColumn(seed));
      if (outcome != null) {
        conclude(seed, outcome);
      }
    } catch (EvaluationException e) {
      caller.site.interpreter.report(caller, e);
    }
  }

  private void conclude(int seed, Value outcome) {
    outcomes.put(seed, outcome);
    resume(parked.newest(seed), Chains.END, outcome);
  }

  /** Returns whether this is news. */
  private boolean decide(int seed) {
    if (decided.get(seed)) {
      return false;
    }
    decided.set(seed);
    caller.site.waits.decided(caller.level);
    return true;
  }

  private List<Value> firstColumn(int seed) {
    List<Value> values = new ArrayList<>();
    for (int answer = answersBySeed.newest(seed);
        answer != Chains.END;
        answer = answersBySeed.older(answer)) {
      values.add(answers.cells()[answer * width()]);
    }
    return values;
  }

  /** The frames from {@code newest} back to, but not including, {@code end}. */
  private void resume(int newest, int end, Value outcome) {
    if (newest == end) {
      return;
    }
    Branch[] onward =
        step.fold() == null && outcome.equals(REFUTED) ? branch.refuted() : branch.next();
    Agenda agenda = caller.site.agenda;
    agenda.add(
        caller.level,
        () -> {
          int next = newest;
          do {
            agenda.spend(1);
            Value[] frame = parked.frame(next);
            if (step.fold() != null) {
              frame[step.slot()] = outcome;
            }
            caller.site.interpreter.run(onward, frame, parked.subgoal(next));
            next = parked.older(next);
          } while (next != end && agenda.hasFuel());
          resume(next, end, outcome);
        });
  }

  private void fail(Missing.Reason reason, String detail) {
    caller.site.outbox.fail(caller.level, caller.visit.missing(reason, detail));
  }
}
