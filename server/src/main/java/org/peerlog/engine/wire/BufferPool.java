package org.peerlog.engine.wire;

import java.util.ArrayDeque;
import org.peerlog.value.ByteWriter;

/**
 * One worker's spare buffers for batches. A buffer that was used just now has room already, and is
 * still in the processor's cache.
 */
public final class BufferPool {
  /** A buffer holds this much before any query is charged for it. */
  static final int FIRST_BYTES = 256;

  private static final int MOST_BUFFERS = 32;
  private static final int LARGEST_BYTES = 32 << 10;

  private final ArrayDeque<ByteWriter> spare = new ArrayDeque<>();

  ByteWriter take() {
    return spare.isEmpty() ? new ByteWriter(FIRST_BYTES) : spare.pop();
  }

  void giveBack(ByteWriter buffer) {
    if (spare.size() < MOST_BUFFERS && buffer.array().length <= LARGEST_BYTES) {
      buffer.clear();
      spare.push(buffer);
    }
  }
}
