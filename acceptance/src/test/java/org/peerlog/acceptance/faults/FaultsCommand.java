package org.peerlog.acceptance.faults;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.peerlog.acceptance.faults.check.Checker;
import org.peerlog.acceptance.faults.check.Coverage;
import org.peerlog.acceptance.faults.check.Findings;
import org.peerlog.acceptance.faults.check.Summary;
import org.peerlog.acceptance.faults.check.Timings;
import org.peerlog.acceptance.faults.history.History;
import org.peerlog.acceptance.faults.history.History.Mechanism;
import org.peerlog.acceptance.faults.load.Load;
import org.peerlog.acceptance.faults.load.Pace;
import org.peerlog.acceptance.faults.load.Patience;
import org.peerlog.acceptance.faults.load.StalledException;
import org.peerlog.acceptance.faults.model.Ring;
import org.peerlog.acceptance.faults.model.Web;
import org.peerlog.acceptance.faults.nemesis.Nemesis;
import org.peerlog.acceptance.faults.nemesis.Nemesis.Disk;
import org.peerlog.client.Cluster;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** What {@code tools/faults} runs. */
@Command(
    name = "tools/faults",
    description = "Checks the promises while nodes fail. Exits with 1 if one is broken.",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    scope = CommandLine.ScopeType.INHERIT)
public final class FaultsCommand {
  private static final Duration WARM_UP = Duration.ofSeconds(20);
  private static final int CROWD = 2400;
  private static final Duration CROWD_LEAD = Duration.ofSeconds(4);
  private static final Duration CROWD_STAY = Duration.ofSeconds(8);
  private static final List<Duration> CROWD_DEADLINES =
      List.of(Duration.ofSeconds(1), Duration.ofSeconds(4), Duration.ofSeconds(10));
  private static final List<Duration> PASSABLE_DEADLINES =
      List.of(Duration.ofSeconds(6), Duration.ofSeconds(10), Duration.ofSeconds(60));
  private static final Duration BETWEEN_LINES = Duration.ofSeconds(2);

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new FaultsCommand())
            .setExecutionExceptionHandler(
                (failure, _, _) -> {
                  System.err.println("faults: " + failure.getMessage());
                  return 2;
                })
            .execute(arguments));
  }

  @Command(description = "Random faults on a cluster of its own, on this machine.")
  int random(
      @Option(names = "--seed", required = true) long seed,
      @Option(names = "--faults", defaultValue = "20") int faults,
      @Option(names = "--wide", description = "Ten nodes that sort, and a stream of writes.")
          boolean isWide,
      @Parameters(paramLabel = "SCRATCH", description = "A new folder for the cluster.")
          Path scratch)
      throws IOException, InterruptedException {
    Trial.Result result =
        (isWide ? Trial.wide(seed) : Trial.brisk(seed))
            .run(
                Files.createDirectory(scratch),
                (nemesis, _) -> nemesis.atRandom(new Random(seed), faults));
    System.out.print(result);
    return exitCode(result.findings());
  }

  @Command(
      description = "Random faults and damaged files, with learned paths and long facts in use.")
  int loops(
      @Option(names = "--seed", required = true) long seed,
      @Option(names = "--faults", defaultValue = "20") int faults,
      @Option(names = "--wide", description = "Ten nodes that sort, and a stream of writes.")
          boolean isWide,
      @Option(
              names = "--crowd",
              defaultValue = "0",
              description = "Askers with deadlines of 1 to 10 s, who arrive before each fault.")
          int crowd,
      @Parameters(paramLabel = "SCRATCH", description = "A new folder for the cluster.")
          Path scratch)
      throws IOException, InterruptedException {
    Trial.Script script =
        (nemesis, load) -> {
          var random = new Random(seed);
          Patience.pause(WARM_UP);
          for (int i = 0; i < faults; i++) {
            nemesis.beforeNextFault(
                () -> {
                  load.crowd(nemesis.others(Set.of()), crowd, CROWD_STAY, CROWD_DEADLINES);
                  Patience.pause(Duration.ofSeconds(1));
                });
            nemesis.atRandomWithDamage(random);
          }
        };
    Trial.Result result =
        (isWide ? Trial.wide(seed) : Trial.brisk(seed))
            .withLongLoop()
            .run(Files.createDirectory(scratch), script);
    new Timings(result.history()).judgeVerdicts(result.findings());
    System.out.print(result);
    requireUse(result.history(), Mechanism.PATH_STARTS);
    return exitCode(result.findings());
  }

  @Command(description = "Random faults, while half the nodes are busy.")
  int delegation(
      @Option(names = "--seed", required = true) long seed,
      @Option(names = "--faults", defaultValue = "20") int faults,
      @Option(names = "--loop", description = "A long loop, and not a graph that fans out.")
          boolean hasLoop,
      @Option(names = "--askers", defaultValue = "24", description = "At the busy nodes, in all.")
          int askers,
      @Option(
              names = "--nodes",
              defaultValue = "8",
              description = "Even, and up to 32. Only from about 20 are bundles held back.")
          int size,
      @Parameters(paramLabel = "SCRATCH", description = "A new folder for the cluster.")
          Path scratch)
      throws IOException, InterruptedException {
    Trial.Script script =
        (nemesis, load) -> {
          var random = new Random(seed);
          List<Cluster.Node> nodes = nemesis.others(Set.of());
          var parity = new AtomicInteger();
          load.press(
              () -> nodes.stream().filter(n -> nodes.indexOf(n) % 2 == parity.get()).toList(),
              askers,
              PASSABLE_DEADLINES);
          Patience.pause(WARM_UP);
          for (int i = 0; i < faults; i++) {
            parity.set(random.nextInt(2));
            Patience.pause(Duration.ofSeconds(1));
            switch (random.nextInt(5)) {
              case 0 -> nemesis.repeatedly(random);
              case 1 -> nemesis.separatePartners(random);
              case 2 -> nemesis.atRandomWithDamage(random);
              default -> nemesis.atRandom(random, 1);
            }
          }
        };
    Trial trial = Trial.quiet(seed, size);
    Trial.Result result =
        (hasLoop ? trial.withLongLoop() : trial).run(Files.createDirectory(scratch), script);
    new Timings(result.history()).judgeVerdicts(result.findings());
    System.out.print(result);
    requireUse(result.history(), hasLoop ? Mechanism.PATH_STARTS : Mechanism.BUNDLES);
    return exitCode(result.findings());
  }

  @Command(description = "Also judges the timed promises. Needs an idle machine of about 32 cores.")
  int timed(
      @Parameters(paramLabel = "SCRATCH", description = "A new folder for the cluster.")
          Path scratch)
      throws IOException, InterruptedException {
    Trial.Result result =
        Trial.timed(3).run(Files.createDirectory(scratch), FaultsCommand::timedFaults);
    new Timings(result.history()).judge(result.findings());
    System.out.print(result);
    return exitCode(result.findings());
  }

  @Command(
      description = {
        "Loads and checks a running cluster while you inject the faults. It REPLACES each peer's"
            + " rules.",
        "When the time is up, it waits two minutes for all copies to serve, and audits them."
      })
  int watch(
      @Parameters(paramLabel = "DIR", description = "The folder with cluster.json.") Path folder,
      @Option(names = "--seconds", defaultValue = "60") int seconds,
      @Option(names = "--askers", defaultValue = "2", description = "For each node.") int askers,
      @Option(names = "--writers", defaultValue = "4", description = "For each node.") int writers,
      @Option(names = "--deadline", defaultValue = "10", description = "In seconds.") int deadline,
      @Option(names = "--wide", description = "A graph that fans out.") boolean isWide,
      @Option(
              names = "--stream",
              defaultValue = "0",
              description = "More writes a second, which await no reply.")
          int stream,
      @Option(names = "--seed", defaultValue = "1") long seed)
      throws IOException, InterruptedException {
    try (Cluster cluster = Cluster.read(folder).askingOnce()) {
      var history = new History();
      var pace = new Pace(askers, writers, Duration.ofMillis(10), Duration.ofSeconds(deadline));
      var load = new Load(cluster, isWide ? Web::new : Ring::new, history, pace, seed);
      load.start();
      if (stream > 0) {
        load.stream(stream);
      }
      System.out.println("the load has started");
      narrate(history, Duration.ofSeconds(seconds));
      load.stop();
      try {
        load.audit();
      } catch (StalledException e) {
        history.stalls.add(String.valueOf(e.getMessage()));
      }
      Findings findings = new Checker(history).findings();
      System.out.print(Summary.of(history) + findings);
      return exitCode(findings);
    }
  }

  private static void timedFaults(Nemesis nemesis, Load load)
      throws IOException, InterruptedException {
    Patience.pause(WARM_UP);
    nemesis.pause(1);
    nemesis.kill(2, Disk.INTACT);
    gatherCrowd(nemesis, load, 4);
    nemesis.pause(4);
    Patience.pause(CROWD_STAY);
    gatherCrowd(nemesis, load, 6);
    nemesis.kill(6, Disk.INTACT);
    Patience.pause(CROWD_STAY);
    nemesis.kill(0, Disk.EMPTY);
    nemesis.kill(2, Disk.OLD);
    nemesis.loseBoth(3, 4, true);
    nemesis.loseBoth(5, 6, false);
  }

  private static void gatherCrowd(Nemesis nemesis, Load load, int victim) {
    nemesis.beforeNextFault(
        () -> {
          load.crowd(nemesis.others(Set.of("n" + victim)), CROWD, CROWD_STAY);
          Patience.pause(CROWD_LEAD);
        });
  }

  private static void narrate(History history, Duration time) {
    Duration end = history.now().plus(time);
    for (Duration last = history.now(); last.compareTo(end) < 0; ) {
      Patience.pause(BETWEEN_LINES);
      Duration from = last;
      last = history.now();
      System.out.printf(
          "%tT %4d s  %s%n",
          LocalTime.now(ZoneOffset.UTC),
          last.toSeconds(),
          Summary.during(history, span -> span.to().compareTo(from) > 0));
    }
  }

  private static void requireUse(History history, Mechanism mechanism) {
    var coverage = new Coverage(history);
    if (history.faults.stream().allMatch(fault -> coverage.during(fault, mechanism) == 0)) {
      throw new IllegalStateException(
          mechanism.metric + " rose during no fault, so the run shows nothing about it");
    }
  }

  private static int exitCode(Findings findings) {
    boolean kept = findings.broken().isEmpty();
    System.out.println(kept ? "PASSED" : "FAILED");
    return kept ? 0 : 1;
  }
}
