package org.peerlog.datalog.engine.kept;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedCollection;

/** Chooses the segment that a full store gives up. */
final class Eviction {
  /** A giver with more than one part in so many of the store makes room from its own records. */
  private static final int QUOTA_SHARE = 4;

  /** The records of a shorter {@link Tenure} go first, until they have one part in so many. */
  private static final int LEAST_SHARE = 8;

  private Eviction() {}

  /**
   * @param segments oldest first; at least one
   * @param giver whose record needs the room
   * @param chance a night that is too large reads its segments in the order of their age. If the
   *     oldest went, each would go just before it was wanted.
   */
  static Segment choose(SequencedCollection<Segment> segments, int giver, long chance) {
    long all = 0;
    long ofGiver = 0;
    Map<Tenure, Long> byTenure = new EnumMap<>(Tenure.class);
    for (Segment each : segments) {
      all += each.cost;
      ofGiver += each.costs.get(giver);
      byTenure.merge(each.owner.tenure(), each.cost, Long::sum);
    }
    boolean isOverQuota = QUOTA_SHARE * ofGiver > all;
    List<Segment> open =
        segments.stream()
            .filter(each -> !isOverQuota || QUOTA_SHARE * each.costs.get(giver) > each.cost)
            .toList();
    List<Segment> chosen = open;
    for (Tenure tenure : Tenure.values()) {
      List<Segment> some = open.stream().filter(each -> each.owner.tenure() == tenure).toList();
      if (!some.isEmpty()) {
        chosen = some;
        if (LEAST_SHARE * byTenure.getOrDefault(tenure, 0L) > all) {
          break;
        }
      }
    }
    return chosen.getFirst().owner.tenure() == Tenure.DAY
        ? chosen.getFirst()
        : chosen.get(Math.floorMod(chance, chosen.size()));
  }
}
