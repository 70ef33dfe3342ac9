package org.peerlog.bench.command;

import java.util.List;
import java.util.Set;
import org.peerlog.bench.report.Figures;
import org.peerlog.bench.report.Result;
import org.peerlog.bench.report.Sample;
import picocli.CommandLine.Option;

/** The options for following a run through time, and through a fault. */
final class TimelineOptions {
  private static final long AFTERMATH_MICROS = 10_000_000;

  @Option(names = "--timeline", paramLabel = "SECONDS", description = "A row for every so many.")
  int step;

  @Option(names = "--failed", split = ",", description = "Nodes whose own audits count apart.")
  List<String> failed = List.of();

  @Option(names = "--failed-at", description = "The fault's second; sums up the ten after it.")
  double failedAt = Double.NaN;

  void addTo(Figures figures, Result result) {
    List<Sample> others =
        result.samples().stream().filter(s -> !failed.contains(s.node())).toList();
    if (!failed.isEmpty()) {
      figures.put("other_origins", new Figures().waits(others));
    }
    if (!Double.isNaN(failedAt)) {
      long from = (long) (failedAt * 1e6);
      // Audits that were under way when the fault came are part of its aftermath.
      List<Sample> after =
          others.stream()
              .filter(s -> s.timing().dueMicros() + s.timing().waitMicros() >= from)
              .filter(s -> s.timing().dueMicros() < from + AFTERMATH_MICROS)
              .toList();
      figures.put("after_fault", new Figures().waits(after));
    }
    if (step > 0) {
      figures.timeline(result, step, Set.copyOf(failed));
    }
  }
}
