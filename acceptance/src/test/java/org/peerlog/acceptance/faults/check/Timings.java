package org.peerlog.acceptance.faults.check;

import static java.util.Comparator.naturalOrder;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;
import static org.peerlog.acceptance.faults.history.Span.seconds;

import java.time.Duration;
import java.util.List;
import java.util.TreeMap;
import org.peerlog.acceptance.faults.history.History;
import org.peerlog.acceptance.faults.history.Read;
import org.peerlog.acceptance.faults.history.Span;

/** What each fault cost in time. It means something only on a machine with cores to spare. */
public record Timings(History history) {
  private static final Duration FAILOVER = Duration.ofSeconds(3);
  private static final Duration RECOVERY = Duration.ofSeconds(20);
  private static final Duration AFTER_DEADLINE = Duration.ofSeconds(1);

  public void judge(Findings findings) {
    for (History.Fault fault : history.faults) {
      if (fault.nodes().size() == 1) {
        for (Read read : affected(fault)) {
          findings.check(
              Promise.FAILOVER_TIME,
              read.ending() == Read.Ending.COMPLETE && delay(read, fault).compareTo(FAILOVER) <= 0,
              () -> "%s at %s: %s".formatted(fault.name(), seconds(fault.held().from()), read));
        }
      }
      findings.check(
          Promise.RECOVERY_TIME,
          fault.recovery().length().compareTo(RECOVERY) <= 0,
          fault::toString);
    }
    judgeVerdicts(findings);
  }

  /** Judges complete answers and 429s too, unless the node that was asked was itself paused. */
  public void judgeVerdicts(Findings findings) {
    for (Read read : decided()) {
      findings.check(
          Promise.VERDICT_TIME, lateness(read).compareTo(AFTER_DEADLINE) <= 0, read::toString);
    }
  }

  /** The admitted queries at other nodes that were under way when the fault struck. */
  public long inFlight(History.Fault fault) {
    var strike = new Span(fault.held().from(), fault.held().from());
    return affected(fault).stream().filter(read -> read.span().contains(strike)).count();
  }

  @Override
  public String toString() {
    String columns = "%-44s %10s %9s %8s %10s %10s%n";
    var text = new StringBuilder();
    text.append(columns.formatted("fault", "at", "in flight", "retried", "slowest", "recovery"));
    for (History.Fault fault : history.faults) {
      List<Read> reads = affected(fault);
      text.append(
          columns.formatted(
              fault.name(),
              seconds(fault.held().from()),
              inFlight(fault),
              reads.stream().filter(read -> read.attempts() > 1).count(),
              longest(reads.stream().map(read -> delay(read, fault)).toList()),
              seconds(fault.recovery().length())));
    }
    List<Duration> late = decided().stream().map(Timings::lateness).toList();
    return text + "latest verdict after a deadline: " + longest(late) + "\n" + lateByNode();
  }

  /** Late replies come in clusters, which a few examples would not show. */
  private String lateByNode() {
    var text = new StringBuilder();
    decided().stream()
        .filter(read -> lateness(read).compareTo(AFTER_DEADLINE) > 0)
        .collect(
            groupingBy(
                read ->
                    "asked at %4d s on %s, %s"
                        .formatted(read.span().from().toSeconds(), read.node(), read.ending()),
                TreeMap::new,
                mapping(Timings::lateness, toList())))
        .forEach(
            (group, times) ->
                text.append(
                    "  %s: %d, by up to %s%n".formatted(group, times.size(), longest(times))));
    return text.toString();
  }

  private List<Read> affected(History.Fault fault) {
    return history.reads.stream()
        .filter(read -> read.hasVerdict() && !fault.nodes().contains(read.node()))
        .filter(read -> read.span().overlaps(fault.held()))
        .toList();
  }

  private List<Read> decided() {
    return history.reads.stream()
        .filter(read -> read.hasVerdict() || read.ending() == Read.Ending.BUSY)
        .filter(read -> !wasPaused(read))
        .toList();
  }

  private boolean wasPaused(Read read) {
    return history.faults.stream()
        .filter(fault -> fault.name().startsWith("pause") && fault.nodes().contains(read.node()))
        .anyMatch(fault -> fault.held().overlaps(read.span()));
  }

  /** From the fault, or from the request if that came later. */
  private static Duration delay(Read read, History.Fault fault) {
    Duration sinceFault = read.span().to().minus(fault.held().from());
    return sinceFault.compareTo(read.span().length()) < 0 ? sinceFault : read.span().length();
  }

  private static Duration lateness(Read read) {
    return read.span().length().minus(read.deadline());
  }

  private static String longest(List<Duration> times) {
    return times.stream().max(naturalOrder()).map(Span::seconds).orElse("-");
  }
}
