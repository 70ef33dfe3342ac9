package org.peerlog.simulation;

import static org.peerlog.simulation.Scheduler.MILLISECOND;
import static org.peerlog.simulation.Scheduler.SECOND;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The failure detector of a {@link LoadedCluster}, with the usual settings. A ping and its pong
 * wait behind lost packets as frames do. It is hastier than the real one, which takes any byte for
 * a sign of life and pings a busy link only once a second.
 */
final class LoadedProbes {
  private static final long SUSPICION = 250 * MILLISECOND;
  private static final long PATIENCE = 3 * SECOND;

  private record Link(LoadedNode from, LoadedNode to) {}

  /** For each node that came to suspect a paused one: how long after its first bundle to it. */
  final List<Double> secondsToSuspect = new ArrayList<>();

  long pings;
  long falseSuspicions;

  private final LoadedCluster cluster;
  private final Set<Link> pinged = new HashSet<>();
  private final Map<Link, Long> unansweredSince = new HashMap<>();

  LoadedProbes(LoadedCluster cluster) {
    this.cluster = cluster;
  }

  static long suspicionNanos(LoadedCluster.Conditions network) {
    return SUSPICION + (long) (2 * network.roundTripMillis * MILLISECOND);
  }

  void sent(LoadedNode from, LoadedNode to) {
    if (isPaused(to)) {
      unansweredSince.putIfAbsent(new Link(from, to), cluster.scheduler.now());
    }
  }

  void probe(LoadedNode from, LoadedNode to) {
    var link = new Link(from, to);
    if (!pinged.add(link)) {
      return;
    }
    pings++;
    Scheduler scheduler = cluster.scheduler;
    long suspectAfter = suspicionNanos(cluster.conditions);
    if (isPaused(to)) {
      scheduler.after(suspectAfter, () -> suspect(link));
      scheduler.after(PATIENCE, () -> from.submit(engine -> engine.lost(to.id)));
      return;
    }
    long there = cluster.transit(from, to.id);
    scheduler.after(
        there,
        () -> {
          long back = cluster.transit(to, from.id);
          if (there + back > suspectAfter) {
            falseSuspicions++;
            scheduler.after(Math.max(0, suspectAfter - there), () -> from.suspects(to.id, true));
            scheduler.after(back, () -> from.suspects(to.id, false));
          }
          scheduler.after(back, () -> pinged.remove(link));
        });
  }

  private void suspect(Link link) {
    if (unansweredSince.get(link) instanceof Long since) {
      secondsToSuspect.add((double) (cluster.scheduler.now() - since) / SECOND);
    }
    link.from.suspects(link.to.id, true);
  }

  private boolean isPaused(LoadedNode node) {
    return node.pausedUntil > cluster.scheduler.now();
  }
}
