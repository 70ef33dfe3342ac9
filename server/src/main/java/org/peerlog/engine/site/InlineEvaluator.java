package org.peerlog.engine.site;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.peerlog.engine.table.RowSet;
import org.peerlog.plan.Branch;
import org.peerlog.plan.EvaluationException;
import org.peerlog.plan.Match;
import org.peerlog.plan.Plan;
import org.peerlog.plan.Step;
import org.peerlog.plan.Target;
import org.peerlog.store.Page;
import org.peerlog.value.Value;

/**
 * Evaluates self-contained goals on the spot: on the stack, to their end, and with no tables. Most
 * cost less to work out again than to keep, and are asked for again only at once, as in {@code
 * certified(P)} and {@code not certified(P)}. So only the last few are remembered, and all of a
 * goal's answers only once one has proved dear.
 *
 * <p>Invariant: an evaluation that is abandoned has had no effect.
 */
final class InlineEvaluator {
  private static final int CHEAP_FUEL = 48;
  private static final int RECENT = 4;

  /** The one answer of a goal that has no columns to give. */
  private static final Page TRUE = new Page(Value.NONE, 1, null);

  private final Agenda agenda;
  private final int spotFuel;
  private final @Nullable Finding[] recent = new Finding[RECENT];
  private int oldest;
  private long deadlineFuel;

  private static final class Abandoned extends RuntimeException {
    Abandoned() {
      super(null, null, false, false);
    }
  }

  InlineEvaluator(Agenda agenda, int spotFuel) {
    this.agenda = agenda;
    this.spotFuel = spotFuel;
  }

  /**
   * All the goal's answers, now. Null if that takes too long or meets an error: the caller then
   * goes the general way, which can be interrupted and knows how to report.
   *
   * @param frame a new one, of that plan
   */
  @Nullable Page answers(PeerContext visit, Plan plan, Value[] frame) {
    deadlineFuel = agenda.spent() + spotFuel;
    return solve(visit, plan, frame);
  }

  private @Nullable Page solve(PeerContext visit, Plan plan, Value[] frame) {
    for (Finding finding : recent) {
      if (finding != null && finding.plan == plan && finding.isOf(visit, frame)) {
        return finding.answers;
      }
    }
    InlineMemo memo = visit.memoIfAny(plan);
    if (memo != null && memo.isTooSlow) {
      return null;
    }
    if (memo != null && memo.get(frame) instanceof Page known) {
      return known;
    }
    long before = agenda.spent();
    var finding = new Finding(visit, plan, frame);
    try {
      run(plan.roots(), frame, finding);
    } catch (Abandoned | EvaluationException _) {
      visit.memo(plan).isTooSlow = true;
      return null;
    }
    recent[oldest] = finding;
    oldest = (oldest + 1) % RECENT;
    if (memo != null || agenda.spent() - before > CHEAP_FUEL) {
      visit.memo(plan).put(frame, finding.answers);
    }
    return finding.answers;
  }

  private void run(Branch[] branches, Value[] frame, Finding finding) {
    for (Branch branch : branches) {
      Step step = branch.step();
      if (step instanceof Step.Emit emit) {
        finding.add(emit, frame);
      } else if (step instanceof Step.Lookup lookup) {
        Page page = finding.visit.read(finding.plan, lookup.index(), lookup.key().in(frame));
        join(branch, lookup.match(), lookup.negated(), page, frame, finding);
      } else if (step instanceof Step.Call call) {
        join(branch, call.match(), false, call(call.target(), frame, finding), frame, finding);
      } else if (step instanceof Step.Await await) {
        boolean holds = Filters.decide(await, call(await.target(), frame, finding), frame, agenda);
        run(holds ? branch.next() : branch.refuted(), frame, finding);
      } else if (Filters.compute(step, finding.visit, finding.plan, frame)) {
        run(branch.next(), frame, finding);
      }
    }
  }

  /** Goes on with each matching row; or, if negated, goes on once if there is none. */
  private void join(
      Branch branch, Match match, boolean negated, Page first, Value[] frame, Finding finding) {
    for (Page page = first; page != null; page = finding.visit.after(page)) {
      for (int row = 0; row < page.rows(); row++) {
        agenda.spend(1);
        if (match.apply(page.cells(), row * match.width(), frame)) {
          if (negated) {
            return;
          }
          run(branch.next(), frame, finding);
          if (branch.once()) {
            return;
          }
        }
        checkFuel();
      }
      checkFuel();
    }
    if (negated) {
      run(branch.next(), frame, finding);
    }
  }

  private Page call(Target target, Value[] frame, Finding caller) {
    agenda.spend(1);
    checkFuel();
    Plan plan = requireNonNull(target.local()).plan();
    Value[] own =
        plan.newFrame(
            caller.visit.name, caller.visit.site.terms.today(), target.arguments(), frame);
    if (solve(caller.visit, plan, own) instanceof Page answers) {
      caller.visit.called(caller.plan, plan, answers);
      return answers;
    }
    throw new Abandoned();
  }

  private void checkFuel() {
    if (agenda.spent() > deadlineFuel) {
      throw new Abandoned();
    }
  }

  /** One goal with one binding, and its answers so far. */
  private static final class Finding {
    final PeerContext visit;
    final Plan plan;
    final Value[] frame;
    Page answers = Page.EMPTY;

    /** There is seldom more than one answer, and then no set is needed. */
    private @Nullable RowSet several;

    Finding(PeerContext visit, Plan plan, Value[] frame) {
      this.visit = visit;
      this.plan = plan;
      this.frame = frame;
    }

    boolean isOf(PeerContext other, Value[] otherFrame) {
      int end = Plan.BINDING_SLOT + plan.bindingWidth();
      return visit == other
          && Arrays.equals(frame, Plan.BINDING_SLOT, end, otherFrame, Plan.BINDING_SLOT, end);
    }

    void add(Step.Emit emit, Value[] from) {
      if (emit.answer().isEmpty()) {
        answers = TRUE;
      } else if (answers.rows() == 0) {
        answers = new Page(emit.answer().in(from), 1, null);
      } else {
        if (several == null) {
          // The query is charged only if a memo keeps them.
          several = new RowSet(plan.answerWidth(), plan.goal().adornment().wanted(), null);
          several.add(0, answers.cells(), 0);
        }
        several.add(0, emit.answer().in(from), 0);
        answers = new Page(several.cells(), several.size(), null);
      }
    }
  }
}
