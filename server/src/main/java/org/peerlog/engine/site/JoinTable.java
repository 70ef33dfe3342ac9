package org.peerlog.engine.site;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.peerlog.engine.table.Chains;
import org.peerlog.engine.table.RowSet;
import org.peerlog.engine.wire.Subquery;
import org.peerlog.plan.Branch;
import org.peerlog.plan.Continuation;
import org.peerlog.plan.Match;
import org.peerlog.plan.Plan;
import org.peerlog.plan.Step;
import org.peerlog.value.Value;

/**
 * A positive call: a symmetric hash join of parked frames with answers. Whichever of a pair comes
 * later finds the other.
 */
final class JoinTable extends CallTable {
  private final Step.Call step;
  private final Subquery subquery;
  private final Chains answersByKey = new Chains();

  /** Pairs are joined by seed, and where the call has probes, by those too. */
  private final RowSet probeKeys;

  JoinTable(SubgoalTable caller, Branch branch, Step.Call step) {
    super(caller, branch, step.target(), step.match().width(), caller.level);
    this.step = step;
    this.probeKeys = new RowSet(step.probes(), caller.site.memory);
    Inbox inbox =
        step.refinement() != null
            ? new PushedFilter(step.refinement())
            : isWholeQuery() ? new Outlet(null) : this;
    Continuation continuation = branch.callSite() == 0 ? Continuation.in(caller.plan) : null;
    this.subquery =
        new Subquery(
            step.target().callee().goal(),
            addressOf(inbox, step.target().traced(), false, continuation),
            caller.negated,
            false);
    if (continuation != null) {
      caller.site.router.register(new Outlet(branch.next()[0]));
    }
  }

  @Override
  void park(Subgoal subgoal, Value[] frame, Value[] arguments) {
    int added = addSeed(arguments);
    int seed = RowSet.numberOf(added);
    int key = step.probes() == 0 ? seed : key(seed, step.match().leading(step.probes(), frame), 0);
    if (parked.add(key, subgoal, frame)) {
      joinAnswers(parked.newest(key), answersByKey.newest(key));
    }
    if (RowSet.isNew(added)) {
      send(subquery, seed, arguments);
    }
  }

  @Override
  void answered(int seed) {
    int answer = answers.size() - 1;
    int key = step.probes() == 0 ? seed : key(seed, answers.cells(), answer * width());
    answersByKey.add(key);
    joinFrames(parked.newest(key), answer);
  }

  private boolean isWholeQuery() {
    return caller.plan.isQueryBody()
        && caller.plan.roots()[0].callSite() == branch.callSite()
        && !step.target().traced()
        && branch.next()[0].step() instanceof Step.Emit;
  }

  private int key(int seed, Value[] probes, int from) {
    return RowSet.numberOf(probeKeys.add(seed, probes, from));
  }

  /** One frame, with this answer and all older ones. */
  private void joinAnswers(int frame, int newestAnswer) {
    if (newestAnswer == Chains.END) {
      return;
    }
    Agenda agenda = caller.site.agenda;
    agenda.add(
        caller.level,
        () -> {
          int answer = newestAnswer;
          do {
            resume(frame, answer);
            answer = answersByKey.older(answer);
          } while (answer != Chains.END && agenda.hasFuel());
          joinAnswers(frame, answer);
        });
  }

  /** One answer, with this frame and all older ones. */
  private void joinFrames(int newestFrame, int answer) {
    if (newestFrame == Chains.END) {
      return;
    }
    Agenda agenda = caller.site.agenda;
    agenda.add(
        caller.level,
        () -> {
          int frame = newestFrame;
          do {
            resume(frame, answer);
            frame = parked.older(frame);
          } while (frame != Chains.END && agenda.hasFuel());
          joinFrames(frame, answer);
        });
  }

  private void resume(int parkedFrame, int answer) {
    caller.site.agenda.spend(1);
    Value[] frame = parked.frame(parkedFrame);
    if (step.match().apply(answers.cells(), answer * width(), frame)) {
      caller.site.interpreter.run(branch.next(), frame, parked.subgoal(parkedFrame));
    }
  }

  /**
   * Stands between the callee and this table. Each raw answer becomes a binding for the {@link
   * Step.Call#refinement}, under the tag that it came with.
   */
  private final class PushedFilter implements Inbox {
    private final SubgoalTable table;
    private final Subquery refine;

    PushedFilter(Plan refinement) {
      table = caller.visit.table(refinement, caller.negated);
      refine =
          new Subquery(
              refinement.goal(),
              addressOf(JoinTable.this, true, false, null),
              caller.negated,
              false);
    }

    @Override
    public int width() {
      return refine.goal().adornment().given();
    }

    @Override
    public void answer(long tag, Value[] cells, int from) {
      Value[] binding = Arrays.copyOfRange(cells, from, from + width());
      table.request(refine, tag, binding);
    }

    @Override
    public void edge(long parent, long child) {
      JoinTable.this.edge(parent, child);
    }
  }

  /**
   * Takes answers that this table need not keep: the call has but one frame, the query's first, and
   * the origin drops repeated rows anyway.
   */
  private final class Outlet implements Inbox {
    /** For the columns that a {@link Continuation} added on the way. */
    private final @Nullable Match second;

    private final Branch[] rest;
    private final int width;
    private Value @Nullable [] lastFrame;

    /**
     * @param continuation the query's second step, if the answers have been through that too
     */
    Outlet(@Nullable Branch continuation) {
      second =
          continuation != null && continuation.step() instanceof Step.Call call
              ? call.match()
              : null;
      rest = continuation == null ? branch.next() : continuation.next();
      width = step.match().width() + (second == null ? 0 : second.width());
    }

    @Override
    public int width() {
      return width;
    }

    @Override
    public void answer(long tag, Value[] cells, int from) {
      if (rest[0].step() instanceof Step.Emit) {
        // All that is left is to store a row, which need not wait its turn, and keeps no frame.
        lastFrame = lastFrame == null ? parked.frame(0) : lastFrame;
        goOn(cells, from, lastFrame);
      } else {
        Value[] answer = Arrays.copyOfRange(cells, from, from + width);
        caller.site.agenda.add(caller.level, () -> goOn(answer, 0, parked.frame(0)));
      }
    }

    private void goOn(Value[] cells, int from, Value[] frame) {
      if (step.match().apply(cells, from, frame)
          && (second == null || second.apply(cells, from + step.match().width(), frame))) {
        caller.site.interpreter.run(rest, frame, parked.subgoal(0));
      }
    }
  }
}
