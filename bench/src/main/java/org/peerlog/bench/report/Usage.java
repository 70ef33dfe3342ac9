package org.peerlog.bench.report;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What the system's processes used during a run.
 *
 * @param cpuSeconds for each node
 */
public record Usage(Map<String, Double> cpuSeconds, double driverCpuSeconds, List<Second> seconds) {
  /** One second, summed over the processes. */
  public record Second(double cpuSeconds, long residentMib, long threads, long files) {
    Second plus(Second other) {
      return new Second(
          cpuSeconds + other.cpuSeconds,
          residentMib + other.residentMib,
          threads + other.threads,
          files + other.files);
    }
  }

  /** Adds another machine's; two drivers on one machine saw the same nodes, which count once. */
  Usage plus(Usage other) {
    double drivers = driverCpuSeconds + other.driverCpuSeconds;
    if (cpuSeconds.keySet().containsAll(other.cpuSeconds.keySet())) {
      return new Usage(cpuSeconds, drivers, seconds);
    }
    var nodes = new TreeMap<>(cpuSeconds);
    nodes.putAll(other.cpuSeconds);
    var sums = new ArrayList<Second>();
    for (int i = 0; i < Math.min(seconds.size(), other.seconds.size()); i++) {
      sums.add(seconds.get(i).plus(other.seconds.get(i)));
    }
    return new Usage(nodes, drivers, sums);
  }
}
