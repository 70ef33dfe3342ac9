package org.peerlog.bench.command;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.peerlog.bench.drive.Deployment;
import org.peerlog.bench.drive.Schedule;
import org.peerlog.bench.drive.Setup;
import org.peerlog.bench.report.Figures;
import org.peerlog.bench.report.Result;
import org.peerlog.bench.report.Sample;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Stops every node on this machine, starts them together, and asks from the moment they serve. */
@Command(name = "restart", description = "How soon a system recovers from a restart of all nodes.")
public final class Restart extends Scenario {
  private static final int STEP_SECONDS = 5;

  @Option(names = "--rate", description = "Audits a second. Default: 200.")
  double rate = 200;

  @Option(names = "--seconds", description = "After the restart. Default: 40.")
  double seconds = 40;

  @Override
  void measure(Session session, Figures figures) throws IOException, InterruptedException {
    if (!session.setup().hosts().isEmpty() || session.setup().system() != Setup.Kind.PEERLOG) {
      throw new IllegalArgumentException(
          "this restarts Peerlog on one machine; on many, restart the nodes yourself, and use `run"
              + " --warm-up 0 --timeline 5`");
    }
    Schedule schedule = session.steady(Workload.REPEATED, rate, seconds(seconds));
    Deployment deployment = session.deployment();
    deployment.stop();
    long start = System.nanoTime();
    deployment.start();
    figures.put("serving_after_s", (System.nanoTime() - start) / 1e9);
    Result result = session.run(schedule, session.conditions());
    figures.put("rate", rate).run(result).timeline(result, STEP_SECONDS, Set.of());
    figures.put("from_5_s", new Figures().waits(dueFrom(5, result)));
    figures.put("from_15_s", new Figures().waits(dueFrom(15, result)));
  }

  private static List<Sample> dueFrom(long second, Result result) {
    return result.samples().stream()
        .filter(sample -> sample.timing().dueMicros() >= second * 1_000_000)
        .toList();
  }
}
