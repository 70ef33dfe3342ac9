package org.peerlog.bench.command;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.Callable;
import org.peerlog.bench.report.Figures;
import org.peerlog.bench.report.Outcome;
import org.peerlog.bench.report.Printer;
import org.peerlog.bench.report.Result;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Combines shards. It insists on all of them: a driver that died may have seen the worst. */
@Command(name = "merge", description = "Prints the figures of the results that --out saved.")
public final class Merge implements Callable<Integer> {
  @Parameters(arity = "1..*", paramLabel = "FILE", description = "One for each shard.")
  List<Path> files = List.of();

  @Mixin TimelineOptions timeline = new TimelineOptions();

  @Override
  public Integer call() throws IOException {
    ShardResult first = ShardResult.read(files.getFirst());
    var shards = new HashSet<>(List.of(first.shard()));
    Result result = first.result();
    for (Path file : files.subList(1, files.size())) {
      ShardResult next = ShardResult.read(file);
      if (next.startAt() != first.startAt() || !shards.add(next.shard())) {
        throw new IOException(file + " is from another run, or repeats a shard");
      }
      result = result.plus(next.result());
    }
    if (shards.size() != first.shard().count()) {
      throw new IOException(
          "only %s of the run's %s shards were given"
              .formatted(shards.size(), first.shard().count()));
    }
    Figures figures = Testbed.describe("merge", first.setup()).put("drivers", shards.size());
    figures.put("rate", result.samples().size() / result.seconds()).run(result);
    timeline.addTo(figures, result);
    Printer.print(figures, System.out);
    return result.count(Outcome.WRONG) == 0 ? 0 : Scenario.WRONG_ANSWER;
  }
}
