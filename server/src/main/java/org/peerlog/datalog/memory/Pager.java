package org.peerlog.datalog.memory;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Chooses which of an account's {@link Pages} leave the heap, by the clock algorithm.
 *
 * <p>Invariant: a page leaves only once the disk has it. If the disk is full, pages stay, and the
 * work ends as any does that outgrows its memory.
 */
final class Pager {
  /** An account may hold this share of the node's memory for requests before its pages leave. */
  private static final double USUAL_SHARE = 0.4;

  /** Pages may always hold this share, since work that has none can't get on. */
  private static final double LEAST_SHARE = 0.05;

  /**
   * And they leave once all accounts hold this share. It is a little under half, at which other
   * work would be told that memory is short.
   */
  private static final double NODES_SHARE = 15.0 / 32;

  /**
   * A log's pages leave sooner, since an account evicts only its own. They would otherwise keep the
   * room that another account's pages are used in.
   */
  private static final double NODES_SHARE_FOR_LOGS = 14.0 / 32;

  /** For each page that comes to the heap. */
  private static final int MOST_LOG_PAGES_LEAVING = 16;

  private final MemoryAccount memory;
  private final Queue<Pages.Page> onHeap = new ArrayDeque<>(0);
  private long heapBytes;

  /**
   * Those of logs that are full and have never left, oldest first. They are not among the others.
   */
  private final Queue<Pages.Page> ofLogs = new ArrayDeque<>(0);

  private long logBytes;

  Pager(MemoryAccount memory) {
    this.memory = memory;
  }

  /** Whether an array of that size may lie on the heap in one piece, where it must then stay. */
  boolean allowsWhole(long bytes) {
    return bytes <= (memory.isMemoryShort() ? LEAST_SHARE : USUAL_SHARE / 2) * limitBytes();
  }

  /** Likewise, with all else of the account's that can't leave, such as other tables. */
  boolean allowsWholeTable(long bytes) {
    long staying = Math.max(0, memory.reservedBytes() - heapBytes - logBytes);
    return allowsWhole(bytes <= Pages.PAGE_BYTES ? bytes : bytes + staying);
  }

  void add(Pages.Page page) {
    onHeap.add(page);
    heapBytes += page.length;
  }

  void addOfLog(Pages.Page page) {
    ofLogs.add(page);
    logBytes += page.length;
  }

  /** Frees more room than is wanted, so that an account shrinks when others grow. */
  void makeRoom(int wantedBytes) {
    for (int left = MOST_LOG_PAGES_LEAVING;
        left > 0 && !ofLogs.isEmpty() && holdsMoreThan(NODES_SHARE_FOR_LOGS);
        left--) {
      if (!ofLogs.element().evict()) {
        return;
      }
      logBytes -= ofLogs.remove().length;
    }
    long least = Math.max(heapBytes - 2L * wantedBytes, (long) (LEAST_SHARE * limitBytes()));
    while (heapBytes > least && holdsMoreThan(NODES_SHARE)) {
      Pages.Page oldest = onHeap.element();
      if (oldest.wasUsed()) {
        onHeap.add(onHeap.remove());
      } else if (oldest.evict()) {
        heapBytes -= onHeap.remove().length;
      } else {
        return;
      }
    }
  }

  private boolean holdsMoreThan(double nodesShare) {
    return memory.share() > USUAL_SHARE || memory.budget.heldBytes() > nodesShare * limitBytes();
  }

  private long limitBytes() {
    return memory.budget.limitBytes();
  }
}
