package org.peerlog.memory;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/** Spills to memory outside the heap, with no limit and no disk. */
public final class NativeSpillSpace implements SpillSpace {
  @Override
  @SuppressWarnings("MustBeClosedChecker") // The area closes it.
  public Area open() {
    Arena arena = Arena.ofShared();
    return new Area() {
      @Override
      public MemorySegment allocate(int bytes) {
        return arena.allocate(bytes, Long.BYTES);
      }

      @Override
      public void close() {
        arena.close();
      }
    };
  }
}
