package org.peerlog.datalog.engine.table;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongList;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.api.Missing;
import org.peerlog.datalog.engine.evaluation.Arguments;
import org.peerlog.datalog.engine.evaluation.Evaluator;
import org.peerlog.datalog.engine.evaluation.Expansion;
import org.peerlog.datalog.engine.evaluation.Paused;
import org.peerlog.datalog.engine.evaluation.Taken;
import org.peerlog.datalog.plan.Branch;
import org.peerlog.datalog.plan.Plan;
import org.peerlog.datalog.plan.Step;
import org.peerlog.datalog.value.Row;

/**
 * One goal at one peer and one level, for one query. This class keeps no answers: it serves a goal
 * whose rules end in tail calls, where each subgoal answers its caller directly. Other goals have
 * an {@link AnswerTable}.
 */
public class GoalTable implements Subgoal.Owner {
  private static final int TABLE_BYTES = 256;
  private static final int CALLER_BYTES = 48;

  /** How much of a subgoal's answer was given by the time that {@link #evaluate} returned. */
  enum Outcome {
    /** It has no answers. */
    EMPTY,
    /** All its answers were given. */
    COMPLETE,
    /** More answers may come. */
    OPEN;

    static Outcome of(Expansion expansion) {
      return !expansion.isFinal() ? OPEN : expansion.isEmpty() ? EMPTY : COMPLETE;
    }
  }

  final TableContext context;
  final Evaluator evaluator;
  final int level;

  /** Unique at this site, and above 0. */
  final int number;

  /** By caller. */
  private final Int2ObjectMap<Taken> taken = new Int2ObjectOpenHashMap<>(4);

  private final CallingGoal goal;
  private @Nullable CallTable @Nullable [] callTables;
  private int parkedSubgoals;

  /**
   * @param negated the negations above the first call to come. Any call's would do.
   */
  public GoalTable(TableContext context, Evaluator evaluator, LongList negated) {
    context.memory.reserve(TABLE_BYTES);
    this.context = context;
    this.evaluator = evaluator;
    this.goal = new CallingGoal(context, evaluator, negated);
    this.level = negated.size();
    this.number = ++context.goalTables;
  }

  public final Plan plan() {
    return evaluator.plan();
  }

  public final int level() {
    return level;
  }

  final Taken takenBy(int caller) {
    Taken known = taken.get(caller);
    if (known == null) {
      context.memory.reserve(CALLER_BYTES);
      known = evaluator.peer().takenBy(caller, plan());
      taken.put(caller, known);
    }
    return known;
  }

  /** Evaluates a query's body, whose answers are the query's rows. */
  public final void evaluateQuery() {
    var body =
        new Subgoal(this) {
          @Override
          public void answer(Row row) {
            context.router.row(row);
          }

          @Override
          void tellOfFailure() {} // The verdict says so.
        };
    apply(evaluator.expand(Row.EMPTY, evaluator.hash(Row.EMPTY)), body);
  }

  /**
   * Sees to it that the caller gets all the answers for a binding, now or later.
   *
   * @param hash see {@link Evaluator#hash}
   */
  Outcome evaluate(Row binding, long hash, Subgoal caller) {
    if (!(expand(binding, hash, caller) instanceof Expansion expansion)) {
      return Outcome.OPEN;
    }
    apply(expansion, caller);
    return Outcome.of(expansion);
  }

  /** Null if the peer's rules are too costly, which is then reported. */
  final @Nullable Expansion expand(Row binding, long hash, Subgoal caller) {
    return goal.unlessTooCostly(caller, () -> evaluator.expand(binding, hash));
  }

  @Override
  public final void apply(Expansion expansion, Subgoal subgoal) {
    context.agenda.spend(expansion.fuel());
    expansion.replay(subgoal);
    if (!expansion.isWhole()) {
      for (String error : expansion.errors()) {
        goal.report(Missing.Reason.EVALUATION_ERROR, error);
        subgoal.fail();
      }
      // The innermost loop comes first, and is resumed first, so that few are paused at once.
      for (Paused rest : expansion.paused().reversed()) {
        long bytes = rest.memoryBytes();
        context.memory.reserve(bytes);
        context.agenda.addFirst(
            level,
            () -> {
              Expansion resumed = goal.unlessTooCostly(subgoal, () -> evaluator.resume(rest));
              context.memory.release(bytes);
              if (resumed != null) {
                apply(resumed, subgoal);
              }
            });
      }
    }
  }

  @Override
  public final void park(Subgoal subgoal, int callSite, Arguments arguments, Row frame) {
    if (callTables == null) {
      context.memory.reserve((long) Long.BYTES * plan().callSites());
      callTables = new CallTable[plan().callSites()];
    }
    CallTable table = callTables[callSite];
    if (table == null) {
      Branch branch = plan().callSite(callSite);
      table =
          branch.step() instanceof Step.Await await
              ? new AwaitTable(goal, branch, await)
              : new JoinTable(goal, branch, (Step.Call) branch.step());
      callTables[callSite] = table;
    }
    if (subgoal.number == 0) {
      subgoal.number = ++parkedSubgoals;
    }
    table.park(subgoal, arguments, frame);
  }
}
