package org.peerlog.bench.command;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.peerlog.bench.drive.Driver;
import org.peerlog.bench.drive.Shell;
import org.peerlog.bench.report.Figures;
import org.peerlog.bench.report.Outcome;
import org.peerlog.bench.report.Result;
import org.peerlog.keelworks.Ask;

/** One system in a {@link Compare}, and what is measured in each of its turns. */
final class Contender {
  private static final double LIMIT_MILLIS = 1000;

  /** Enough to keep every core busy, though an audit spends much of its time between nodes. */
  static final int CLIENTS_PER_CORE = 8;

  /** The rates that are tried for the peak, as shares of the capacity, from the top down. */
  private static final double[] SHARES = {0.95, 0.85, 0.72, 0.58, 0.42, 0.25};

  /** The form and the plain query take turns, so that the compilers see both. */
  private static final int WARM_UP_SLICES = 4;

  private static final String CACHE_HITS = "peerlog_query_cache_hits_total";
  private static final String CACHE_MISSES = "peerlog_query_cache_misses_total";

  final String name;
  final Testbed testbed;
  final List<Figures> turns = new ArrayList<>();

  private final Session session;

  /** A turn starts one step above the rate that held in the last, which saves trials. */
  private int firstShare;

  Contender(String name, Testbed testbed, Session session) {
    this.name = name;
    this.testbed = testbed;
    this.session = session;
  }

  long wrong() {
    return session.wrong();
  }

  /** Uses subjects that are never measured. */
  void warmUp(Duration length) throws IOException, InterruptedException {
    int slices = session.world().hasStandardRules() ? WARM_UP_SLICES : 1;
    Supplier<Ask> asks = session.warmUpAsks();
    for (int left = slices - 1; left >= 0; left--) {
      session.setPlain(left % 2 == 1);
      session.saturate(asks, clients(), length.dividedBy(slices), session.conditions());
    }
  }

  /**
   * @param commonRate one that all the systems are asked at, so that their waits can be compared
   */
  Figures takeTurn(Duration trial, double commonRate) throws IOException, InterruptedException {
    Driver.Conditions writing = session.conditions();
    var quiet = new Driver.Conditions(0, writing.deadline());
    var figures = Testbed.describe("compare", testbed.setup()).put("name", name);
    turns.add(figures.put("turn", turns.size() + 1));
    session.beginTurn(turns.size());
    Result common = session.run(session.steady(Workload.REPEATED, commonRate, trial), writing);
    figures
        .put("common_p50_ms", common.waitMillis(0.5))
        .put("common_p99_ms", common.waitMillis(0.99));
    long repeatsBefore = session.repeats();
    Result fresh = saturate("fresh_", Workload.FRESH, trial, writing, figures);
    figures.put(
        "fresh_never_asked",
        1 - (double) (session.repeats() - repeatsBefore) / fresh.samples().size());
    saturate("no_writes_", Workload.REPEATED, trial, quiet, figures);
    Result small = saturate("small_", Workload.SMALL, trial, writing, figures);
    figures.put("small_cpu_ms_per_audit", small.cpuSeconds() * 1e3 / small.count(Outcome.COMPLETE));
    if (session.world().hasStandardRules()) {
      session.setPlain(true);
      saturate("plain_", Workload.REPEATED, trial, writing, figures);
      session.setPlain(false);
    }
    double capacity = saturate("", Workload.REPEATED, trial, writing, figures).throughput();
    findPeak(capacity, trial, figures);
    return figures;
  }

  /** Freezes or thaws the system's processes, so that it takes nothing from another's turn. */
  void setFrozen(boolean isFrozen) throws IOException {
    Shell.signal(
        isFrozen ? "STOP" : "CONT",
        testbed.deployment().processes().values().stream().flatMap(List::stream).toList());
  }

  private Result saturate(
      String prefix, Workload workload, Duration length, Driver.Conditions under, Figures figures)
      throws IOException, InterruptedException {
    double hits = -session.counter(CACHE_HITS);
    double misses = -session.counter(CACHE_MISSES);
    Result result = session.saturate(session.asks(workload), clients(), length, under);
    hits += session.counter(CACHE_HITS);
    misses += session.counter(CACHE_MISSES);
    if (hits + misses > 0) {
      figures.put(prefix + "cache_hit_percent", 100 * hits / (hits + misses));
    }
    figures.put(prefix + "capacity", result.throughput());
    figures.put(prefix + "cpu_us_per_row", result.cpuMicrosPerRow());
    figures.put(prefix + "saturated", new Figures().run(result));
    return result;
  }

  private void findPeak(double capacity, Duration trial, Figures figures)
      throws IOException, InterruptedException {
    var trials = new ArrayList<Figures>();
    figures.put("peak_rate", 0).put("trials", trials);
    for (int step = firstShare; step < SHARES.length && capacity > 0; step++) {
      double rate = SHARES[step] * capacity;
      Result result =
          session.run(session.steady(Workload.REPEATED, rate, trial), session.conditions());
      trials.add(new Figures().put("rate", rate).run(result));
      if (result.waitMillis(0.99) <= LIMIT_MILLIS) {
        figures.put("peak_rate", rate).put("peak_p99_ms", result.waitMillis(0.99));
        firstShare = Math.max(0, step - 1);
        return;
      }
    }
  }

  private int clients() {
    return CLIENTS_PER_CORE * testbed.setup().cores();
  }
}
