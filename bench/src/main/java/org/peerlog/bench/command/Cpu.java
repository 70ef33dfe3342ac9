package org.peerlog.bench.command;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.peerlog.bench.drive.Driver;
import org.peerlog.bench.report.Figures;
import org.peerlog.bench.report.Result;
import org.peerlog.keelworks.Ask;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What rows cost a saturated system, in trials with the writes and without them in turn. */
@Command(name = "cpu", description = "Rows for each second of the system's CPU, saturated.")
public final class Cpu extends Scenario {
  @Option(names = "--heat", description = "Saturated seconds, after the warm-up. Default: 70.")
  double heat = 70;

  @Option(names = "--seconds", description = "Of each trial. Default: 6.")
  double seconds = 6;

  @Option(names = "--turns", description = "Default: 3.")
  int turns = 3;

  @Mixin Workload.Options workload = new Workload.Options();

  @Override
  void measure(Session session, Figures figures) throws IOException, InterruptedException {
    if (turns < 1) {
      throw new IllegalArgumentException("--turns must be at least 1");
    }
    var quiet = new Driver.Conditions(0, session.conditions().deadline());
    if (heat > 0) {
      var _ = saturate(session, session.warmUpAsks(), heat, session.conditions());
    }
    List<Figures> trials = new ArrayList<>();
    List<Long> withWrites = new ArrayList<>();
    List<Long> without = new ArrayList<>();
    for (int turn = 0; turn < turns; turn++) {
      withWrites.add(trial("writes", session, session.conditions(), trials));
      without.add(trial("no writes", session, quiet, trials));
    }
    figures.put("trials", trials).put("writes", writes);
    figures
        .put("rows_per_cpu_s", median(withWrites))
        .put("no_writes_rows_per_cpu_s", median(without));
  }

  private static long median(List<Long> figures) {
    return figures.stream().sorted().toList().get(figures.size() / 2);
  }

  private long trial(String name, Session session, Driver.Conditions under, List<Figures> trials)
      throws IOException, InterruptedException {
    Result result = saturate(session, session.asks(workload.chosen()), seconds, under);
    trials.add(new Figures().put("name", name).run(result));
    return Math.round(1e6 / result.cpuMicrosPerRow());
  }

  private static Result saturate(
      Session session, Supplier<Ask> asks, double length, Driver.Conditions under)
      throws IOException, InterruptedException {
    int clients = Contender.CLIENTS_PER_CORE * session.setup().cores();
    return session.saturate(asks, clients, seconds(length), under);
  }
}
