package org.peerlog.copy;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.peerlog.value.ByteReader;
import org.peerlog.value.ByteWriter;

/** Several copies' frames as one. It starts as they do, with a peer's id, but one that none has. */
final class GroupCommitFrame {
  static final int NO_PEER = Integer.MAX_VALUE;

  private static final int MOST_BYTES = 1 << 20;

  private GroupCommitFrame() {}

  /** Gives one frame, unless the frames are better sent as they are. */
  static void pack(List<byte[]> frames, Consumer<byte[]> link) {
    long bytes = 0;
    for (byte[] frame : frames) {
      bytes += frame.length + Long.BYTES;
    }
    if (frames.size() == 1 || bytes > MOST_BYTES) {
      frames.forEach(link);
      return;
    }
    var out = new ByteWriter((int) bytes).putVarint(NO_PEER);
    for (byte[] frame : frames) {
      out.putBytes(frame);
    }
    link.accept(out.toArray());
  }

  /**
   * @throws org.peerlog.value.MalformedException if it is cut short
   */
  static List<byte[]> unpack(byte[] packed) {
    var in = new ByteReader(packed);
    in.getInt();
    List<byte[]> frames = new ArrayList<>();
    while (in.remaining() > 0) {
      frames.add(in.getBytes());
    }
    return frames;
  }
}
