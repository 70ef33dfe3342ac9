package org.peerlog.datalog.engine.collection;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.memory.SpillSpace;

/**
 * The slots of a hash table with linear probing, on the disk while that has room, and otherwise on
 * the heap. An empty slot is 0. The bits of a slot from {@code hashShift} up say where it belongs.
 */
final class SpilledSlots {
  private static final int FIRST_SLOTS = 16;

  /** So many neighbours are read together, since a probe goes on to them. */
  private static final int WINDOW_SLOTS = 16;

  private final MemoryAccount memory;
  private final int hashShift;
  private SpillSpace.@Nullable Extent extent;

  /** The slots from {@link #windowStart} on. With no extent, it has them all. */
  private ByteBuffer window = ByteBuffer.allocate(0);

  private int windowStart;
  private int capacity;
  private int size;

  SpilledSlots(MemoryAccount memory, int hashShift) {
    this.memory = memory;
    this.hashShift = hashShift;
    adopt(allocate(FIRST_SLOTS));
  }

  int firstPlace(long hash) {
    return (int) (hash >>> hashShift) & (capacity - 1);
  }

  int placeAfter(int place) {
    return (place + 1) & (capacity - 1);
  }

  long get(int place) {
    if (extent != null && (place & -WINDOW_SLOTS) != windowStart) {
      extent.read(Long.BYTES * (place & -WINDOW_SLOTS), window.clear());
      windowStart = place & -WINDOW_SLOTS;
    }
    return window.getLong(Long.BYTES * (place - windowStart));
  }

  /** Fills the empty slot that was last read. */
  void fill(int place, long slot) {
    int offset = Long.BYTES * (place - windowStart);
    window.putLong(offset, slot);
    if (extent != null) {
      extent.write(Long.BYTES * place, window.slice(offset, Long.BYTES));
    }
    if (++size >= capacity / 4 * 3) {
      grow();
    }
  }

  private void grow() {
    ByteBuffer larger = allocate(2 * capacity);
    int mask = 2 * capacity - 1;
    for (int place = 0; place < capacity; place++) {
      long slot = get(place);
      if (slot != 0) {
        int at = (int) (slot >>> hashShift) & mask;
        while (larger.getLong(Long.BYTES * at) != 0) {
          at = (at + 1) & mask;
        }
        larger.putLong(Long.BYTES * at, slot);
      }
    }
    adopt(larger);
  }

  private ByteBuffer allocate(int slots) {
    memory.reserve((long) Long.BYTES * slots);
    return ByteBuffer.allocate(Math.multiplyExact(Long.BYTES, slots));
  }

  private void adopt(ByteBuffer slots) {
    memory.release(window.capacity());
    capacity = slots.capacity() / Long.BYTES;
    extent = memory.spill(slots.duplicate());
    windowStart = 0;
    int windowBytes = Long.BYTES * WINDOW_SLOTS;
    window =
        extent == null ? slots : ByteBuffer.allocate(windowBytes).put(slots.slice(0, windowBytes));
    memory.release(slots.capacity() - window.capacity());
  }
}
