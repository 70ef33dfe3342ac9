package org.peerlog.supply.rules;

import java.util.Map;
import org.peerlog.datalog.engine.api.ProbeStarts;
import org.peerlog.datalog.engine.kept.Likeness;
import org.peerlog.datalog.plan.Adornment;
import org.peerlog.datalog.plan.Evidence;
import org.peerlog.datalog.plan.Goal;

/** What the engine is told of an audit's walk. */
public final class SupplyLoops {
  /**
   * An audit's walk, from each product. With none listed, a portfolio reaches every assembly, and
   * so do probes. A member's own rules for {@code source} are followed like the standard ones.
   */
  public static final ProbeStarts PROBE_STARTS =
      new ProbeStarts(
          new Goal("source", new Adornment(new byte[] {Adornment.BOUND, 0, 1}), Evidence.NONE),
          "bom",
          "product");

  /** Of an outlook's answer, after its kind, its evidence and its lines. */
  private static final int STANDARDS_COLUMN = 3;

  /** So the night's kept records serve the day's audits, and the monitor's look ahead. */
  public static final Map<String, Likeness> LIKE_DOSSIERS =
      Map.of(
          DossierRules.RECALL, new Likeness(DossierRules.DOSSIER, Likeness.NO_COLUMN),
          DossierRules.OUTLOOK, new Likeness(DossierRules.DOSSIER, STANDARDS_COLUMN));

  private SupplyLoops() {}
}
