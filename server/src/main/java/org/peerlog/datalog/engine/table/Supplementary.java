package org.peerlog.datalog.engine.table;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.peerlog.datalog.engine.collection.Chains;
import org.peerlog.datalog.engine.collection.RowSet;
import org.peerlog.datalog.engine.evaluation.Expansion;
import org.peerlog.datalog.engine.evaluation.ResumePoint;
import org.peerlog.datalog.value.Row;

/**
 * A supplementary relation: the rules that are parked at one call, grouped by the key that answers
 * will find them by. Each is kept as a frame, which is the values of the variables that later steps
 * read. Equal frames of one subgoal are kept once.
 */
final class Supplementary {
  private static final int SUBGOAL_BYTES = 48;

  private final CallingGoal caller;
  private final RowSet frames;
  private final List<Subgoal> subgoals = new ArrayList<>();
  private final Chains byKey;

  Supplementary(CallingGoal caller) {
    this.caller = caller;
    frames = new RowSet(caller.context().memory);
    byKey = new Chains(caller.context().memory);
  }

  /** Returns whether the frame is new, and so now the newest under its key. */
  boolean add(int key, Subgoal subgoal, Row frame) {
    if (!RowSet.isNew(frames.add((long) subgoal.number << Integer.SIZE | key, frame))) {
      return false;
    }
    caller.context().memory.reserve(SUBGOAL_BYTES);
    subgoals.add(subgoal);
    byKey.add(key);
    return true;
  }

  int newest(int key) {
    return byKey.newest(key);
  }

  int older(int frame) {
    return byKey.older(frame);
  }

  /** Runs the rest of one parked rule with one answer. */
  void resume(int frame, ResumePoint point, Row answer) {
    Subgoal subgoal = subgoals.get(frame);
    caller.context().agenda.spend(1);
    if (caller.unlessTooCostly(
            subgoal, () -> caller.evaluator().resume(point, frames.row(frame), answer))
        instanceof Expansion rest) {
      subgoal.owner.apply(rest, subgoal);
    }
  }

  /**
   * Puts it on the agenda to resume the frames from {@code newest} back to just before {@code end}.
   */
  void resumeLater(int newest, int end, ResumePoint point, Supplier<Row> answer) {
    if (newest != end) {
      later(
          () -> {
            Row row = answer.get();
            int frame = newest;
            do {
              resume(frame, point, row);
              frame = older(frame);
            } while (frame != end && caller.context().agenda.hasFuel());
            resumeLater(frame, end, point, answer);
          });
    }
  }

  /** Puts it on the agenda to fail the subgoals of that frame, and of all older ones of its key. */
  void failLater(int newest) {
    if (newest != Chains.END && caller.level() > 0) {
      later(
          () -> {
            int frame = newest;
            do {
              caller.context().agenda.spend(1);
              subgoals.get(frame).fail();
              frame = older(frame);
            } while (frame != Chains.END && caller.context().agenda.hasFuel());
            failLater(frame);
          });
    }
  }

  private void later(Runnable task) {
    Agenda agenda = caller.context().agenda;
    // A release belongs to no peer, and may be what has led here.
    Agenda.Share before = agenda.workFor(caller.evaluator().peer().id());
    agenda.add(caller.level(), task);
    agenda.workFor(before);
  }
}
