package org.peerlog.bench.report;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Everything that one driver saw in one run, or several together.
 *
 * @param seconds the length of the schedule
 * @param elapsedSeconds until the last question ended
 */
public record Result(
    double seconds,
    double elapsedSeconds,
    long deadlineMillis,
    List<Sample> samples,
    Writing writing,
    Usage usage) {

  /** The wait of each acknowledged write from when it was due, and how many others there were. */
  public record Writing(int[] waitMillis, long failed) {}

  /** Combines two shards of one run. */
  public Result plus(Result other) {
    int[] waits =
        IntStream.concat(Arrays.stream(writing.waitMillis), Arrays.stream(other.writing.waitMillis))
            .toArray();
    return new Result(
        Math.max(seconds, other.seconds),
        Math.max(elapsedSeconds, other.elapsedSeconds),
        deadlineMillis,
        Stream.concat(samples.stream(), other.samples.stream()).toList(),
        new Writing(waits, writing.failed + other.writing.failed),
        usage.plus(other.usage));
  }

  public long count(Outcome outcome) {
    return samples.stream().filter(sample -> sample.outcome() == outcome).count();
  }

  /** Over all questions sent; infinite if it falls among the misses. */
  public double waitMillis(double quantile) {
    return Figures.quantile(samples.stream().mapToDouble(Sample::waitMillis), quantile);
  }

  /** Right answers a second that came before the schedule's end, so that the tail is left out. */
  public double throughput() {
    return samples.stream()
            .filter(
                s -> s.hit() && s.timing().dueMicros() + s.timing().waitMicros() <= seconds * 1e6)
            .count()
        / seconds;
  }

  /** All that the system's processes used, for the writes too. */
  public double cpuSeconds() {
    return usage.cpuSeconds().values().stream().mapToDouble(cpu -> cpu).sum();
  }

  public double cpuMicrosPerRow() {
    return cpuSeconds() * 1e6 / samples.stream().filter(Sample::hit).mapToLong(Sample::rows).sum();
  }

  /**
   * Right answers a second that came within their deadline. The time taken to drain a backlog
   * counts, or a system that only queues would seem to keep up.
   */
  public double goodput() {
    return samples.stream().filter(s -> s.waitMillis() <= deadlineMillis).count() / elapsedSeconds;
  }
}
