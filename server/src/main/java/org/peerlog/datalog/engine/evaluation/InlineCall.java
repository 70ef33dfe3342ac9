package org.peerlog.datalog.engine.evaluation;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.plan.Branch;
import org.peerlog.datalog.plan.EvaluationException;
import org.peerlog.datalog.plan.Operands;
import org.peerlog.datalog.plan.Plan;
import org.peerlog.datalog.plan.Target;
import org.peerlog.datalog.store.Page;
import org.peerlog.datalog.value.Value;

/**
 * Collects the answers of a call that is evaluated on the stack, with no table. It can't be paused
 * and can't report an error, so in either case it is abandoned, and its caller makes an ordinary
 * call instead.
 */
class InlineCall extends Output {
  /** So few answers are compared one by one, with no set. */
  private static final int FEW_ANSWERS = 12;

  private final Value[] frame;
  private final int width;
  private final int wanted;
  private Value[] cells = Value.NONE;
  private int rows;

  /** The answers but for their proofs, once there are more than a few. */
  private @Nullable Set<List<Value>> keys;

  static final class Abandoned extends RuntimeException {
    Abandoned() {
      super(null, null, false, false);
    }
  }

  InlineCall(Plan plan, Value[] frame, int fuelLimit) {
    this(plan, plan.answerWidth(), plan.goal().adornment().wanted(), frame, fuelLimit);
  }

  /**
   * @param wanted how many columns of an answer are not its proof
   */
  InlineCall(Plan plan, int width, int wanted, Value[] frame, int fuelLimit) {
    super(plan, fuelLimit);
    this.frame = frame;
    this.width = width;
    this.wanted = wanted;
  }

  final boolean isOf(Plan otherPlan, Value[] otherFrame) {
    int from = Plan.BINDING_SLOT;
    int to = from + plan.bindingWidth();
    return plan == otherPlan && Arrays.equals(frame, from, to, otherFrame, from, to);
  }

  final Value[] frame() {
    return frame;
  }

  final int rows() {
    return rows;
  }

  /** Those found so far. Later ones do not change the page. */
  final Page answers() {
    return rows == 0 ? Page.EMPTY : new Page(cells, rows, null);
  }

  @Override
  public final void answer(Operands columns, Value[] from) {
    if (width == 0) {
      rows = 1;
    } else {
      add(columns.in(from));
    }
  }

  /** Takes over the array. */
  final void add(Value[] answer) {
    if (!admits(answer, wanted) || (rows > 0 && !isNew(answer))) {
      return;
    }
    int size = rows++ * answer.length;
    if (size == 0) {
      cells = answer;
      return;
    }
    if (size == cells.length) {
      cells = Arrays.copyOf(cells, 3 * size);
    }
    System.arraycopy(answer, 0, cells, size, answer.length);
  }

  @Override
  public void call(Branch branch, Target target, Value[] from) {
    throw new Abandoned();
  }

  @Override
  public final void pause(Paused rest) {
    throw new Abandoned();
  }

  @Override
  public final void fail(EvaluationException error) {
    throw new Abandoned();
  }

  private boolean isNew(Value[] answer) {
    if (rows < FEW_ANSWERS) {
      for (int row = 0; row < rows; row++) {
        int same = 0;
        while (same < wanted && answer[same].equals(cells[row * width + same])) {
          same++;
        }
        if (same == wanted) {
          return false;
        }
      }
      return true;
    }
    if (keys == null) {
      keys = new HashSet<>();
      for (int row = 0; row < rows; row++) {
        keys.add(Arrays.asList(cells).subList(row * width, row * width + wanted));
      }
    }
    return keys.add(Arrays.asList(answer).subList(0, wanted));
  }
}
