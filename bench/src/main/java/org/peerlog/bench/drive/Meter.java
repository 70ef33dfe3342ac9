package org.peerlog.bench.drive;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.peerlog.bench.report.Usage;

/** Reads from /proc, each second, what the system's processes on this machine use. */
final class Meter {
  private static final double TICKS_PER_SECOND = 100;

  private final Supplier<Map<String, List<Long>>> processes;
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private final Map<Long, Long> ticks = new HashMap<>();
  private final Map<String, Double> cpuSeconds = new TreeMap<>();
  private final List<Usage.Second> seconds = new ArrayList<>();
  private final long ownTicks = ownTicks();

  Meter(Supplier<Map<String, List<Long>>> processes) {
    this.processes = processes;
  }

  void start() {
    sample();
    cpuSeconds.clear();
    seconds.clear();
    var _ = timer.scheduleAtFixedRate(this::sample, 1, 1, TimeUnit.SECONDS);
  }

  Usage stop() {
    timer.close();
    sample();
    return new Usage(cpuSeconds, (ownTicks() - ownTicks) / TICKS_PER_SECOND, seconds);
  }

  private synchronized void sample() {
    double cpu = 0;
    long privateKib = 0;
    long sharedKib = 0;
    long threads = 0;
    long files = 0;
    for (var node : processes.get().entrySet()) {
      for (long pid : node.getValue()) {
        Path folder = Path.of("/proc", Long.toString(pid));
        try (Stream<Path> handles = Files.list(folder.resolve("fd"))) {
          long now = ticks(folder);
          double used = (now - ticks.getOrDefault(pid, 0L)) / TICKS_PER_SECOND;
          ticks.put(pid, now);
          cpuSeconds.merge(node.getKey(), used, Double::sum);
          cpu += used;
          List<String> status = Files.readAllLines(folder.resolve("status"));
          privateKib += field(status, "RssAnon:") + field(status, "RssFile:");
          sharedKib = Math.max(sharedKib, field(status, "RssShmem:"));
          threads += field(status, "Threads:");
          files += handles.count();
        } catch (IOException | UncheckedIOException _) {
          // The process has ended, as some runs intend.
        }
      }
    }
    seconds.add(new Usage.Second(cpu, (privateKib + sharedKib) / 1024, threads, files));
  }

  private static long ownTicks() {
    try {
      return ticks(Path.of("/proc/self"));
    } catch (IOException _) {
      return 0; // Not Linux: the figures for CPU stay at zero.
    }
  }

  private static long ticks(Path folder) throws IOException {
    String stat = Files.readString(folder.resolve("stat"));
    String[] afterName = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
    return Long.parseLong(afterName[11]) + Long.parseLong(afterName[12]);
  }

  private static long field(List<String> status, String name) {
    return status.stream()
        .filter(line -> line.startsWith(name))
        .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
        .sum();
  }
}
