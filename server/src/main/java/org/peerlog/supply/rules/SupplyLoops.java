package org.peerlog.supply.rules;

import org.peerlog.datalog.engine.api.ProbeStarts;
import org.peerlog.datalog.plan.Adornment;
import org.peerlog.datalog.plan.Evidence;
import org.peerlog.datalog.plan.Goal;

/** Where supply loops are looked for. */
public final class SupplyLoops {
  /**
   * An audit's walk, from each assembly that has a bill. A member's own rules for {@code source}
   * are followed like the standard ones.
   */
  public static final ProbeStarts PROBE_STARTS =
      new ProbeStarts(
          new Goal("source", new Adornment(new byte[] {Adornment.BOUND, 0, 1}), Evidence.NONE),
          "bom");

  private SupplyLoops() {}
}
