package org.peerlog.engine.site;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;
import org.peerlog.engine.api.Missing;
import org.peerlog.plan.Branch;
import org.peerlog.plan.EvaluationException;
import org.peerlog.plan.Match;
import org.peerlog.plan.Plan;
import org.peerlog.plan.Step;
import org.peerlog.plan.Target;
import org.peerlog.store.Page;
import org.peerlog.value.Value;

/**
 * Runs a plan's steps over a frame, depth first. A step that can't go on now leaves the frame in a
 * call table or on the agenda.
 */
final class Interpreter {
  private final Agenda agenda;
  private final InlineEvaluator spot;

  Interpreter(Agenda agenda, InlineEvaluator spot) {
    this.agenda = agenda;
    this.spot = spot;
  }

  void start(Subgoal subgoal, Value[] binding) {
    SubgoalTable table = subgoal.table;
    run(
        table.plan.roots(),
        table.plan.newFrame(table.visit.name, table.site.terms.today(), binding),
        subgoal);
  }

  void run(Branch[] branches, Value[] frame, Subgoal subgoal) {
    // Not a switch on types, which is several times slower until the JVM has compiled it fully.
    for (Branch branch : branches) {
      Step step = branch.step();
      if (step instanceof Step.Emit emit) {
        subgoal.accept(emit.answer(), frame);
      } else if (step instanceof Step.Lookup lookup) {
        Page page =
            subgoal.table.visit.read(subgoal.table.plan, lookup.index(), lookup.key().in(frame));
        join(branch, lookup.match(), lookup.negated(), page, 0, frame, subgoal);
      } else if (step instanceof Step.Forward forward) {
        subgoal.table.site.router.forward((Subgoal.Forwarding) subgoal, forward.target(), frame);
      } else if (step instanceof Step.Call call) {
        call(branch, call, frame, subgoal);
      } else if (filter(branch, frame, subgoal) instanceof Branch[] onward) {
        run(onward, frame, subgoal);
      }
    }
  }

  void report(SubgoalTable table, EvaluationException error) {
    table.site.outbox.fail(
        table.level,
        table.visit.missing(Missing.Reason.EVALUATION_ERROR, requireNonNull(error.getMessage())));
  }

  /**
   * Goes on with each matching row from {@code first}; or, if negated, goes on once if there is
   * none.
   */
  private void join(
      Branch branch,
      Match match,
      boolean negated,
      Page firstPage,
      int first,
      Value[] frame,
      Subgoal subgoal) {
    Page page = firstPage;
    int row = first;
    while (true) {
      if (row < page.rows()) {
        agenda.spend(1);
        if (match.apply(page.cells(), match.width() * row++, frame)) {
          if (negated) {
            return;
          }
          run(branch.next(), frame, subgoal);
          if (branch.once()) {
            return;
          }
        }
      } else if (page.rest() != null) {
        page = requireNonNull(subgoal.table.visit.after(page));
        row = 0;
      }
      if (row == page.rows() && page.rest() == null) {
        break;
      }
      if (!agenda.hasFuel()) {
        postpone(branch, match, negated, page, row, frame.clone(), subgoal);
        return;
      }
    }
    if (negated) {
      run(branch.next(), frame, subgoal);
    }
  }

  private void postpone(
      Branch branch,
      Match match,
      boolean negated,
      Page page,
      int row,
      Value[] frame,
      Subgoal subgoal) {
    subgoal.postpone();
    agenda.addFirst(
        subgoal.table.level, () -> join(branch, match, negated, page, row, frame, subgoal));
  }

  private void call(Branch branch, Step.Call call, Value[] frame, Subgoal subgoal) {
    Page answers = finishOrPark(branch, call.target(), call.refinement() == null, frame, subgoal);
    if (answers != null) {
      join(branch, call.match(), false, answers, 0, frame, subgoal);
    }
  }

  /** For the steps that let a frame through at most once: where it goes on, if it does so now. */
  private Branch @Nullable [] filter(Branch branch, Value[] frame, Subgoal subgoal) {
    try {
      if (!(branch.step() instanceof Step.Await await)) {
        return Filters.compute(branch.step(), subgoal.table.visit, subgoal.table.plan, frame)
            ? branch.next()
            : null;
      }
      Page answers = finishOrPark(branch, await.target(), true, frame, subgoal);
      if (answers == null) {
        return null;
      }
      return Filters.decide(await, answers, frame, agenda) ? branch.next() : branch.refuted();
    } catch (EvaluationException e) {
      report(subgoal.table, e);
      return null;
    }
  }

  /** The call's answers if they can be had on the spot, and otherwise null. */
  private @Nullable Page finishOrPark(
      Branch branch, Target target, boolean mayFinish, Value[] frame, Subgoal subgoal) {
    agenda.spend(1);
    SubgoalTable caller = subgoal.table;
    Plan plan = mayFinish ? Exports.selfContained(caller, target, frame) : null;
    Page answers =
        plan == null
            ? null
            : spot.answers(
                caller.visit,
                plan,
                plan.newFrame(
                    caller.visit.name, caller.site.terms.today(), target.arguments(), frame));
    if (plan != null && answers != null) {
      caller.visit.called(caller.plan, plan, answers);
    } else {
      subgoal.postpone();
      caller.callTable(branch).park(subgoal, frame, target.arguments().in(frame));
    }
    return answers;
  }
}
