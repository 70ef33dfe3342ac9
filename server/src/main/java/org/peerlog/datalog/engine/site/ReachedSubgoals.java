package org.peerlog.datalog.engine.site;

import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.value.Row;

/**
 * The subgoals of a walk that one attempt has met on this node, by their hashes, and up to a bound.
 *
 * <p>Invariant: no answer rests on it. If a node fails to follow a call, the origin makes that
 * call, and if it follows one twice, the origin drops the second record.
 */
final class ReachedSubgoals {
  private static final int MOST_SLOTS = 1 << 19;
  private static final int FIRST_SLOTS = 64;

  private final long seed;
  private final MemoryAccount memory;

  /** An open table that is at most half full. Zero marks a free slot. */
  private long[] slots = {};

  private int size;

  /**
   * @param seed secret, so that no member can aim at one slot
   */
  ReachedSubgoals(long seed, MemoryAccount memory) {
    this.seed = seed;
    this.memory = memory;
  }

  /** Returns false if it had the subgoal, or has no room for it. */
  boolean add(int peer, Row binding) {
    if (2 * size == slots.length && !grow()) {
      return false;
    }
    long hash = hashOf(peer, binding);
    int at = slotOf(hash);
    if (slots[at] != 0) {
      return false;
    }
    slots[at] = hash;
    size++;
    return true;
  }

  boolean contains(int peer, Row binding) {
    return size > 0 && slots[slotOf(hashOf(peer, binding))] != 0;
  }

  private long hashOf(int peer, Row binding) {
    return binding.hash(seed + peer) | 1;
  }

  private int slotOf(long hash) {
    int mask = slots.length - 1;
    int at = (int) (hash >>> Integer.SIZE) & mask;
    while (slots[at] != 0 && slots[at] != hash) {
      at = (at + 1) & mask;
    }
    return at;
  }

  private boolean grow() {
    long[] old = slots;
    if (old.length == MOST_SLOTS) {
      return false;
    }
    int length = Math.clamp(4L * old.length, FIRST_SLOTS, MOST_SLOTS);
    memory.reserve((long) Long.BYTES * length);
    slots = new long[length];
    for (long hash : old) {
      if (hash != 0) {
        slots[slotOf(hash)] = hash;
      }
    }
    memory.release((long) Long.BYTES * old.length);
    return true;
  }
}
