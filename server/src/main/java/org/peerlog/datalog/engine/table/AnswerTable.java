package org.peerlog.datalog.engine.table;

import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.collection.Chains;
import org.peerlog.datalog.engine.collection.RowSet;
import org.peerlog.datalog.engine.evaluation.Evaluator;
import org.peerlog.datalog.engine.evaluation.Expansion;
import org.peerlog.datalog.plan.Evidence;
import org.peerlog.datalog.value.Row;

/**
 * A goal whose answers are tabled: kept, and given to every caller of the same binding.
 *
 * <p>Invariant: a binding that makes calls is expanded only once, and a later caller subscribes to
 * its answers. This is what ends a recursion. A binding that is cheap and makes no calls is not
 * kept, since expanding it again costs less than a table would. Nor is a very long read of stored
 * facts, which has no repeats to drop, and may be larger than memory.
 */
public final class AnswerTable extends GoalTable {
  private static final int CHEAP_FUEL = 128;
  private static final int SUBSCRIPTION_BYTES = 160;
  private static final int SLOT_BYTES = 8;

  /** Made when first needed, since most tables never keep a binding. */
  private @Nullable Contents contents;

  /**
   * @param subgoals by binding; null for one that has all its answers, which lie in pages
   */
  private record Contents(
      RowSet bindings,
      List<@Nullable TabledSubgoal> subgoals,
      RowSet answers,
      Chains answersBySubgoal) {}

  public AnswerTable(TableContext context, Evaluator evaluator, LongList negated) {
    super(context, evaluator, negated);
  }

  @Override
  Outcome evaluate(Row binding, long hash, Subgoal caller) {
    if (contents != null) {
      int known = contents.bindings.find(0, binding);
      if (known >= 0) {
        return contents.subgoals.get(known) instanceof TabledSubgoal open
            ? open.subscribe(caller)
            : replayAll(contents, known, caller);
      }
    }
    if (!(expand(binding, hash, caller) instanceof Expansion expansion)) {
      return Outcome.OPEN;
    }
    if (isNotWorthKeeping(expansion)) {
      apply(expansion, caller);
      return Outcome.of(expansion);
    }
    if (contents == null) {
      var memory = context.memory;
      contents =
          new Contents(
              new RowSet(memory), new ArrayList<>(), new RowSet(memory), new Chains(memory));
    }
    var subgoal = new TabledSubgoal(contents, contents.bindings.add(0, binding));
    contents.subgoals.add(subgoal);
    subgoal.subscribe(caller);
    apply(expansion, subgoal);
    if (expansion.isFinal()) {
      contents.subgoals.set(subgoal.binding, null);
      context.memory.release((long) SUBSCRIPTION_BYTES * subgoal.subscribers.size() - SLOT_BYTES);
    }
    return Outcome.of(expansion);
  }

  private Outcome replayAll(Contents table, int binding, Subgoal subscriber) {
    int newest = table.answersBySubgoal.newest(binding);
    if (newest == Chains.END) {
      return Outcome.EMPTY;
    }
    return replay(table, subscriber, newest) ? Outcome.COMPLETE : Outcome.OPEN;
  }

  /** Gives this answer and all older ones. Returns false if some are left for later. */
  private boolean replay(Contents table, Subgoal subscriber, int newest) {
    for (int answer = newest; answer != Chains.END; answer = table.answersBySubgoal.older(answer)) {
      if (answer != newest && !context.agenda.hasFuel()) {
        int next = answer;
        context.agenda.add(level, () -> replay(table, subscriber, next));
        return false;
      }
      context.agenda.spend(1);
      subscriber.answer(table.answers.row(answer));
    }
    return true;
  }

  private boolean isNotWorthKeeping(Expansion expansion) {
    return expansion.isFinal()
        ? plan().isSelfContained() && expansion.fuel() <= CHEAP_FUEL
        : plan().givesStoredFacts();
  }

  private final class TabledSubgoal extends Subgoal {
    private final Contents table;
    private final int binding;
    private final List<Subgoal> subscribers = new ArrayList<>(1);

    TabledSubgoal(Contents table, int binding) {
      super(AnswerTable.this);
      this.table = table;
      this.binding = binding;
    }

    @Override
    public void answer(Row answer) {
      // Only the first proof of an answer is kept, so that no proof can rest on itself.
      Row key =
          plan().goal().evidence() == Evidence.NONE
              ? answer
              : answer.columns(0, plan().goal().adornment().wanted());
      if (RowSet.isNew(table.answers.add(binding, key, answer))) {
        table.answersBySubgoal.add(binding);
        context.agenda.spend(subscribers.size());
        for (int i = 0; i < subscribers.size(); i++) {
          subscribers.get(i).answer(answer);
        }
      }
    }

    @Override
    void tellOfFailure() {
      context.agenda.spend(subscribers.size());
      subscribers.forEach(Subgoal::fail);
    }

    Outcome subscribe(Subgoal subscriber) {
      context.memory.reserve(SUBSCRIPTION_BYTES);
      subscribers.add(subscriber);
      if (hasFailed()) {
        subscriber.fail();
      }
      var _ = replayAll(table, binding, subscriber);
      return Outcome.OPEN;
    }
  }
}
