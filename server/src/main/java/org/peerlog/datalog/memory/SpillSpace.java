package org.peerlog.datalog.memory;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Room on disk for what a request has that is too large to keep on the heap. */
public interface SpillSpace {
  /** One request's part of it. All its extents become unusable when it is closed. */
  interface Area extends AutoCloseable {
    /** A copy of the buffer's remaining bytes, or null if the disk can't take them. */
    @Nullable Extent store(ByteBuffer bytes);

    /** Never waits, though another thread may be storing. */
    @Override
    void close();
  }

  /**
   * Some bytes on the disk. Its methods wait for the disk, so no event loop may call them. They
   * throw {@link MemoryLimitException} if the disk fails or the area is closed.
   */
  interface Extent {
    void read(int offset, ByteBuffer into);

    void write(int offset, ByteBuffer bytes);
  }

  /** Has no room at all. */
  SpillSpace NONE =
      () ->
          new Area() {
            @Override
            public @Nullable Extent store(ByteBuffer bytes) {
              return null;
            }

            @Override
            public void close() {}
          };

  Area open();
}
