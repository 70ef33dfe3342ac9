package org.peerlog.acceptance.abuse;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** What came of a run's attacks, and what went wrong. Safe for many threads. */
final class Findings {
  private static final int MOST_FAULTS = 50;

  private final Map<String, Map<String, Integer>> outcomes = new TreeMap<>();
  private final Map<String, Duration> overruns = new TreeMap<>();
  private final Map<String, List<Duration>> auditsDuring = new TreeMap<>();
  private final List<String> underWay = new ArrayList<>();
  private final List<String> faults = new ArrayList<>();
  private final List<String> timeline = new ArrayList<>();
  private int faultCount;

  synchronized void began(String kind) {
    underWay.add(kind);
    note("began " + kind);
  }

  synchronized void ended(String kind) {
    underWay.remove(kind);
    note("ended " + kind);
  }

  /** For the timeline alone. */
  synchronized void note(String event) {
    timeline.add(Instant.now() + " " + event);
  }

  /** What happened when, to be set beside the nodes' own logs. */
  synchronized List<String> timeline() {
    return List.copyOf(timeline);
  }

  /** An audit by the well-behaved client has just ended. */
  synchronized void audited(Duration time) {
    underWay.forEach(kind -> auditsDuring.computeIfAbsent(kind, _ -> new ArrayList<>()).add(time));
  }

  synchronized void count(String kind, String outcome) {
    outcomes.computeIfAbsent(kind, _ -> new TreeMap<>()).merge(outcome, 1, Integer::sum);
  }

  /** A reply ended so long after its deadline. */
  synchronized void overran(String kind, Duration time, String reply) {
    if (time.compareTo(Duration.ofSeconds(1)) > 0) {
      note("late by %d ms: %s, %s".formatted(time.toMillis(), kind, reply));
    }
    if (time.compareTo(overruns.getOrDefault(kind, Duration.ofSeconds(1))) > 0) {
      overruns.put(kind, time);
    }
  }

  synchronized void fault(String what) {
    note("FAULT " + what);
    if (++faultCount <= MOST_FAULTS) {
      faults.add("%s (during %s)".formatted(what, underWay));
    }
  }

  /** What was found at a node after the run, which is never left out. */
  synchronized void faultOfNode(String what) {
    faults.addFirst(what);
  }

  synchronized List<String> faults() {
    return List.copyOf(faults);
  }

  @Override
  public synchronized String toString() {
    var text = new StringBuilder();
    outcomes.forEach(
        (kind, counts) -> {
          text.append("  %-22s%s".formatted(kind, counts));
          if (overruns.get(kind) instanceof Duration time) {
            text.append("; one ended %d ms after its deadline".formatted(time.toMillis()));
          }
          if (auditsDuring.get(kind) instanceof List<Duration> times) {
            text.append(
                "%n  %-22smeanwhile, %s"
                    .formatted("", new Bystander.Times(times.stream().sorted().toList())));
          }
          text.append('\n');
        });
    faults.forEach(fault -> text.append("FAULT: ").append(fault).append('\n'));
    if (faultCount > MOST_FAULTS) {
      text.append("and %d more faults%n".formatted(faultCount - MOST_FAULTS));
    }
    return text.toString();
  }
}
