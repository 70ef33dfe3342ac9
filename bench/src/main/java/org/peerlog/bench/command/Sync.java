package org.peerlog.bench.command;

import java.io.IOException;
import org.peerlog.bench.report.Figures;
import org.peerlog.bench.report.Result;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** What happens between two nights. Each member's change is one write, and is never undone. */
@Command(name = "sync", description = "Every member changes 0.1%% of its certificates and lines.")
public final class Sync extends ShardedScenario {
  @Option(names = "--number", description = "From 1 to 10. Each is taken only once. Default: 1.")
  int number = 1;

  @Override
  void measure(Session session, Figures figures) throws IOException, InterruptedException {
    Result result = save(session, session.sync(number, conditions(0)));
    figures.put("seconds", result.elapsedSeconds()).put("cpu_seconds", result.cpuSeconds());
  }
}
