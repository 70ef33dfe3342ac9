package org.peerlog.engine.evaluation;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.peerlog.plan.Branch;
import org.peerlog.plan.EvaluationException;
import org.peerlog.plan.Operands;
import org.peerlog.plan.Plan;
import org.peerlog.plan.Target;
import org.peerlog.store.Page;
import org.peerlog.value.Value;

/**
 * Collects the answers of a call that is evaluated on the stack, with no table. That is possible
 * for a goal that needs no other peer and no recursion. It can't be paused and can't report an
 * error, so in either case it is abandoned, and its caller makes an ordinary call instead.
 */
final class InlineCall implements Output {
  private final Plan plan;
  private final Value[] frame;
  private final int fuelLimit;
  private Value @Nullable [] first;

  /** By their columns other than a proof. There is seldom more than one, and then no map. */
  private @Nullable Map<List<Value>, Value[]> several;

  static final class Abandoned extends RuntimeException {
    Abandoned() {
      super(null, null, false, false);
    }
  }

  InlineCall(Plan plan, Value[] frame, int fuelLimit) {
    this.plan = plan;
    this.frame = frame;
    this.fuelLimit = fuelLimit;
  }

  boolean isOf(Plan otherPlan, Value[] otherFrame) {
    int from = Plan.BINDING_SLOT;
    int to = from + plan.bindingWidth();
    return plan == otherPlan && Arrays.equals(frame, from, to, otherFrame, from, to);
  }

  Page answers() {
    if (several == null) {
      return first == null ? Page.EMPTY : new Page(first, 1, null);
    }
    Value[] cells = several.values().stream().flatMap(Arrays::stream).toArray(Value[]::new);
    return new Page(cells, several.size(), null);
  }

  @Override
  public Plan plan() {
    return plan;
  }

  @Override
  public int fuelLimit() {
    return fuelLimit;
  }

  @Override
  public void answer(Operands columns, Value[] from) {
    Value[] answer = columns.in(from);
    if (!admits(answer, plan.goal().adornment().wanted())) {
      return;
    }
    if (first == null) {
      first = answer;
    } else if (plan.goal().adornment().wanted() > 0) {
      if (several == null) {
        several = new LinkedHashMap<>();
        several.put(keyOf(first), first);
      }
      several.putIfAbsent(keyOf(answer), answer);
    }
  }

  @Override
  public void call(Branch branch, Target target, Value[] from) {
    throw new Abandoned();
  }

  @Override
  public void pause(Paused rest) {
    throw new Abandoned();
  }

  @Override
  public void fail(EvaluationException error) {
    throw new Abandoned();
  }

  private List<Value> keyOf(Value[] answer) {
    return Arrays.asList(answer).subList(0, plan.goal().adornment().wanted());
  }
}
