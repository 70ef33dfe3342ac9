package org.peerlog.simulation;

import static org.peerlog.simulation.Scheduler.MICROSECOND;

import org.peerlog.engine.api.EngineLimits;
import org.peerlog.simulation.workload.Dice;

/**
 * The sizes that no answer may depend on. They go down to 1, so that a few facts cross the borders
 * between slices, batches and pages which in production take thousands.
 *
 * @param turnNanos how long a turn of work takes on an ordinary node
 */
record Tuning(EngineLimits limits, long memoryBytes, int pageRows, long turnNanos) {
  private static final long AMPLE_BYTES = 1L << 30;

  /**
   * @param sealedBatches for what concerns them. Some consortia send none, as small ones don't.
   */
  static Tuning draw(Dice dice, Dice sealedBatches) {
    long memory = dice.chance(0.03) ? dice.magnitude(2_000, 200_000) : AMPLE_BYTES;
    EngineLimits usual = EngineLimits.usual(sealedBatches.chance(0.25) ? Integer.MAX_VALUE : 0);
    EngineLimits limits =
        dice.chance(0.15)
            ? usual
            : new EngineLimits(
                (int) dice.magnitude(1, usual.sliceFuel()),
                (int) dice.magnitude(1, usual.flushFuel()),
                (int) dice.magnitude(1, 1 << 14),
                (int) sealedBatches.magnitude(16, 1 << 14),
                usual.fewNodes(),
                (int) dice.magnitude(1, usual.inlineFuel()),
                // Work takes no time here, so either all askers are heavy or none is.
                sealedBatches.chance(0.3) ? 0 : usual.heavyMillis());
    return new Tuning(
        limits, memory, dice.pick(1, 2, 3, 8, 1024), dice.magnitude(MICROSECOND, 30 * MICROSECOND));
  }

  boolean isShortOfMemory() {
    return memoryBytes < AMPLE_BYTES;
  }
}
