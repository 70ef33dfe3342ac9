package org.peerlog.datalog.engine.kept;

import java.util.List;
import java.util.SequencedCollection;

/** Chooses the segment that a full store gives up. */
final class Eviction {
  /** A giver with more than one part in so many of the store makes room from its own records. */
  private static final int QUOTA_SHARE = 4;

  /** The day's records go first, until they have only one part in so many. */
  private static final int DAY_SHARE = 8;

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
    long ofDay = 0;
    for (Segment each : segments) {
      all += each.cost;
      ofGiver += each.costs.get(giver);
      ofDay += each.owner.isNight() ? 0 : each.cost;
    }
    boolean isOverQuota = QUOTA_SHARE * ofGiver > all;
    List<Segment> open =
        segments.stream()
            .filter(each -> !isOverQuota || QUOTA_SHARE * each.costs.get(giver) > each.cost)
            .toList();
    List<Segment> days = open.stream().filter(each -> !each.owner.isNight()).toList();
    List<Segment> nights = open.stream().filter(each -> each.owner.isNight()).toList();
    return nights.isEmpty() || (!days.isEmpty() && DAY_SHARE * ofDay > all)
        ? days.getFirst()
        : nights.get(Math.floorMod(chance, nights.size()));
  }
}
