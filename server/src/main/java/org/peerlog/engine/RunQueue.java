package org.peerlog.engine;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Whose turn it is. A site that has just been given work goes before those that used up a slice, as
 * in fair queueing, so a small audit's sixty hops do not each wait behind a large one. The large
 * ones still get every other turn's worth of fuel.
 */
final class RunQueue {
  private final ArrayDeque<Residence> fresh = new ArrayDeque<>();
  private final ArrayDeque<Residence> backlog = new ArrayDeque<>();
  private final long sliceFuel;
  private long freshFuel;

  RunQueue(int sliceFuel) {
    this.sliceFuel = sliceFuel;
  }

  void add(Residence residence, boolean isFresh) {
    if (!residence.isQueued) {
      residence.isQueued = true;
      (isFresh ? fresh : backlog).add(residence);
    }
  }

  @Nullable Residence next() {
    boolean backlogsTurn = !backlog.isEmpty() && (fresh.isEmpty() || freshFuel >= 2 * sliceFuel);
    Residence next = backlogsTurn ? backlog.poll() : fresh.poll();
    if (backlogsTurn) {
      freshFuel = -sliceFuel;
    }
    if (next != null) {
      next.isQueued = false;
    }
    return next;
  }

  void spent(long fuel) {
    freshFuel += fuel;
  }

  boolean isEmpty() {
    return fresh.isEmpty() && backlog.isEmpty();
  }
}
