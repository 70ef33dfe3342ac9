package org.peerlog.cli.cluster;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.Locale;

/**
 * Divides a machine among the nodes on it. Left alone, each JVM would size itself for all of it.
 */
record MachineShare(int cores, long memoryBytes) {
  private static final long MIN_HEAP_BYTES = 256L << 20;

  /** In a small heap, a query's tables outlive the young space and are copied again and again. */
  private static final long MAX_INITIAL_HEAP_BYTES = 3L << 30;

  /** Load is uneven, so a busy node may use the cores that its neighbours leave idle. */
  private static final int OVERBOOKING = 2;

  /** As for a lone node: half for the heap, half for RocksDB and the page cache. */
  private static final double HEAP_PERCENT = 50;

  static MachineShare ofThisMachine() {
    return new MachineShare(
        Runtime.getRuntime().availableProcessors(),
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize());
  }

  /** In percentages, so that an {@code -Xmx} from the user wins wherever it stands. */
  String javaOptions(int nodes) {
    double heap = Math.min(Math.max(HEAP_PERCENT / nodes, percent(MIN_HEAP_BYTES)), HEAP_PERCENT);
    return String.format(
        Locale.ROOT,
        "-XX:ActiveProcessorCount=%d -XX:MaxRAMPercentage=%.3f -XX:InitialRAMPercentage=%.3f",
        Math.min(cores, Math.ceilDiv(OVERBOOKING * cores, nodes)),
        heap,
        Math.min(heap / 2, percent(MAX_INITIAL_HEAP_BYTES)));
  }

  private double percent(long bytes) {
    return 100.0 * bytes / memoryBytes;
  }
}
