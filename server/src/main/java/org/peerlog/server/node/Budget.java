package org.peerlog.server.node;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.peerlog.datalog.engine.evaluation.RecordTokens;
import org.peerlog.datalog.engine.kept.KeptStore;
import org.peerlog.datalog.engine.path.Hints;
import org.peerlog.datalog.engine.path.PathSettings;
import org.peerlog.datalog.memory.MemoryBudget;
import org.peerlog.datalog.store.StoreSettings;
import org.peerlog.peer.config.NodeFolder;
import org.peerlog.peer.config.Setting;
import org.peerlog.peer.config.Settings;
import org.peerlog.peer.process.OpenFiles;
import org.peerlog.server.http.exchange.HttpLimits;
import org.peerlog.server.node.query.Workers;
import org.peerlog.supply.rules.SupplyLoops;

/**
 * Divides a process's cores and memory among its parts, where the configuration leaves that open.
 * It starts from the JVM's limits and not the machine's, since nodes may share a machine.
 */
final class Budget {
  private static final long HEAP_PER_UPLOAD_BYTES = 128 << 20;
  private static final long MOST_FOR_STORES_BYTES = 1 << 30;

  private static final long MOST_FOR_CACHE_BYTES = 2L << 30;

  private static final long MOST_KEPT_BYTES = 8L << 30;

  /** An open connection may hold an unfinished header, and buffers that no request pays for. */
  private static final long HEAP_PER_CONNECTION_BYTES = 128 << 10;

  private static final int MOST_CONNECTIONS = 10_000;

  private final NodeFolder folder;
  private final MemoryBudget requests;
  private final SpillFiles spillFiles;
  private final long heapBytes = Runtime.getRuntime().maxMemory();
  private final int cores = Runtime.getRuntime().availableProcessors();

  Budget(NodeFolder folder, Path data) {
    this.folder = folder;
    long requestBytes = bytes(Settings.REQUEST_MEMORY, heapBytes / 2);
    this.spillFiles = new SpillFiles(data, bytes(Settings.REQUEST_SPILL, 4 * requestBytes));
    this.requests = new MemoryBudget(requestBytes, spillFiles);
  }

  MemoryBudget requests() {
    return requests;
  }

  long spilledBytes() {
    return spillFiles.usedBytes();
  }

  StoreSettings stores() {
    return new StoreSettings(
        bytes(Settings.STORE_MEMORY, Math.min(heapBytes / 3 * 2, MOST_FOR_STORES_BYTES)),
        /* factCache= */ true,
        folder.get(Settings.STORE_RETENTION),
        folder.get(Settings.STORE_LOG));
  }

  PathSettings paths() {
    Duration retention = folder.get(Settings.STORE_RETENTION);
    return new PathSettings(
        bytes(Settings.PATHS_MEMORY, heapBytes / 12),
        PathSettings.USUAL_DEEP,
        Collections.max(List.of(retention, PathSettings.LEAST_LIFETIME)),
        Set.copyOf(folder.get(Settings.PATHS_OPT_OUT)),
        SupplyLoops.PROBE_STARTS,
        folder.get(Settings.PATHS_PROBE));
  }

  KeptStore.Settings kept(long seed) {
    return new KeptStore.Settings(
        bytes(Settings.KEPT_DISK, Math.min(heapBytes, MOST_KEPT_BYTES)),
        heapBytes / 16,
        seed,
        SupplyLoops.RECORD_ALIASES);
  }

  Workers.Settings workers(Hints hints, KeptStore kept) {
    return new Workers.Settings(
        number(Settings.QUERY_THREADS, cores),
        requests,
        bytes(Settings.QUERY_CACHE, Math.min(heapBytes / 5, MOST_FOR_CACHE_BYTES)),
        folder.get(Settings.QUERY_SORT_ABOVE),
        hints,
        new RecordTokens(
            Math.min(bytes(Settings.CONFIRM_MEMORY, heapBytes / 8), heapBytes / 2),
            Set.copyOf(folder.get(Settings.CONFIRM_OPT_OUT))),
        kept);
  }

  HttpLimits http() {
    return new HttpLimits(
        number(Settings.HTTP_THREADS, Math.ceilDiv(cores, 4)),
        number(Settings.HTTP_CONNECTIONS, connections()),
        Math.clamp(folder.get(Settings.HTTP_BODY), 0, 1 << 30),
        Math.clamp(heapBytes / HEAP_PER_UPLOAD_BYTES, 2, 2 * cores + 2),
        folder.get(Settings.HTTP_PATIENCE));
  }

  /** Half of the process's file descriptors are left for links and stores. */
  private int connections() {
    return OpenFiles.share(
        2, Math.clamp(heapBytes / HEAP_PER_CONNECTION_BYTES, 1, MOST_CONNECTIONS));
  }

  private int number(Setting<Integer> setting, int fallback) {
    int chosen = folder.get(setting);
    return chosen != 0 ? chosen : fallback;
  }

  private long bytes(Setting<Long> setting, long fallback) {
    long chosen = folder.get(setting);
    return chosen != 0 ? chosen : fallback;
  }
}
