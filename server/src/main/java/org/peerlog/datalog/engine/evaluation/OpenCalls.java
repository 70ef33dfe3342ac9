package org.peerlog.datalog.engine.evaluation;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.plan.Branch;
import org.peerlog.datalog.plan.Callee;
import org.peerlog.datalog.plan.EvaluationException;
import org.peerlog.datalog.plan.Goal;
import org.peerlog.datalog.plan.Operands;
import org.peerlog.datalog.plan.Plan;
import org.peerlog.datalog.plan.Target;
import org.peerlog.datalog.store.Page;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.Value;

/**
 * Collects what one subgoal of a walk expands to, as long as that is only open calls: tail calls to
 * the same goal, each of whose arguments are also an answer.
 */
final class OpenCalls extends Output {
  private static final int USUAL_CALL_BYTES = 32;

  private final Solver solver;
  private final List<Value[]> answers = new ArrayList<>();
  private final List<Value[]> calls = new ArrayList<>();

  OpenCalls(Solver solver, Plan plan) {
    super(plan, solver.fuelLimit());
    this.solver = solver;
  }

  /**
   * Writes each as its peer's id and its binding.
   *
   * @throws InlineCall.Abandoned if the subgoal has any other effect
   */
  void writeTo(ByteWriter out) {
    if (solver.neededCall() != null || !areCallsTheAnswers()) {
      throw new InlineCall.Abandoned();
    }
    PeerContext self = solver.peer;
    out.reserve(USUAL_CALL_BYTES * calls.size());
    for (Value[] call : calls) {
      Value name = call[call.length - 1];
      Peer callee = name.equals(self.name()) ? self.peer() : self.query.directory.peer(name);
      if (callee == null || out.size() > SubgoalRecord.MOST_PART_BYTES) {
        throw new InlineCall.Abandoned();
      }
      int start = out.putVarint(callee.id()).beginRow();
      for (int i = 0; i < call.length - 1; i++) {
        out.putValue(call[i]);
      }
      out.endRow(start);
    }
  }

  private boolean areCallsTheAnswers() {
    boolean areInStep = answers.size() == calls.size();
    for (int i = 0; areInStep && i < calls.size(); i++) {
      areInStep = Arrays.equals(answers.get(i), calls.get(i));
    }
    return areInStep || setOf(answers).equals(setOf(calls));
  }

  private static Set<List<Value>> setOf(List<Value[]> rows) {
    return rows.stream().map(Arrays::asList).collect(Collectors.toSet());
  }

  @Override
  public void answer(Operands columns, Value[] frame) {
    add(answers, columns.in(frame));
  }

  @Override
  public void call(Branch branch, Target target, Value[] frame) {
    if (target.callee() instanceof Callee.Named(Goal goal) && goal.equals(plan.goal())) {
      add(calls, target.arguments().in(frame));
      return;
    }
    Page found = solver.inline(target, frame, this);
    for (int row = 0, width = plan.answerWidth(); row < found.rows(); row++) {
      add(answers, Arrays.copyOfRange(found.cells(), row * width, (row + 1) * width));
    }
  }

  private void add(List<Value[]> rows, Value[] row) {
    solver.usage.fuel++;
    if (admits(row, row.length)) {
      rows.add(row);
    }
  }

  @Override
  public void pause(Paused rest) {
    throw new InlineCall.Abandoned();
  }

  @Override
  public void fail(EvaluationException error) {
    throw new InlineCall.Abandoned();
  }
}
