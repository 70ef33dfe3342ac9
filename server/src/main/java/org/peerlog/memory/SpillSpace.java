package org.peerlog.memory;

import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/** Room on disk for what a request has that is too large to keep on the heap. */
public interface SpillSpace {
  /** One request's part of it. All its segments become unusable when it is closed. */
  interface Area extends AutoCloseable {
    /** A segment of zeros that is backed by a file, or null if there is no room for it. */
    @Nullable MemorySegment allocate(int bytes);

    /** Never waits, though another thread may be allocating. */
    @Override
    void close();
  }

  /** Has no room at all. */
  SpillSpace NONE =
      () ->
          new Area() {
            @Override
            public @Nullable MemorySegment allocate(int bytes) {
              return null;
            }

            @Override
            public void close() {}
          };

  Area open();
}
