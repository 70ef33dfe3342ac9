package org.peerlog.simulation;

import static org.peerlog.simulation.Scheduler.MILLISECOND;
import static org.peerlog.simulation.Scheduler.SECOND;

import java.util.function.BooleanSupplier;
import org.peerlog.simulation.workload.Dice;

/** What one node is told of another that is slow to answer a probe, rightly or not. */
final class Suspicion {
  /** A suspicion that is over sooner excuses no verdict, nor does one from before the query. */
  private static final long LASTING = 740 * MILLISECOND;

  private final SimulatedNode from;
  private final SimulatedNode to;
  private final BooleanSupplier isLost;
  private final BooleanSupplier answers;
  private final Dice dice;
  private boolean isHeld;
  private boolean hasLasted;
  private int ended;

  Suspicion(
      SimulatedNode from,
      SimulatedNode to,
      BooleanSupplier isLost,
      BooleanSupplier answers,
      Dice dice) {
    this.from = from;
    this.to = to;
    this.isLost = isLost;
    this.answers = answers;
    this.dice = dice;
  }

  /** A probe has been made, which takes that long to fail. */
  void consider(long patience, double falseAlarmRate) {
    from.later(
        dice.below(patience),
        () -> {
          if (!isHeld
              && !isLost.getAsBoolean()
              && (!answers.getAsBoolean() || dice.chance(falseAlarmRate))) {
            isHeld = true;
            from.suspected(to.id);
            unlessEnded(dice.magnitude(MILLISECOND, 3 * SECOND), this::review);
            unlessEnded(LASTING, this::last);
          }
        });
  }

  private void last() {
    hasLasted = true;
    to.longSilenceBegins();
  }

  /** Whether the node is told by now to take the other for down. */
  boolean isLasting() {
    return hasLasted;
  }

  void forget() {
    if (hasLasted) {
      to.longSilenceEnds();
    }
    hasLasted = false;
    isHeld = false;
    ended++;
  }

  private void review() {
    if (answers.getAsBoolean()) {
      forget();
      from.cleared(to.id);
    } else {
      unlessEnded(100 * MILLISECOND, this::review);
    }
  }

  private void unlessEnded(long delay, Runnable action) {
    int current = ended;
    from.later(
        delay,
        () -> {
          if (ended == current) {
            action.run();
          }
        });
  }
}
