package org.peerlog.peer.store.rocks;

import java.util.concurrent.Semaphore;
import org.peerlog.datalog.store.StoreFailedException;
import org.peerlog.datalog.store.Write;

/**
 * The memory that all of a node's stores may use at once to apply entries. A replica can't refuse
 * what its primary has logged, so an append waits for its turn instead. Safe for many threads.
 *
 * <p>Invariant: the appends under way weigh no more than the capacity together, by {@link
 * Write#bytesToSave}. One that weighs more runs alone, and is applied a slice at a time.
 */
final class AppendBudget {
  /** An append this small does not wait behind large ones. Only the threads bound their number. */
  private static final long SMALL_BYTES = 512 << 10;

  private static final long USUAL_SLICE_BYTES = 8 << 20;

  /** Each gathers a slice of rows before it asks for room to save them. */
  private static final int BUILDS_AT_ONCE = 16;

  private final Semaphore builds = new Semaphore(BUILDS_AT_ONCE, /* fair= */ true);
  private final long capacityBytes;
  private final long sliceBytes;
  private final Semaphore freeKib;
  private volatile boolean isAbandoned;

  AppendBudget(long capacityBytes, long sliceBytes) {
    this.capacityBytes = capacityBytes;
    this.sliceBytes = sliceBytes;
    this.freeKib = new Semaphore(kib(capacityBytes), /* fair= */ true);
  }

  static AppendBudget ofThisHeap() {
    return new AppendBudget(Runtime.getRuntime().maxMemory() / 5, USUAL_SLICE_BYTES);
  }

  /** How much of a large entry is in the heap at once. */
  long sliceBytes() {
    return sliceBytes;
  }

  /** The heaviest entry that is applied in one piece. A chunk of a CSV load is no heavier. */
  long unslicedBytes() {
    return 4 * sliceBytes;
  }

  /** Earlier releases let one write have a fifth of the heap, and logs may still hold those. */
  long heaviestEntryBytes() {
    return Math.max(Write.MOST_BYTES_TO_SAVE, capacityBytes);
  }

  /** Waits until there is room for the work, which must not ask for more. */
  void run(long bytes, Runnable work) {
    if (bytes <= SMALL_BYTES) {
      work.run();
      return;
    }
    int kib = kib(Math.min(bytes, capacityBytes));
    freeKib.acquireUninterruptibly(kib);
    try {
      work.run();
    } finally {
      freeKib.release(kib);
    }
  }

  /** Waits for a turn to build an index. The work may {@link #run} its parts. */
  void build(Runnable work) {
    builds.acquireUninterruptibly();
    try {
      work.run();
    } finally {
      builds.release();
    }
  }

  void abandon() {
    isAbandoned = true;
  }

  /** For work that can take minutes, at each place where it may end. */
  void checkWanted() {
    if (isAbandoned) {
      throw new StoreFailedException("its node is shutting down", null);
    }
  }

  private static int kib(long bytes) {
    return Math.toIntExact(bytes >> 10);
  }
}
