package org.peerlog.engine.wire;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The last few small {@link WalkShape}s that one worker has decoded. Most visits repeat one. */
public final class RecentShapes {
  private static final int MOST_SHAPES = 4;
  private static final int MOST_SHAPE_BYTES = 256;

  /** The newest first. */
  private final List<Decoded> recent = new ArrayList<>();

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Decoded(byte[] bytes, WalkShape shape) {}

  /** As {@link WalkShape#decode}. The bytes must not change afterwards. */
  public WalkShape decode(byte[] bytes) {
    for (Decoded each : recent) {
      if (Arrays.equals(each.bytes, bytes)) {
        return each.shape;
      }
    }
    WalkShape shape = WalkShape.decode(bytes);
    if (bytes.length <= MOST_SHAPE_BYTES) {
      if (recent.size() == MOST_SHAPES) {
        recent.removeLast();
      }
      recent.addFirst(new Decoded(bytes, shape));
    }
    return shape;
  }
}
