package org.peerlog.engine.schedule;

import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;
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
  private final Map<Job, Long> since = new LinkedHashMap<>();

  /** Returns whether it is new here. */
  boolean add(Job job, long now) {
    return since.putIfAbsent(job, now) == null;
  }

  void remove(Job job) {
    since.remove(job);
  }

  boolean isEmpty() {
    return since.isEmpty();
  }

  /** For a light asker's site, which has the benefit of every doubt. */
  boolean hasPlaceFor(Job job, long now) {
    // An older site that has had little work is most likely a modest one, stuck behind the rest.
    return !since.containsKey(job)
        || hasPlaceBehind(
            job, other -> other.isLong() || now - other.openedAt <= Load.TRIAL_MILLIS, now);
  }

  /**
   * A heavy asker's sites may get no turn for seconds, so having had little work shows nothing of
   * their size. One that is stuck needs a place too, and all the lasting ones ahead take theirs.
   */
  boolean hasPlaceForHeavy(Job job, long now) {
    boolean isStuck = job.isQueued && now - job.openedAt >= LASTING_MILLIS;
    return !(isStuck || since.containsKey(job)) || hasPlaceBehind(job, _ -> true, now);
  }

  /**
   * Sites share the worker by member and then by token. So another token's count for at most one
   * more than the site's own token has ahead of it, and likewise another member's.
   */
  private boolean hasPlaceBehind(Job job, Predicate<Job> counts, long now) {
    Map<Asker, Integer> byToken = new HashMap<>();
    Map<Integer, Integer> byMember = new HashMap<>();
    for (var entry : since.entrySet()) {
      Job other = entry.getKey();
      if (other == job || now - entry.getValue() < LASTING_MILLIS) {
        break;
      } else if (counts.test(other) && other.asker.member() == job.asker.member()) {
        byToken.merge(other.asker, 1, Integer::sum);
      } else if (counts.test(other)) {
        byMember.merge(other.asker.member(), 1, Integer::sum);
      }
    }
    int own = sum(byToken.values(), byToken.getOrDefault(job.asker, 0) + 1);
    return own + sum(byMember.values(), own + 1)
        < Math.max(FEW_PLACES, job.allowedMillis() / PLACE_MILLIS);
  }

  private static int sum(Collection<Integer> counts, int mostOfEach) {
    return counts.stream().mapToInt(count -> Math.min(count, mostOfEach)).sum();
  }
}
