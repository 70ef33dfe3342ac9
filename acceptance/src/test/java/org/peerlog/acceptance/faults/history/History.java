package org.peerlog.acceptance.faults.history;

import java.time.Duration;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.peerlog.acceptance.faults.model.PeerState;

/** Everything that one run saw. Any thread may add to it. */
public final class History {
  /** A peer once its data was set up. */
  public record Start(long version, PeerState state, Duration acknowledgedAt) {}

  /** A copy said that it was serving this version. */
  public record Sighting(String peer, String node, long version, Span span) {}

  /** All that a copy held at the end, with rows as in an answer. */
  public record Holdings(
      String peer,
      String node,
      long version,
      Set<String> applied,
      Set<String> links,
      Set<String> approved) {}

  /** Names one version of one peer. */
  public record Version(String peer, long number) {}

  /**
   * @param nodes those that were down, paused or cut off from all others
   * @param held from just before the fault until the last step of its repair
   * @param recovery from then until every copy served and every peer had taken a write
   */
  public record Fault(String name, Set<String> nodes, Span held, Span recovery) {
    public Span span() {
      return new Span(held.from(), recovery.to());
    }
  }

  /**
   * Throughout the span, the peer certainly lacked a copy, or the link between them.
   *
   * @param readable whether a copy that knew itself to be current was left
   */
  public record Absence(String peer, boolean readable, Span span) {}

  /** What nodes count in their metrics, to show that a run has put it to work. */
  public enum Mechanism {
    BUNDLES("peerlog_query_bundles_total"),
    SUSPICIONS("peerlog_links_suspicions_total"),
    WITHDRAWN("peerlog_query_withdrawn_total"),
    PATH_STARTS("peerlog_paths_starts_total"),
    CHECKPOINTS("peerlog_replication_checkpoints_total");

    public final String metric;

    Mechanism(String metric) {
      this.metric = metric;
    }
  }

  /** One node's count rose by so much between two readings. */
  public record Use(Mechanism mechanism, long times, Span span) {}

  public final Queue<Use> uses = new ConcurrentLinkedQueue<>();
  public final Map<String, Start> starts = new ConcurrentHashMap<>();
  public final Queue<Write> writes = new ConcurrentLinkedQueue<>();
  public final Queue<Read> reads = new ConcurrentLinkedQueue<>();
  public final Queue<Sighting> sightings = new ConcurrentLinkedQueue<>();
  public final Queue<Holdings> holdings = new ConcurrentLinkedQueue<>();

  /** For each version that no write was told it had made, the ids that first appear in it. */
  public final Map<Version, Set<String>> unclaimed = new ConcurrentHashMap<>();

  public final Queue<Fault> faults = new ConcurrentLinkedQueue<>();
  public final Queue<Absence> absences = new ConcurrentLinkedQueue<>();

  /** What was waited for in vain. */
  public final Queue<String> stalls = new ConcurrentLinkedQueue<>();

  private final long zeroNanos = System.nanoTime();

  public Duration now() {
    return Duration.ofNanos(System.nanoTime() - zeroNanos);
  }

  public Span since(Duration from) {
    return new Span(from, now());
  }
}
