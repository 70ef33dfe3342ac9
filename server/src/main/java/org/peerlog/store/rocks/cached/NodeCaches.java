package org.peerlog.store.rocks.cached;

import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import org.peerlog.store.cache.FactCache;
import org.peerlog.store.cache.table.HeapBudget;
import org.peerlog.store.rocks.database.Database;

/** The memory and the threads that the caches of all a node's copies share. */
public final class NodeCaches implements AutoCloseable {
  /** A pack of up to this many stored bytes takes a second or two, and soon pays for itself. */
  private static final long SMALL_PACK_BYTES = 32 << 20;

  private final FactCache facts;
  private final HeapBudget room;
  private final ExecutorService prompt =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("store-packer").daemon().factory());
  private final ExecutorService patient =
      Executors.newSingleThreadExecutor(LowPriority.threads("store-packer-large"));

  public NodeCaches(long heapBytes) {
    facts = new FactCache(heapBytes / 4);
    room = new HeapBudget(heapBytes - heapBytes / 4);
  }

  /**
   * @param scratch for files, which are litter once the process has ended
   */
  public ReadCache open(Database database, Path scratch) {
    var indexBuilder = new HashIndexBuilder(database, this, scratch);
    return new ReadCache(
        indexBuilder, new BucketCache(database, facts, indexBuilder), new ScanCache(facts));
  }

  HeapBudget room() {
    return room;
  }

  /**
   * @param storedBytes how much of a database the task will read
   */
  void inBackground(long storedBytes, Runnable task) {
    try {
      (storedBytes <= SMALL_PACK_BYTES ? prompt : patient).execute(task);
    } catch (RejectedExecutionException _) {
      // The node is stopping.
    }
  }

  @Override
  public void close() {
    prompt.close();
    patient.close();
  }
}
