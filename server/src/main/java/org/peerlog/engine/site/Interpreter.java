package org.peerlog.engine.site;

import static java.util.Objects.requireNonNull;

import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerlog.engine.api.Missing;
import org.peerlog.plan.Branch;
import org.peerlog.plan.EvaluationException;
import org.peerlog.plan.Match;
import org.peerlog.plan.Operand;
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
  /** A lookup costs about as much as this many rows. */
  private static final int LOOKUP_FUEL = 4;

  private final Agenda agenda;
  private final int spotFuel;

  /** Abandons a {@link Subgoal.OnTheSpot}, which has had no effect yet. */
  static final class NotOnTheSpot extends RuntimeException {
    private NotOnTheSpot() {
      super(null, null, false, false);
    }
  }

  Interpreter(Agenda agenda, int spotFuel) {
    this.agenda = agenda;
    this.spotFuel = spotFuel;
  }

  void start(Subgoal subgoal, Value[] binding) {
    Plan plan = subgoal.table.plan;
    var frame = new Value[plan.frameSize()];
    frame[0] = subgoal.table.visit.peer.name();
    System.arraycopy(binding, 0, frame, 1, plan.goal().adornment().given());
    run(plan.roots(), frame, subgoal);
  }

  void run(Branch[] branches, Value[] frame, Subgoal subgoal) {
    // Not a switch on types, which is several times slower until the JVM has compiled it fully.
    for (Branch branch : branches) {
      Step step = branch.step();
      if (step instanceof Step.Emit emit) {
        subgoal.accept(Operand.row(emit.answer(), frame));
      } else if (step instanceof Step.Lookup lookup) {
        agenda.spend(LOOKUP_FUEL);
        Page page = subgoal.table.visit.read(lookup.index(), Operand.row(lookup.key(), frame));
        join(branch, lookup.match(), lookup.negated(), page, 0, frame, subgoal);
      } else if (step instanceof Step.Forward(Target target)) {
        subgoal
            .table
            .callSite(branch, target)
            .forward((Subgoal.Forwarding) subgoal, Operand.row(target.arguments(), frame));
      } else if (step instanceof Step.Call call) {
        call(branch, call, frame, subgoal);
      } else if (step instanceof Step.Await await) {
        await(branch, await, frame, subgoal);
      } else if (compute(step, frame, subgoal)) {
        run(branch.next(), frame, subgoal);
      }
    }
  }

  long newSpotDeadline() {
    return agenda.spent() + spotFuel;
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
        agenda.spend(LOOKUP_FUEL);
        page = subgoal.table.visit.read(page.rest());
        row = 0;
      }
      if (row == page.rows() && page.rest() == null) {
        break;
      }
      if (mustYield(subgoal)) {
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

  private boolean mustYield(Subgoal subgoal) {
    if (!(subgoal instanceof Subgoal.OnTheSpot spot)) {
      return !agenda.hasFuel();
    }
    if (agenda.spent() > spot.deadlineFuel) {
      throw new NotOnTheSpot();
    }
    return false;
  }

  private void call(Branch branch, Step.Call call, Value[] frame, Subgoal subgoal) {
    Page answers = finishOrPark(branch, call.target(), call.refinement() == null, frame, subgoal);
    if (answers != null) {
      join(branch, call.match(), false, answers, 0, frame, subgoal);
    }
  }

  private void await(Branch branch, Step.Await await, Value[] frame, Subgoal subgoal) {
    Page answers = finishOrPark(branch, await.target(), true, frame, subgoal);
    if (answers == null) {
      return;
    }
    if (await.fold() == null ? answers.rows() == 0 : fold(await, answers, frame, subgoal)) {
      run(branch.next(), frame, subgoal);
    }
  }

  /** The call's answers if they can be had on the spot, and otherwise null. */
  private @Nullable Page finishOrPark(
      Branch branch, Target target, boolean mayFinish, Value[] frame, Subgoal subgoal) {
    agenda.spend(1);
    CallSite callSite = subgoal.table.callSite(branch, target);
    Value[] arguments = Operand.row(target.arguments(), frame);
    long deadline =
        subgoal instanceof Subgoal.OnTheSpot spot ? spot.deadlineFuel : newSpotDeadline();
    Page answers = mayFinish ? callSite.onTheSpot(arguments, deadline) : null;
    if (answers == null) {
      if (subgoal instanceof Subgoal.OnTheSpot) {
        throw new NotOnTheSpot();
      }
      callSite.park(subgoal, frame, arguments);
    }
    return answers;
  }

  private boolean fold(Step.Await await, Page answers, Value[] frame, Subgoal subgoal) {
    int width = await.target().callee().goal().adornment().wanted();
    agenda.spend(answers.rows());
    try {
      Value result =
          Folds.apply(
              requireNonNull(await.fold()),
              IntStream.range(0, answers.rows())
                  .mapToObj(row -> answers.cells()[row * width])
                  .toList());
      if (result == null) {
        return false;
      }
      frame[await.slot()] = result;
      return true;
    } catch (EvaluationException e) {
      return failed(subgoal, e);
    }
  }

  /** Returns whether the frame survives. */
  private boolean compute(Step step, Value[] frame, Subgoal subgoal) {
    try {
      if (step instanceof Step.Assign(int slot, Operand value)) {
        frame[slot] = value.in(frame);
        return true;
      }
      if (step instanceof Step.Cite cite) {
        frame[cite.slot()] = Citations.cite(cite, subgoal.table, frame);
        return true;
      }
      return ((Step.Test) step).holds(frame);
    } catch (EvaluationException e) {
      return failed(subgoal, e);
    }
  }

  private boolean failed(Subgoal subgoal, EvaluationException error) {
    if (subgoal instanceof Subgoal.OnTheSpot) {
      throw new NotOnTheSpot();
    }
    report(subgoal.table, error);
    return false;
  }
}
