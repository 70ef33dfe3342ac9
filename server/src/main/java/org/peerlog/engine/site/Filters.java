package org.peerlog.engine.site;

import java.util.stream.IntStream;
import org.peerlog.plan.EvaluationException;
import org.peerlog.plan.Folds;
import org.peerlog.plan.Plan;
import org.peerlog.plan.Step;
import org.peerlog.store.Page;
import org.peerlog.value.Value;

/**
 * The steps that let a frame through at most once. Each says whether it does, or throws an {@link
 * EvaluationException}.
 */
final class Filters {
  private Filters() {}

  /** A comparison, an assignment or a citation. */
  static boolean compute(Step step, PeerContext visit, Plan plan, Value[] frame) {
    if (step instanceof Step.Test test) {
      return test.holds(frame);
    }
    if (step instanceof Step.InList among) {
      return among.holds(frame);
    }
    if (step instanceof Step.Assign assign) {
      frame[assign.slot()] = assign.value().in(frame);
    } else {
      var cite = (Step.Cite) step;
      frame[cite.slot()] = ProofSteps.cite(cite, visit, plan, frame);
    }
    return true;
  }

  /** A negation or an aggregate, given all the answers of its call. */
  static boolean decide(Step.Await await, Page answers, Value[] frame, Agenda agenda) {
    if (await.fold() == null) {
      return answers.rows() == 0;
    }
    int width = await.target().callee().goal().adornment().wanted();
    agenda.spend(answers.rows());
    Value result =
        Folds.apply(
            await.fold(),
            IntStream.range(0, answers.rows())
                .mapToObj(row -> answers.cells()[row * width])
                .toList());
    if (result == null) {
      return false;
    }
    frame[await.slot()] = result;
    return true;
  }
}
