package org.peerlog.datalog.engine.api;

/**
 * How finely work is cut up. Work is counted in fuel: about one unit for each row touched.
 *
 * @param sliceFuel a query's turn on its worker
 * @param flushFuel a query sends what it has after this much work, even if it has more to do
 * @param batchBytes or once it has this much to send
 * @param sealedBatchBytes the largest batch that may travel by way of the origin
 * @param fewNodes in a consortium of no more, none does
 * @param inlineFuel the most that a call may cost if it is evaluated inline, where it can't be
 *     paused
 * @param heavyMillis the recent work that makes an asker heavy at a worker. Usually that is about a
 *     sixth of its time, where the busiest origin asks a tenth.
 * @param longWalkMillis a large walk with more time left than this gives way to other queries
 */
public record EngineLimits(
    int sliceFuel,
    int flushFuel,
    int batchBytes,
    int sealedBatchBytes,
    int fewNodes,
    int inlineFuel,
    int heavyMillis,
    int longWalkMillis) {
  private static final int USUAL_LONG_WALK_MILLIS = 120_000;

  /** The largest value that the setting for {@link #fewNodes} takes. */
  private static final int NEVER_RELAY = 65_536;

  public EngineLimits(
      int sliceFuel,
      int flushFuel,
      int batchBytes,
      int sealedBatchBytes,
      int fewNodes,
      int inlineFuel,
      int heavyMillis) {
    this(
        sliceFuel,
        flushFuel,
        batchBytes,
        sealedBatchBytes,
        fewNodes,
        inlineFuel,
        heavyMillis,
        USUAL_LONG_WALK_MILLIS);
  }

  /** Whether its operator wants no origin to carry this node's sealed calls and answers. */
  public boolean forbidsRelay() {
    return fewNodes >= NEVER_RELAY;
  }

  public static EngineLimits usual(int fewNodes) {
    return new EngineLimits(4096, 65_536, 1 << 20, 8 << 10, fewNodes, 32_768, 400);
  }
}
