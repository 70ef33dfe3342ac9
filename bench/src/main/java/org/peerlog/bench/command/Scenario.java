package org.peerlog.bench.command;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.peerlog.bench.drive.Driver;
import org.peerlog.bench.drive.Shell;
import org.peerlog.bench.drive.Target;
import org.peerlog.bench.report.Figures;
import org.peerlog.bench.report.Printer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What every scenario does: gets a loaded system, warms it up, measures and prints. */
public abstract class Scenario implements Callable<Integer> {
  /** The exit code when any answer was wrong, whatever else the figures say. */
  static final int WRONG_ANSWER = 3;

  @Mixin SetupOptions options = new SetupOptions();
  @Mixin NetworkOptions network = new NetworkOptions();

  @Option(names = "--in", description = "A kept system's folder. Default: a temporary system.")
  @Nullable Path kept;

  @Option(names = "--writes", description = "Writes a second, in all. Default: 1000.")
  double writes = 1000;

  @Option(names = "--deadline", description = "Of each question, in seconds. Default: 30.")
  double deadline = 30;

  @Option(names = "--warm-up", description = "Seconds of audits of other subjects. Default: 20.")
  double warmUp = 20;

  @Option(names = "--warm-up-rate", description = "Their rate. Default: 100.")
  double warmUpRate = 100;

  @Option(
      names = "--stream",
      description = "Chooses the audits and their times. Default: new ones.")
  @Nullable Long stream;

  @Option(names = "--plain", description = "Under the standard rules: the query, not the form.")
  boolean plain;

  @Option(names = "--syncs", description = "First completes so many of every member's syncs.")
  int syncs;

  @Option(names = "--kept-tables", description = "Use them. Default: every question is fresh.")
  boolean usesKeptTables;

  /** Runs the scenario, and adds its figures. */
  abstract void measure(Session session, Figures figures) throws IOException, InterruptedException;

  /** The stream to use if none was given. A repeated one would flatter any cache. */
  long defaultStream() {
    return System.currentTimeMillis() / 1000;
  }

  @Override
  public final Integer call() throws IOException, InterruptedException {
    Testbed testbed = kept == null ? temporary() : Testbed.open(kept);
    if (network.areGiven()) {
      testbed.impair(network.toImpairment());
    }
    String cpus = testbed.setup().cpus();
    if (cpus != null) {
      Shell.keepOff(cpus);
    }
    try (Target target = testbed.deployment().connect()) {
      if (usesKeptTables) {
        target.useKeptTables();
      }
      long chosen = stream == null ? defaultStream() : stream;
      var conditions = new Driver.Conditions(writes, seconds(deadline));
      var session = new Session(testbed, target, conditions, chosen);
      session.setPlain(plain);
      if (syncs > 0) {
        var _ = session.sync(syncs, new Driver.Conditions(0, Duration.ZERO));
      }
      session.warmUp(warmUpRate, seconds(warmUp));
      Figures figures =
          Testbed.describe(getClass().getAnnotation(Command.class).name(), testbed.setup());
      if (testbed.setup().standardRules()) {
        figures.put("asked_as", plain ? "query" : "form");
      }
      if (usesKeptTables) {
        figures.put("kept_tables", "used");
      }
      measure(session, figures.put("stream", chosen));
      testbed.network().impairment().ifPresent(now -> now.describeIn(figures));
      Printer.print(figures.put("wrong_in_all", session.wrong()), System.out);
      return session.wrong() == 0 ? 0 : WRONG_ANSWER;
    }
  }

  static Duration seconds(double seconds) {
    return Duration.ofNanos((long) (seconds * 1e9));
  }

  private Testbed temporary() throws IOException {
    Path folder = Path.of(System.getProperty("java.io.tmpdir"), "bench-" + UUID.randomUUID());
    Testbed testbed = Testbed.create(folder, options.toSetup());
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> {
                  try {
                    testbed.discard();
                  } catch (IOException e) {
                    System.err.println("could not clear " + folder + ": " + e.getMessage());
                  }
                }));
    System.err.println("starting and loading in " + folder);
    System.err.println(testbed.up(network).asMap());
    return testbed;
  }
}
