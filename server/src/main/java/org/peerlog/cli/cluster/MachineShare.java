package org.peerlog.cli.cluster;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.Locale;

/**
 * Divides a machine among the nodes on it. Left alone, each JVM would size itself for all of it.
 */
record MachineShare(int cores, long memoryBytes) {
  private static final long MIN_HEAP_BYTES = 256L << 20;

  /** As for a lone node: half for the heap, half for RocksDB and the page cache. */
  private static final double HEAP_PERCENT = 50;

  static MachineShare ofThisMachine() {
    return new MachineShare(
        Runtime.getRuntime().availableProcessors(),
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize());
  }

  /** In percentages, so that an {@code -Xmx} from the user wins wherever it stands. */
  String javaOptions(int nodes) {
    double heap = Math.max(HEAP_PERCENT / nodes, 100.0 * MIN_HEAP_BYTES / memoryBytes);
    return String.format(
        Locale.ROOT,
        "-XX:ActiveProcessorCount=%d -XX:MaxRAMPercentage=%.3f -XX:InitialRAMPercentage=%.3f",
        Math.ceilDiv(cores, nodes),
        Math.min(heap, HEAP_PERCENT),
        Math.min(heap, HEAP_PERCENT) / 32);
  }
}
