package org.peerlog.datalog.memory;

import java.nio.ByteBuffer;

/** Spills to memory outside the heap, with no limit and no disk. */
public class NativeSpillSpace implements SpillSpace {
  /** A test may hang or fail here. */
  protected void beforeRead() {}

  @Override
  public Area open() {
    return new Area() {
      @Override
      public Extent store(ByteBuffer bytes) {
        ByteBuffer stored = ByteBuffer.allocateDirect(bytes.remaining()).put(bytes);
        return new Extent() {
          @Override
          public void read(int offset, ByteBuffer into) {
            beforeRead();
            into.put(stored.slice(offset, into.remaining()));
          }

          @Override
          public void write(int offset, ByteBuffer changed) {
            stored.slice(offset, changed.remaining()).put(changed);
          }
        };
      }

      @Override
      public void close() {}
    };
  }
}
