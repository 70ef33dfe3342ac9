package org.peerlog.cli.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.peerlog.cli.output.Exit;
import org.peerlog.cli.output.Failure;
import picocli.CommandLine.Command;

/** The launcher has the JVM record this command's run, and makes the cache from that. */
@Command(
    name = "train",
    description = {
      "Make nodes start, and reach full speed, sooner.",
      "It runs a small consortium for about a minute, and saves what Java learnt in a file beside"
          + " the jar. A node that finds no such file makes one, for its next start."
    })
public final class TrainCommand implements Callable<Integer> {
  /** A folder that the launcher has made, and will remove. */
  private final @Nullable String scratch = System.getProperty("peerlog.scratch");

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (scratch == null) {
      throw Failure.badInput("training is done by the `peerlog` script; run that, not the jar");
    }
    TrainingRun.run(Path.of(scratch, "cluster"));
    CommandTraining.run(Path.of(scratch).toAbsolutePath());
    return Exit.OK;
  }
}
