package org.peerlog.peer.replication;

import java.util.List;
import java.util.function.BiConsumer;

/** One frame of each kind that copies send to each other. */
public final class SampleCopyFrames {
  private SampleCopyFrames() {}

  public static List<byte[]> all() {
    return ReplicationFrameTest.EVERY_KIND.stream()
        .map(message -> new ReplicationFrame(SimulatedNode.PEER, -17, message).encode())
        .toList();
  }

  public static byte[] encodeAgain(byte[] frame, BiConsumer<String, Object> onField) {
    var decoded = ReplicationFrame.decode(frame);
    onField.accept("", decoded);
    onField.accept("type", decoded.message().getClass().getSimpleName());
    return decoded.encode();
  }
}
