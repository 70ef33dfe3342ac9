package org.peerlog.datalog.engine.origin;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.collection.RowSet;
import org.peerlog.datalog.engine.collection.SpillingRowSet;
import org.peerlog.datalog.engine.wire.WalkEntry;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.value.Row;

/**
 * Every subgoal that a query's walk has reached, and how far each has come. It outlasts attempts,
 * so a fault costs only the subgoals that were not done. A subgoal has two parts, {@link
 * WalkEntry#CALL} and {@link WalkEntry#OFFER}. Each may be wanted, then taken by a site of this
 * attempt, and then done.
 *
 * <p>Invariant: a call is done only once all the subgoals that it leads to are here. So to take up
 * what is wanted and not done is to finish the walk, whichever sites have been lost.
 */
final class WalkSubgoals {
  static final int BOTH = WalkEntry.CALL | WalkEntry.OFFER;

  // A state has the wanted parts in its low bits.
  private static final int DONE_SHIFT = 2;
  private static final int TAKEN_SHIFT = 4;

  /** It is in the list for its node's next visit. */
  private static final int DUE = 64;

  private final MemoryAccount memory;
  private final SpillingRowSet subgoals;

  /** If there is one, it numbers the subgoals, and the set above stays empty. */
  private @Nullable KeyedSubgoals keyed;

  private final List<Row> views = new ArrayList<>();
  private byte[] states = {};
  private int untaken;
  private int unanswered;

  // Of parts, in this attempt.
  private long partsTaken;
  private long partsDone;

  private byte @Nullable [] shape;

  WalkSubgoals(MemoryAccount memory) {
    this.memory = memory;
    this.subgoals = new SpillingRowSet(memory);
  }

  /** Returns false if earlier attempts had a walk of another shape. */
  boolean startAttempt(byte[] encodedShape) {
    for (int number = 0; number < states.length; number++) {
      int done = (states[number] >> DONE_SHIFT) & BOTH;
      set(number, (states[number] & BOTH) | done << DONE_SHIFT | done << TAKEN_SHIFT);
    }
    partsTaken = 0;
    partsDone = 0;
    shape = shape == null ? encodedShape : shape;
    return Arrays.equals(shape, encodedShape);
  }

  /** Every attempt must call this before it numbers a subgoal, or none may. */
  void numberBy(KeyedSubgoals numbering) {
    keyed = numbering;
  }

  /** Fills in the group's numbers. Its peers must be in the directory. */
  void number(EntryGroup group) {
    int count = group.size();
    int[] numbers = group.numbers;
    if (keyed != null) {
      keyed.number(group);
    } else {
      for (int i = 0; i < count; i++) {
        if (i == views.size()) {
          views.add(new Row());
        }
        group.subgoal(i, views.get(i));
      }
      subgoals.addAll(views, 0, count, numbers);
      for (int i = 0; i < count; i++) {
        numbers[i] = RowSet.numberOf(numbers[i]);
      }
    }
    int highest = -1;
    for (int i = 0; i < count; i++) {
      highest = Math.max(highest, numbers[i]);
    }
    if (highest >= states.length) {
      int more = Math.max(256, highest + highest / 2 - states.length);
      memory.reserve(more);
      states = Arrays.copyOf(states, states.length + more);
    }
  }

  boolean isWanted(int number, int part) {
    return (states[number] & part) != 0;
  }

  boolean isDone(int number, int part) {
    return (states[number] & (part << DONE_SHIFT)) != 0;
  }

  /** What is done must also be given as taken, and what is taken as wanted. */
  void advance(int number, int wanted, int taken, int done) {
    set(number, states[number] | wanted | taken << TAKEN_SHIFT | done << DONE_SHIFT);
  }

  /** Returns whether it must now be added to the list for its node's next visit. */
  boolean makeDue(int number) {
    int state = states[number];
    if ((state & DUE) != 0 || untakenParts(state) == 0) {
      return false;
    }
    states[number] = (byte) (state | DUE);
    return true;
  }

  /** Returns the parts that a visit must ask for, which are none if a site has taken them since. */
  int takeForVisit(int number) {
    int parts = untakenParts(states[number]);
    set(number, (states[number] & ~DUE) | parts << TAKEN_SHIFT);
    return parts;
  }

  /** Returns those of the parts that nobody had taken. */
  int take(int number, int parts) {
    int fresh = untakenParts(states[number]) & parts;
    set(number, states[number] | fresh << TAKEN_SHIFT);
    return fresh;
  }

  /** A visit has come back without these parts. Those that are not done may be taken again. */
  void giveBack(int number, int parts) {
    int undone = parts & ~(states[number] >> DONE_SHIFT) & (states[number] >> TAKEN_SHIFT);
    partsTaken -= Integer.bitCount(undone);
    set(number, states[number] & ~(undone << TAKEN_SHIFT));
  }

  /** How much of what sites have taken in this attempt is done, from 0 to 1. */
  double doneShare() {
    return partsTaken == 0 ? 0 : (double) partsDone / partsTaken;
  }

  boolean hasUntaken() {
    return untaken > 0;
  }

  /** Gives each subgoal with a part that no site has taken, and its number. */
  void forEachUntaken(ObjIntConsumer<Row> action) {
    if (hasUntaken()) {
      forEach(number -> untakenParts(states[number]) != 0, action);
    }
  }

  /** Gives each subgoal whose second call is wanted and not done. */
  void forEachUnanswered(Consumer<Row> action) {
    if (unanswered > 0) {
      forEach(
          number -> isWanted(number, WalkEntry.OFFER) && !isDone(number, WalkEntry.OFFER),
          (subgoal, _) -> action.accept(subgoal));
    }
  }

  /** Gives each subgoal whose second call is wanted, or done. */
  void forEachOffered(Consumer<Row> action) {
    forEach(number -> isWanted(number, WalkEntry.OFFER), (subgoal, _) -> action.accept(subgoal));
  }

  private void forEach(IntPredicate isChosen, ObjIntConsumer<Row> action) {
    subgoals.forEach(
        (subgoal, number) -> {
          if (isChosen.test(number)) {
            action.accept(subgoal, number);
          }
        });
    for (int number = 0; keyed != null && number < states.length; number++) {
      if (isChosen.test(number)) {
        action.accept(keyed.subgoal(number), number);
      }
    }
  }

  private void set(int number, int state) {
    int before = states[number];
    untaken += Integer.signum(untakenParts(state)) - Integer.signum(untakenParts(before));
    int news = state & ~before;
    unanswered +=
        Integer.bitCount(news & WalkEntry.OFFER)
            - Integer.bitCount(news & (WalkEntry.OFFER << DONE_SHIFT));
    partsTaken += Integer.bitCount(news & (BOTH << TAKEN_SHIFT));
    partsDone += Integer.bitCount(news & (BOTH << DONE_SHIFT));
    states[number] = (byte) state;
  }

  private static int untakenParts(int state) {
    return state & ~(state >> TAKEN_SHIFT) & BOTH;
  }
}
