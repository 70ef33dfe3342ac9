package org.peerlog.simulation;

import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.peerlog.simulation.ThreeCopies.LostDisks;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "tools/simulate",
    description = "Runs the engine's simulation on a range of seeds.",
    showDefaultValues = true)
final class Simulate implements Callable<Integer> {
  private static final int PROGRESS_SEEDS = 10_000;

  /** A seed that takes longer is worth a look: the engine may have gone quadratic. */
  private static final int SLOW_SECONDS = 5;

  @Parameters(index = "0", arity = "0..1", description = "The first seed.")
  long first;

  @Parameters(index = "1", arity = "0..1", description = "How many seeds.")
  long count = 1000;

  @Option(names = "--minutes", description = "Run for this long instead, on as many seeds as fit.")
  double minutes;

  @Option(names = "--threads", description = "Seeds at a time.")
  int threads = Runtime.getRuntime().availableProcessors();

  @Option(names = "--failures", description = "Stop after this many.")
  int mostFailures = 5;

  @Option(names = "--trace", description = "Replay the first seed alone, and print every event.")
  boolean trace;

  @Option(names = "--proofs", description = "Also ask for proofs of rows, and judge them.")
  boolean proofs;

  @Option(names = "--modes", description = "Add modes to the programs.")
  boolean modes;

  @Option(names = "--liar", description = "Have one node break the protocol.")
  boolean liar;

  @Option(names = "--paths", description = "Have nodes learn paths; goes with --modes and --liar.")
  boolean paths;

  @Option(names = "--probes", description = "As --paths, while members probe; goes with --liar.")
  boolean probes;

  @Option(names = "--walks", description = "Ask only pulled walks; goes with --liar and --outages.")
  boolean walks;

  @Option(
      names = "--kept",
      description = "Have origins keep tables; goes with --liar and --outages.")
  boolean kept;

  @Option(names = "--own-rules", description = "Give members rules of their own, amid all else.")
  boolean ownRules;

  @Option(names = "--consults", description = "Have one node forge a walk's calls to certifiers.")
  boolean consults;

  @Option(names = "--busy", description = "Have nodes be busy at random; goes with --paths.")
  boolean busy;

  @Option(names = "--twins", description = "Have twins share reads; goes with --liar and --far.")
  boolean twins;

  @Option(names = "--far", description = "Put the nodes far apart, for walks and paths.")
  boolean far;

  @Option(names = "--outages", description = "Take whole peers away, and make deadlines short.")
  boolean outages;

  @Option(names = "--three-copies", description = "Give most peers a second replica.")
  boolean threeCopies;

  @Option(names = "--crashes", description = "With --three-copies, crash those that had a write.")
  boolean crashes;

  @Option(names = "--many", description = "Walk among many nodes; goes with --liar and --outages.")
  boolean many;

  @Option(
      names = "--lost-disks",
      description = "Of three copies that crash: ${COMPLETION-CANDIDATES}.")
  LostDisks lostDisks = LostDisks.ALL_BUT_THE_LAST;

  @Option(names = "--help", usageHelp = true, description = "Show this.")
  boolean help;

  private final long startedAt = System.nanoTime();
  private final AtomicLong taken = new AtomicLong();
  private final AtomicInteger failures = new AtomicInteger();
  private final AtomicReference<Coverage> coverage = new AtomicReference<>(Coverage.NONE);

  static void main(String[] arguments) {
    System.exit(new CommandLine(new Simulate()).execute(arguments));
  }

  @Override
  public Integer call() {
    try (var pool = Executors.newFixedThreadPool(threads)) {
      for (int i = 0; i < threads; i++) {
        pool.execute(this::work);
      }
    }
    System.out.printf(
        "%s%n%,14d  failed seeds, in %.0f s%n", coverage.get(), failures.get(), seconds());
    return failures.get() == 0 ? 0 : 1;
  }

  private void work() {
    for (long n = taken.getAndIncrement(); isWanted(n); n = taken.getAndIncrement()) {
      if (n > 0 && n % PROGRESS_SEEDS == 0) {
        System.out.printf("%,d seeds in %.0f s%n", n, seconds());
      }
      try {
        double before = seconds();
        Coverage run = run(first + n);
        coverage.accumulateAndGet(run, Coverage::plus);
        if (seconds() - before > SLOW_SECONDS) {
          System.out.printf(
              "Seed %d took %.0f s and %,d frames%n",
              first + n, seconds() - before, run.counts().get("frames"));
        }
      } catch (RuntimeException | Error failure) {
        failures.incrementAndGet();
        report(first + n, failure);
      }
    }
  }

  private Coverage run(long seed) {
    if (ownRules) {
      return Simulation.runWithOwnRules(seed, trace);
    }
    if (many) {
      return Simulation.runAmongManyNodes(seed, liar, outages, trace);
    }
    if (threeCopies && crashes) {
      return Simulation.runWithCrashesAfterWrites(seed, lostDisks, trace);
    }
    if (threeCopies) {
      return Simulation.runWithThreeCopies(seed, lostDisks, trace);
    }
    if (twins && far) {
      return Simulation.runWithFullTwins(seed, liar, trace);
    }
    if (twins) {
      return Simulation.runWithTwins(seed, liar, trace);
    }
    if (far) {
      return Simulation.runFarApart(seed, trace);
    }
    if (consults) {
      return Simulation.runWithForgedConsults(seed, trace);
    }
    if (kept) {
      return Simulation.runWithKeptTables(seed, liar, outages, trace);
    }
    if (walks) {
      return Simulation.runWithWalks(seed, liar, outages, trace);
    }
    if (outages) {
      return Simulation.runWithOutages(seed, trace);
    }
    if (busy) {
      return Simulation.runWithBusyNodes(seed, paths, trace);
    }
    if (probes) {
      return Simulation.runWithProbes(seed, liar, trace);
    }
    if (paths) {
      return Simulation.runWithPaths(seed, modes, liar, trace);
    }
    if (liar) {
      return Simulation.runWithLiar(seed, trace);
    }
    if (modes) {
      return Simulation.runWithModes(seed, proofs, trace);
    }
    return proofs ? Simulation.runWithProofs(seed, trace) : Simulation.run(seed, trace);
  }

  private boolean isWanted(long n) {
    if (trace) {
      return n == 0;
    }
    return failures.get() < mostFailures && (minutes > 0 ? seconds() < 60 * minutes : n < count);
  }

  private synchronized void report(long seed, Throwable failure) {
    System.out.printf(
        "Seed %d FAILED: %s%nReplay it with: tools/simulate %1$d --trace%3$s%n",
        seed,
        failure,
        (paths ? " --paths" : "")
            + (probes ? " --probes" : "")
            + (ownRules ? " --own-rules" : "")
            + (kept ? " --kept" : "")
            + (walks ? " --walks" : "")
            + (threeCopies ? " --three-copies --lost-disks=" + lostDisks : "")
            + (crashes ? " --crashes" : "")
            + (many ? " --many" : "")
            + (twins ? " --twins" : "")
            + (consults ? " --consults" : "")
            + (outages ? " --outages" : "")
            + (far ? " --far" : "")
            + (busy ? " --busy" : "")
            + (modes ? " --modes" : "")
            + (liar ? " --liar" : "")
            + (proofs ? " --proofs" : ""));
    if (trace || failure.getCause() != null || !(failure instanceof AssertionError)) {
      failure.printStackTrace(System.out);
    }
  }

  private double seconds() {
    return (System.nanoTime() - startedAt) / 1e9;
  }
}
