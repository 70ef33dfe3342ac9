package org.peerlog.engine;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.peerlog.engine.api.Load;
import org.peerlog.fairness.Asker;

/**
 * Bounds how many long queries one worker admits. Their size is not known until they have run, so
 * each must be able to count on some seconds of work before its deadline.
 *
 * <p>A site is here while it is large and has had work without a break.
 */
final class LongSites {
  /** Of a new query's time, so much is set aside for each long one that is ahead of it. */
  private static final long PLACE_MILLIS = 2500;

  /** Sites that have had work for less than this may well be about to finish. */
  private static final long LASTING_MILLIS = 400;

  private static final int FEW_PLACES = 2;

  /** Since when each has been here, earliest first. */
  private final Map<SiteSlot, Long> since = new LinkedHashMap<>();

  /** Returns whether it is new here. */
  boolean add(SiteSlot slot, long now) {
    return since.putIfAbsent(slot, now) == null;
  }

  void remove(SiteSlot slot) {
    since.remove(slot);
  }

  /**
   * They share the worker by member and then by token, so another's sites count for at most one
   * more than the site's own token has ahead of it.
   */
  boolean hasPlaceFor(SiteSlot slot, long now) {
    if (!since.containsKey(slot)) {
      return true;
    }
    Map<Asker, Integer> ahead = new HashMap<>();
    for (var entry : since.entrySet()) {
      SiteSlot other = entry.getKey();
      if (other == slot || now - entry.getValue() < LASTING_MILLIS) {
        break;
      }
      // An older site that has had little work is most likely a modest one, stuck behind the rest.
      if (other.isLong() || now - other.openedAt <= Load.TRIAL_MILLIS) {
        int member = other.asker.member();
        ahead.merge(
            member == slot.asker.member() ? other.asker : new Asker(member, ""), 1, Integer::sum);
      }
    }
    int most = ahead.getOrDefault(slot.asker, 0) + 1;
    long counted = ahead.values().stream().mapToLong(count -> Math.min(count, most)).sum();
    return counted < Math.max(FEW_PLACES, slot.allowedMillis() / PLACE_MILLIS);
  }
}
