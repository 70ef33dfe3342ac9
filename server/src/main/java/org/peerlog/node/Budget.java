package org.peerlog.node;

import org.peerlog.config.NodeFolder;
import org.peerlog.config.Setting;
import org.peerlog.config.Settings;
import org.peerlog.http.exchange.HttpLimits;
import org.peerlog.node.query.Workers;
import org.peerlog.store.StoreSettings;

/**
 * Divides a process's cores and memory among its parts, where the configuration leaves that open.
 * It starts from the JVM's limits and not the machine's, since nodes may share a machine.
 */
final class Budget {
  private static final long HEAP_PER_UPLOAD_BYTES = 128 << 20;
  private static final long MOST_FOR_STORES_BYTES = 1 << 30;

  private static final long MOST_FOR_CACHE_BYTES = 2L << 30;

  private final NodeFolder folder;
  private final long heapBytes = Runtime.getRuntime().maxMemory();
  private final int cores = Runtime.getRuntime().availableProcessors();

  Budget(NodeFolder folder) {
    this.folder = folder;
  }

  StoreSettings stores() {
    return new StoreSettings(
        bytes(Settings.STORE_MEMORY, Math.min(heapBytes / 3 * 2, MOST_FOR_STORES_BYTES)),
        folder.get(Settings.STORE_FACT_CACHE),
        folder.get(Settings.STORE_RETENTION),
        folder.get(Settings.STORE_LOG));
  }

  Workers.Settings workers() {
    return new Workers.Settings(
        threads(Settings.QUERY_THREADS, cores),
        bytes(Settings.QUERY_MEMORY, heapBytes / 2),
        bytes(Settings.QUERY_CACHE, Math.min(heapBytes / 5, MOST_FOR_CACHE_BYTES)),
        folder.get(Settings.QUERY_SORT_ABOVE));
  }

  HttpLimits http() {
    return new HttpLimits(
        threads(Settings.HTTP_THREADS, Math.ceilDiv(cores, 4)),
        folder.get(Settings.HTTP_CONNECTIONS),
        Math.clamp(folder.get(Settings.HTTP_BODY), 0, 1 << 30),
        bytes(Settings.HTTP_BACKLOG, heapBytes / 5),
        Math.clamp(heapBytes / HEAP_PER_UPLOAD_BYTES, 2, 2 * cores + 2),
        folder.get(Settings.HTTP_PATIENCE));
  }

  private int threads(Setting<Integer> setting, int fallback) {
    int chosen = folder.get(setting);
    return chosen != 0 ? chosen : fallback;
  }

  private long bytes(Setting<Long> setting, long fallback) {
    long chosen = folder.get(setting);
    return chosen != 0 ? chosen : fallback;
  }
}
