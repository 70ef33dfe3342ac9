package org.peerlog.bench.report;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import com.fasterxml.jackson.annotation.JsonValue;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;

/** Turns a result into named figures. A wait that falls among the misses is null. */
public final class Figures {
  private static final int REASONS_SHOWN = 5;

  private final Map<String, @Nullable Object> figures = new LinkedHashMap<>();

  public Figures put(String name, double value) {
    figures.put(name, rounded(value));
    return this;
  }

  public Figures put(String name, long value) {
    figures.put(name, value);
    return this;
  }

  public Figures put(String name, Object value) {
    figures.put(name, value);
    return this;
  }

  @JsonValue
  public Map<String, @Nullable Object> asMap() {
    return figures;
  }

  /** Outcomes and waits, the work for each answer, the writes, and what the processes used. */
  public Figures run(Result result) {
    List<Sample> all = result.samples();
    waits(all);
    long admitted = all.stream().filter(Sample::isAdmitted).count();
    long onTime = all.stream().filter(s -> s.waitMillis() <= result.deadlineMillis()).count();
    put("seconds", result.seconds());
    put("elapsed_s", result.elapsedSeconds());
    put("goodput", result.goodput());
    put("admitted", (double) admitted / all.size());
    put("admitted_count", admitted);
    put("missed", admitted - onTime);
    put("admitted_on_time", (double) onTime / admitted);
    List<Sample> refusals = all.stream().filter(s -> s.outcome() == Outcome.BUSY).toList();
    put("refused_late", refusals.stream().filter(Sample::isAdmitted).count());
    put("refused_within_1s", mean(refusals, s -> s.isAdmitted() ? 0 : 1));
    List<Sample> hits = all.stream().filter(Sample::hit).toList();
    put("complete_p99_ms", quantile(values(hits, Sample::waitMillis), 0.99));
    put("complete_max_ms", quantile(values(hits, Sample::waitMillis), 1));
    put("rows_p50", quantile(values(hits, Sample::rows), 0.5));
    put("rows_p99", quantile(values(hits, Sample::rows), 0.99));
    put("hops_p50", quantile(values(hits, Sample::hops), 0.5));
    put("hops_p99", quantile(values(hits, Sample::hops), 0.99));
    long inBound = hits.stream().filter(s -> s.waitMillis() <= 600 + 40 * s.hops()).count();
    put("within_wide_area_bound", (double) inBound / all.size());
    work(hits);
    int[] writes = result.writing().waitMillis();
    put("writes_per_s", writes.length / result.elapsedSeconds());
    put("write_p50_ms", quantile(Arrays.stream(writes).asDoubleStream(), 0.5));
    put("write_p99_ms", quantile(Arrays.stream(writes).asDoubleStream(), 0.99));
    put("writes_failed", result.writing().failed());
    put("driver_lag_p99_ms", quantile(values(all, s -> s.timing().lagMicros() / 1e3), 0.99));
    return usage(result, hits.size());
  }

  /** How the questions ended, and their waits with misses counted as endless. */
  public Figures waits(List<Sample> samples) {
    put("sent", samples.size());
    for (Outcome outcome : Outcome.values()) {
      long count = samples.stream().filter(sample -> sample.outcome() == outcome).count();
      put(outcome.name().toLowerCase(Locale.ROOT), count);
    }
    put("p50_ms", quantile(values(samples, Sample::waitMillis), 0.5));
    put("p90_ms", quantile(values(samples, Sample::waitMillis), 0.9));
    put("p99_ms", quantile(values(samples, Sample::waitMillis), 0.99));
    put("max_ms", quantile(values(samples, Sample::waitMillis), 1));
    var reasons = new LinkedHashMap<String, Long>();
    samples.stream()
        .filter(sample -> !sample.why().isEmpty())
        .collect(groupingBy(Sample::why, counting()))
        .entrySet()
        .stream()
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .limit(REASONS_SHOWN)
        .forEach(reason -> reasons.put(reason.getKey(), reason.getValue()));
    return reasons.isEmpty() ? this : put("reasons", reasons);
  }

  /** The mean size and cost of complete answers, and the data moved against the facts needed. */
  public Figures work(List<Sample> samples) {
    List<Sample> hits = samples.stream().filter(Sample::hit).toList();
    double needed = mean(hits, Sample::factsNeeded);
    put("rows", mean(hits, Sample::rows));
    put("facts_needed", needed);
    put("hops", mean(hits, Sample::hops));
    if (hits.stream().anyMatch(hit -> !hit.work().equals(Work.NONE))) {
      put("messages", mean(hits, hit -> hit.work().messages()));
      put("bytes", mean(hits, hit -> hit.work().bytes()));
      put("facts_read_ratio", mean(hits, hit -> hit.work().factsRead()) / needed);
      put("tuples_shipped_ratio", mean(hits, hit -> hit.work().tuplesShipped()) / needed);
      put("confirmed", mean(hits, hit -> hit.work().confirmed()));
    }
    return this;
  }

  /**
   * A row for every {@code step} seconds, by when questions were due. Those whose origin was on one
   * of the {@code failed} nodes are counted apart.
   */
  public Figures timeline(Result result, int step, Set<String> failed) {
    Map<Long, List<Sample>> buckets =
        result.samples().stream()
            .collect(groupingBy(sample -> sample.timing().dueMicros() / 1_000_000 / step));
    List<Usage.Second> seconds = result.usage().seconds();
    var rows = new ArrayList<Figures>();
    for (int from = 0; from < result.seconds(); from += step) {
      List<Sample> due = buckets.getOrDefault((long) from / step, List.of());
      List<Sample> others = due.stream().filter(s -> !failed.contains(s.node())).toList();
      Figures row = new Figures().put("second", from).waits(others);
      if (!failed.isEmpty()) {
        List<Sample> own = due.stream().filter(s -> failed.contains(s.node())).toList();
        row.put("failed_origin_sent", own.size());
        row.put("failed_origin_complete", own.stream().filter(Sample::hit).count());
      }
      if (from + step <= seconds.size()) {
        List<Usage.Second> used = seconds.subList(from, from + step);
        row.put("cores", mean(used, Usage.Second::cpuSeconds));
        row.put("rss_mib", used.getLast().residentMib());
        row.put("threads", used.getLast().threads());
        row.put("files", used.getLast().files());
      }
      rows.add(row);
    }
    return put("timeline", rows);
  }

  private Figures usage(Result result, int answers) {
    Usage usage = result.usage();
    put("driver_cpu_s", usage.driverCpuSeconds());
    if (usage.cpuSeconds().isEmpty()) {
      return this;
    }
    double[] nodes = usage.cpuSeconds().values().stream().mapToDouble(cpu -> cpu).toArray();
    put("nodes_measured", nodes.length);
    put("cpu_s", result.cpuSeconds());
    put("cpu_ms_per_audit", result.cpuSeconds() * 1e3 / answers);
    put("cpu_us_per_row", result.cpuMicrosPerRow());
    put(
        "busiest_node",
        usage.cpuSeconds().entrySet().stream()
            .max(Map.Entry.comparingByValue())
            .orElseThrow()
            .getKey());
    put("busiest_node_cpu_s", quantile(DoubleStream.of(nodes), 1));
    put("median_node_cpu_s", quantile(DoubleStream.of(nodes), 0.5));
    put("rss_mib", quantile(values(usage.seconds(), Usage.Second::residentMib), 1));
    put("threads", quantile(values(usage.seconds(), Usage.Second::threads), 1));
    return put("files", quantile(values(usage.seconds(), Usage.Second::files), 1));
  }

  /** By nearest rank, so it is always a value that occurred. */
  static double quantile(DoubleStream values, double quantile) {
    double[] sorted = values.sorted().toArray();
    int rank = (int) Math.ceil(quantile * sorted.length - 1e-9);
    return sorted.length == 0 ? Double.NaN : sorted[Math.max(0, rank - 1)];
  }

  private static <T> DoubleStream values(List<T> items, ToDoubleFunction<T> value) {
    return items.stream().mapToDouble(value);
  }

  private static <T> double mean(List<T> items, ToDoubleFunction<T> value) {
    return values(items, value).average().orElse(Double.NaN);
  }

  private static @Nullable Number rounded(double value) {
    if (!Double.isFinite(value)) {
      return null;
    }
    if (value == Math.rint(value) || Math.abs(value) >= 10_000) {
      return Math.round(value);
    }
    return BigDecimal.valueOf(value).round(new MathContext(4)).doubleValue();
  }
}
