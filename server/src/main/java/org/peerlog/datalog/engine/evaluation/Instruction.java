package org.peerlog.datalog.engine.evaluation;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.lang.ref.WeakReference;
import java.util.BitSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.language.ProgramExtension;
import org.peerlog.datalog.language.ast.Index;
import org.peerlog.datalog.language.ast.Literal.Comparison.Operator;
import org.peerlog.datalog.plan.Branch;
import org.peerlog.datalog.plan.EvaluationException;
import org.peerlog.datalog.plan.Folds;
import org.peerlog.datalog.plan.Functions;
import org.peerlog.datalog.plan.LocalGoal;
import org.peerlog.datalog.plan.Match;
import org.peerlog.datalog.plan.Operand;
import org.peerlog.datalog.plan.Operands;
import org.peerlog.datalog.plan.Plan;
import org.peerlog.datalog.plan.Step;
import org.peerlog.datalog.plan.Target;
import org.peerlog.datalog.store.KeyHashes;
import org.peerlog.datalog.store.Page;
import org.peerlog.datalog.value.Date;
import org.peerlog.datalog.value.Value;

/**
 * One step of a {@link Routine}. It does what the {@link Interpreter} does with its {@link Branch},
 * but can't pause or report an error. A miss seldom finds its plans in the processor's cache, so
 * what is a dozen objects in a plan is one or two here.
 */
abstract class Instruction {
  private static final int NO_SLOT = -1;

  /** The first of those that take each frame which survives this one. */
  @Nullable Instruction then;

  /** The next that takes the same frames as this one. */
  private @Nullable Instruction sibling;

  abstract void run(Value[] frame, Output out, Solver solver);

  static void runAll(@Nullable Instruction first, Value[] frame, Output out, Solver solver) {
    for (Instruction each = first; each != null; each = each.sibling) {
      each.run(frame, out, solver);
      if (each.sibling != null) {
        solver.checkFuel();
      }
    }
  }

  /**
   * @param depth how many of the plan's steps are on the stack while one of these runs
   */
  static @Nullable Instruction of(Branch[] branches, int depth) {
    Instruction first = null;
    for (int i = branches.length - 1; i >= 0; i--) {
      Branch branch = branches[i];
      Instruction made =
          switch (branch.step()) {
            case Step.Emit emit -> new Emit(emit.answer());
            case Step.Lookup lookup -> new Lookup(branch, lookup);
            case Step.Call call -> new Call(branch, call, depth);
            case Step.Await await -> new Await(await, of(branch.refuted(), depth + 1), depth);
            case Step.Test test -> new Test(test);
            case Step.Forward _, Step.InList _, Step.Assign _, Step.Cite _ ->
                new Other(branch, depth);
          };
      made.then = of(branch.next(), depth + 1);
      if (readsToday(branch.step())) {
        made = new Dated(branch.step(), made);
      }
      made.sibling = first;
      first = made;
    }
    return first;
  }

  private static int slotOf(Operand operand) {
    return operand instanceof Operand.Slot(int slot) ? slot : NO_SLOT;
  }

  private static boolean readsToday(Step step) {
    Stream<Operand> key = step instanceof Step.Lookup lookup ? lookup.key().stream() : Stream.of();
    return Stream.concat(key, step.operands())
        .flatMapToInt(Operand::slots)
        .anyMatch(slot -> slot == Operand.Slot.TODAY.index());
  }

  /** Narrows the usage's {@link Days}, and then runs a step that reads {@code today}. */
  private static final class Dated extends Instruction {
    private final Instruction step;

    /** Null unless the step only compares today with this. */
    private final @Nullable Operand compared;

    Dated(Step of, Instruction step) {
      this.step = step;
      Operand other =
          !(of instanceof Step.Test test)
              ? null
              : test.left().equals(Operand.Slot.TODAY)
                  ? test.right()
                  : test.right().equals(Operand.Slot.TODAY) ? test.left() : null;
      compared = other instanceof Operand.Slot || other instanceof Operand.Constant ? other : null;
    }

    @Override
    void run(Value[] frame, Output out, Solver solver) {
      Date today = solver.peer.query.today;
      Usage usage = solver.usage;
      usage.days =
          compared == null
              ? Days.only(today)
              : usage.days.comparingAlike(today, compared.in(frame));
      step.run(frame, out, solver);
    }
  }

  private static final class Emit extends Instruction {
    private final Operands answer;

    Emit(Operands answer) {
      this.answer = answer;
    }

    @Override
    void run(Value[] frame, Output out, Solver solver) {
      out.answer(answer, frame);
    }
  }

  private static final class Test extends Instruction {
    private final Operator operator;
    private final Operand left;
    private final Operand right;
    private final int leftSlot;
    private final int rightSlot;

    Test(Step.Test step) {
      operator = step.operator();
      left = step.left();
      right = step.right();
      leftSlot = slotOf(left);
      rightSlot = slotOf(right);
    }

    @Override
    void run(Value[] frame, Output out, Solver solver) {
      solver.usage.fuel++;
      if (holds(frame)) {
        runAll(then, frame, out, solver);
      }
    }

    private boolean holds(Value[] frame) {
      try {
        return Functions.compare(
            operator,
            leftSlot == NO_SLOT ? left.in(frame) : frame[leftSlot],
            rightSlot == NO_SLOT ? right.in(frame) : frame[rightSlot]);
      } catch (EvaluationException _) {
        throw new InlineCall.Abandoned();
      }
    }
  }

  private static final class Other extends Instruction {
    private final Branch branch;
    private final int depth;

    Other(Branch branch, int depth) {
      this.branch = branch;
      this.depth = depth;
    }

    @Override
    void run(Value[] frame, Output out, Solver solver) {
      if (branch.step() instanceof Step.Forward(Target target)) {
        solver.nestedSteps += depth;
        out.call(branch, target, frame);
        solver.nestedSteps -= depth;
      } else if (solver.filter(branch, frame, out).length > 0) {
        runAll(then, frame, out, solver);
      }
    }
  }

  /** Goes on with each row that matches; or, if negated, goes on once if there is none. */
  abstract static class Join extends Instruction {
    /** Null if no column need be compared. */
    private final @Nullable Match match;

    /** The columns that fill slots, in order. */
    private final int[] bound;

    private final int firstNew;
    private final int width;
    private final boolean isNegated;
    private final boolean once;

    /**
     * @param known the columns in which every row is sure to match
     */
    Join(Branch branch, Match whole, BitSet known, boolean isNegated) {
      var compared = new BitSet();
      whole.comparedColumns().forEach(compared::set);
      var columns = new IntArrayList();
      for (int i = compared.nextClearBit(0); i < whole.width(); i = compared.nextClearBit(i + 1)) {
        columns.add(i);
      }
      compared.andNot(known);
      match = compared.isEmpty() ? null : whole;
      bound = columns.isEmpty() ? IntArrays.EMPTY_ARRAY : columns.toIntArray();
      firstNew = whole.firstNew();
      width = whole.width();
      this.isNegated = isNegated;
      once = branch.once();
    }

    final void join(Page first, Value[] frame, Output out, Solver solver) {
      for (Page page = first; ; page = solver.nextPage(page)) {
        for (int row = 0; row < page.rows(); row++) {
          if (row > 0) {
            solver.checkFuel();
          }
          solver.usage.fuel++;
          if (matches(page.cells(), row * width, frame)) {
            if (!isNegated) {
              runAll(then, frame, out, solver);
            }
            if (isNegated || once) {
              return;
            }
          }
        }
        if (page.rest() == null) {
          break;
        }
      }
      if (isNegated) {
        runAll(then, frame, out, solver);
      }
    }

    private boolean matches(Value[] cells, int from, Value[] frame) {
      if (match != null) {
        return match.apply(cells, from, frame);
      }
      for (int i = 0; i < bound.length; i++) {
        frame[firstNew + i] = cells[from + bound[i]];
      }
      return true;
    }
  }

  static final class Lookup extends Join {
    final Index index;
    final int ordinal;
    final boolean isDistinct;
    final boolean isSecretScan;

    /** That of a key whose value's hash is 0. */
    final int keyHash;

    private final Operands key;

    /** If the key is one slot. */
    private final int keySlot;

    /** If all that follows are joins with stored facts, then their indexes. */
    private final Index @Nullable [] joinedNext;

    private Lookup(Branch branch, Step.Lookup step) {
      super(branch, step.match(), keyColumns(step), step.negated());
      index = step.index();
      ordinal = index.ordinal();
      isDistinct = branch.distinct();
      isSecretScan = isDistinct && ProgramExtension.installed().isScanSecret(index);
      key = step.key();
      keySlot = key.size() == 1 ? slotOf(key.getFirst()) : NO_SLOT;
      int leadingColumn = key.isEmpty() ? 0 : index.columns().getFirst();
      keyHash = KeyHashes.ofKey(KeyHashes.ofRelation(index.relation()), leadingColumn, 0);
      joinedNext = indexesIfAllJoin(branch.next());
    }

    private static BitSet keyColumns(Step.Lookup step) {
      var columns = new BitSet();
      for (int i = 0; i < step.key().size(); i++) {
        int column = step.index().columns().get(i);
        columns.set(column, step.key().get(i).equals(step.match().columns().get(column)));
      }
      return columns;
    }

    private static Index @Nullable [] indexesIfAllJoin(Branch[] branches) {
      var indexes = new Index[branches.length];
      for (int i = 0; i < branches.length; i++) {
        if (!(branches[i].step() instanceof Step.Lookup lookup) || lookup.negated()) {
          return null;
        }
        indexes[i] = lookup.index();
      }
      return indexes;
    }

    @Override
    void run(Value[] frame, Output out, Solver solver) {
      solver.usage.fuel++;
      Page page;
      if (solver.isEmpty(index, ordinal) || leadsNowhere(solver)) {
        page = Page.EMPTY;
      } else if (keySlot != NO_SLOT || key.size() == 1) {
        page = solver.read(this, keySlot == NO_SLOT ? key.at(0, frame) : frame[keySlot], out);
      } else {
        page = solver.read(this, key.in(frame), out);
      }
      join(page, frame, out, solver);
    }

    private boolean leadsNowhere(Solver solver) {
      if (joinedNext == null) {
        return false;
      }
      for (Index next : joinedNext) {
        if (!solver.isEmpty(next, next.ordinal())) {
          return false;
        }
      }
      return true;
    }
  }

  private static final class Call extends Join {
    private final @Nullable Plan refinement;
    private final Link callee;

    Call(Branch branch, Step.Call step, int depth) {
      super(branch, step.match(), new BitSet(), /* isNegated= */ false);
      refinement = step.refinement();
      callee = new Link(step.target(), depth);
    }

    @Override
    void run(Value[] frame, Output out, Solver solver) {
      Page answers = callee.answers(frame, out, solver, /* isAwaited= */ false);
      if (refinement != null) {
        solver.nestedSteps += callee.depth;
        answers = solver.refine(answers, refinement);
        solver.nestedSteps -= callee.depth;
      }
      join(answers, frame, out, solver);
    }
  }

  /** A negation or an aggregate. */
  private static final class Await extends Instruction {
    /** Null for a negation. */
    private final Step.@Nullable Await aggregate;

    private final @Nullable Instruction refuted;
    private final Link callee;

    Await(Step.Await step, @Nullable Instruction refuted, int depth) {
      aggregate = step.fold() == null ? null : step;
      this.refuted = refuted;
      callee = new Link(step.target(), depth);
    }

    @Override
    void run(Value[] frame, Output out, Solver solver) {
      Page answers = callee.answers(frame, out, solver, /* isAwaited= */ true);
      if (aggregate == null) {
        solver.usage.fuel++;
        runAll(answers.rows() == 0 ? then : refuted, frame, out, solver);
        return;
      }
      solver.usage.fuel += 1 + answers.rows();
      if (fold(aggregate, answers) instanceof Value result) {
        frame[aggregate.slot()] = result;
        runAll(then, frame, out, solver);
      }
    }

    private @Nullable Value fold(Step.Await step, Page answers) {
      try {
        return Folds.apply(step, answers.cells(), answers.rows(), callee.width);
      } catch (EvaluationException _) {
        throw new InlineCall.Abandoned();
      }
    }
  }

  /** Whom a step calls. If that is a {@link LocalGoal}, its routine is found at the first call. */
  private static final class Link {
    private static final WeakReference<Routine> UNLINKED = new WeakReference<>(null);

    final int depth;
    final int width;
    private final Target target;
    private final @Nullable LocalGoal local;
    private final Operands arguments;

    /** If the binding is one slot. */
    private final int onlySlot;

    /** Weak, as a local goal's plan is. Threads may race to set it, harmlessly. */
    private WeakReference<Routine> routine = UNLINKED;

    Link(Target target, int depth) {
      this.target = target;
      this.depth = depth;
      width = target.callee().goal().adornment().wanted();
      local = target.local();
      arguments = target.arguments();
      onlySlot = arguments.size() == 2 ? slotOf(arguments.getFirst()) : NO_SLOT;
    }

    Page answers(Value[] frame, Output caller, Solver solver, boolean isAwaited) {
      solver.nestedSteps += depth;
      Page found;
      if (local != null) {
        Routine linked = routine.get();
        if (linked == null) {
          linked = Routine.answering(local.plan());
          routine = new WeakReference<>(linked);
        }
        found =
            solver.answersOf(
                linked, onlySlot == NO_SLOT ? null : frame[onlySlot], arguments, frame);
      } else {
        found =
            isAwaited
                ? solver.awaited(target, frame, caller)
                : solver.inline(target, frame, caller);
      }
      solver.nestedSteps -= depth;
      return found;
    }
  }
}
