package org.peerlog.cli.monitor;

import java.util.List;
import java.util.Map;

/**
 * What a reader of all the digests so far believes. Each digest is a difference between two.
 *
 * @param versions by member, those that the last complete audit and any later ones read
 */
record Reported(
    List<Open> open,
    List<PortfolioRow> expiring,
    List<Digest.Absence> outOfReach,
    Map<String, List<Long>> versions) {
  static final Reported NOTHING = new Reported(List.of(), List.of(), List.of(), Map.of());

  /**
   * A finding, accepted or not. Runs are known by their digests' numbers.
   *
   * @param seen a run that saw all its uses. A bill that was lost later may hide some.
   * @param unknownSince the run in which the part's contents went out of sight, or 0
   * @param formerProducts those that the part has left since then
   */
  record Open(PortfolioRow row, long seen, long unknownSince, List<String> formerProducts) {}
}
