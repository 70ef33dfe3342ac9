package org.peerlog.bench.command;

import java.io.IOException;
import java.util.ArrayList;
import org.peerlog.bench.drive.Shell;
import org.peerlog.bench.report.Figures;
import org.peerlog.bench.report.Result;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Doubles or halves the rate until it has one that holds and one that doesn't, then bisects. */
@Command(name = "peak", description = "Searches for the highest rate that holds p99 within 1 s.")
public final class Peak extends Scenario {
  private static final double LIMIT_MILLIS = 1000;
  private static final double LEAST_RATE = 5;

  @Option(names = "--from", description = "The first rate to try. Default: 200.")
  double from = 200;

  @Option(names = "--seconds", description = "Of each trial. Default: 30.")
  double seconds = 30;

  @Option(names = "--precision", description = "Stops within this fraction. Default: 0.1.")
  double precision = 0.1;

  @Mixin Workload.Options workload = new Workload.Options();

  @Override
  void measure(Session session, Figures figures) throws IOException, InterruptedException {
    var trials = new ArrayList<Figures>();
    double held = 0;
    double missed = Double.POSITIVE_INFINITY;
    double rate = from;
    while (rate >= LEAST_RATE && missed > held * (1 + precision)) {
      var schedule = session.steady(workload.chosen(), rate, seconds(seconds));
      Result result = session.run(schedule, session.conditions());
      trials.add(new Figures().put("rate", rate).run(result));
      System.err.printf("%.0f a second: p99 %.0f ms%n", rate, result.waitMillis(0.99));
      if (result.waitMillis(0.99) <= LIMIT_MILLIS) {
        held = rate;
      } else {
        missed = rate;
      }
      rate =
          Double.isInfinite(missed) ? held * 2 : held == 0 ? missed / 2 : Math.sqrt(held * missed);
    }
    figures.put("trials", trials).put("peak_rate", held);
    String cpus = session.setup().cpus();
    if (cpus != null) {
      figures.put("peak_rate_per_core", held / Shell.cores(cpus).cardinality());
    }
  }
}
