package org.peerlog.bench.command;

import java.io.IOException;
import java.util.stream.IntStream;
import org.peerlog.bench.drive.Schedule;
import org.peerlog.bench.report.Figures;
import org.peerlog.keelworks.Ask;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Every member checks all its products at the same moment, as after the nightly loads. */
@Command(name = "night", description = "Every member's portfolio at once.")
public final class Night extends ShardedScenario {
  @Option(names = "--every", paramLabel = "N", description = "Only every Nth member. Default: 1.")
  int every = 1;

  @Override
  void measure(Session session, Figures figures) throws IOException, InterruptedException {
    if (!session.world().hasStandardRules() || every < 1) {
      throw new IllegalArgumentException("this needs the standard rules, and --every 1 or more");
    }
    var asks =
        IntStream.range(0, session.setup().peers())
            .filter(peer -> peer % every == 0)
            .mapToObj(Ask::portfolio)
            .toList();
    figures.run(run(session, Schedule.atOnce(asks)));
  }
}
