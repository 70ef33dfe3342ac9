package org.peerlog.supply.rules;

import java.util.Map;
import org.peerlog.datalog.engine.api.ProbeStarts;
import org.peerlog.datalog.plan.Adornment;
import org.peerlog.datalog.plan.Evidence;
import org.peerlog.datalog.plan.Goal;

/** What the engine is told of an audit's walk. */
public final class SupplyLoops {
  /**
   * An audit's walk, from each assembly that has a bill. A member's own rules for {@code source}
   * are followed like the standard ones.
   */
  public static final ProbeStarts PROBE_STARTS =
      new ProbeStarts(
          new Goal("source", new Adornment(new byte[] {Adornment.BOUND, 0, 1}), Evidence.NONE),
          "bom");

  /** A usual peer answers for the one with the other, so the night's kept records serve the day. */
  public static final Map<String, String> RECORD_ALIASES =
      Map.of(DossierRules.RECALL, DossierRules.DOSSIER);

  private SupplyLoops() {}
}
