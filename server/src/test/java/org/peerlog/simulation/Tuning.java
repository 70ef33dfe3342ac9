package org.peerlog.simulation;

import static org.peerlog.simulation.Scheduler.MICROSECOND;

import java.util.List;
import java.util.Set;
import org.peerlog.datalog.engine.api.EngineLimits;
import org.peerlog.datalog.engine.api.ProbeStarts;
import org.peerlog.datalog.engine.path.PathSettings;
import org.peerlog.simulation.workload.Dice;

/**
 * The sizes that no answer may depend on. They go down to 1, so that a few facts cross the borders
 * between slices, batches and pages which in production take thousands.
 *
 * @param turnNanos how long a turn of work takes on an ordinary node
 */
record Tuning(
    EngineLimits limits, long memoryBytes, int pageRows, long turnNanos, PathSettings paths) {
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
                sealedBatches.chance(0.3) ? 0 : usual.heavyMillis(),
                sealedBatches.chance(0.4) ? 0 : usual.longWalkMillis());
    return new Tuning(
        limits,
        memory,
        dice.pick(1, 2, 3, 8, 1024),
        dice.magnitude(MICROSECOND, 30 * MICROSECOND),
        PathSettings.OFF);
  }

  /** Chains of a few hops count as long, so that small graphs have paths. */
  Tuning withPaths(Dice dice, List<String> peers) {
    long bytes = dice.chance(0.1) ? dice.magnitude(1_000, 50_000) : 1 << 24;
    Set<String> optedOut = dice.chance(0.1) ? Set.of(dice.pick(peers)) : Set.of();
    var settings =
        new PathSettings(
            bytes, dice.pick(1, 2, 2, 3, 4, 6), PathSettings.LEAST_LIFETIME, optedOut, null, false);
    return new Tuning(limits, memoryBytes, pageRows, turnNanos, settings);
  }

  Tuning withProbes(ProbeStarts starts) {
    return new Tuning(limits, memoryBytes, pageRows, turnNanos, paths.withProbes(starts, true));
  }

  boolean isShortOfMemory() {
    return memoryBytes < AMPLE_BYTES;
  }
}
