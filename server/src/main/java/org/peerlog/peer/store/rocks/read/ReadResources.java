package org.peerlog.peer.store.rocks.read;

import com.github.benmanes.caffeine.cache.Cache;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntSupplier;
import org.peerlog.datalog.store.StoreSettings;
import org.peerlog.peer.process.LowPriority;
import org.peerlog.peer.store.rocks.facts.Scan;

/** The memory and the threads that a node's copies share for reading. Safe for any thread. */
public final class ReadResources implements AutoCloseable {
  /** Indexes of up to this many stored bytes are copied in a second or two. */
  public static final long SMALL_BUILD_BYTES = 32 << 20;

  /** Loads often come in a row, and each would spoil a file that was built after the last. */
  static final Duration LULL = Duration.ofSeconds(10);

  private final StoreSettings settings;
  private final IntSupplier openCopies;
  private final Cache<ScanCache.Key, Scan> scans;
  private final AtomicLong copyNumbers = new AtomicLong();
  private long loadedBytes;
  private volatile long lastLoadNanos = System.nanoTime();

  private final ExecutorService smallBuilds =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("store-indexer").daemon().factory());
  private final ExecutorService largeBuilds =
      Executors.newSingleThreadExecutor(LowPriority.threads("store-indexer-large"));

  public ReadResources(StoreSettings settings, IntSupplier openCopies) {
    this.settings = settings;
    this.openCopies = openCopies;
    this.scans = ScanCache.newSharedCache(settings.factCache() ? heapBytes() / 2 : 0);
  }

  private long heapBytes() {
    return Math.min(settings.memoryBytes() / 8, Runtime.getRuntime().maxMemory() / 8);
  }

  /** The heap that one copy's {@link ChangeFeed} may take. */
  public long feedBytes() {
    return heapBytes() / 2 / Math.max(1, openCopies.getAsInt());
  }

  /** How much of one {@link HashIndex} may be directory, which is always in memory. */
  long directoryBytes() {
    return 1 + settings.memoryBytes() / 8 / Math.max(1, openCopies.getAsInt());
  }

  void noteLoad() {
    lastLoadNanos = System.nanoTime();
  }

  boolean haveLoadsCeased(long nowNanos) {
    return nowNanos - lastLoadNanos > LULL.toNanos();
  }

  boolean allowsHashIndexes() {
    return settings.factCache();
  }

  Cache<ScanCache.Key, Scan> scans() {
    return scans;
  }

  long newCopyNumber() {
    return copyNumbers.incrementAndGet();
  }

  /** Says how much of a file may be kept in memory. */
  synchronized long reserveForFile(long leastBytes, long mostBytes) {
    long bytes = Math.clamp(settings.memoryBytes() / 2 - loadedBytes, leastBytes, mostBytes);
    loadedBytes += bytes;
    return bytes;
  }

  synchronized void releaseFromFile(long bytes) {
    loadedBytes -= bytes;
  }

  /**
   * @param storedBytes how much of a database the task will read
   */
  void inBackground(long storedBytes, Runnable task) {
    try {
      (storedBytes <= SMALL_BUILD_BYTES ? smallBuilds : largeBuilds).execute(task);
    } catch (RejectedExecutionException _) {
      // The node is stopping.
    }
  }

  @Override
  public void close() {
    smallBuilds.close();
    largeBuilds.close();
  }
}
