package org.peerlog.peer.replication;

import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.datalog.value.Text;

/** What a node reads of a frame to choose its copy and its thread, without decoding it. */
public final class FrameHeaders {
  private FrameHeaders() {}

  /**
   * Whose frame it is.
   *
   * @throws MalformedException if it does not say
   */
  public static Text peerOf(byte[] frame) {
    return new Text(new ByteReader(frame).getBytes());
  }

  /**
   * Whether a node that holds no copy may send this frame.
   *
   * @throws MalformedException if it does not say
   */
  public static boolean isOfRollCall(byte[] frame) {
    return ReplicationFrame.isOfRollCall(frame);
  }

  /** Whether it is for a copy's {@link ReadIndex}, and not for its {@link Replicator}. */
  public static boolean isOfReadIndex(byte[] frame) {
    return ReplicationFrame.isOfReadIndex(frame);
  }

  /** Whether a copy that {@link Replicator#isSteady} handles this frame at once. */
  public static boolean needsNoSync(byte[] frame) {
    return ReplicationFrame.needsNoSync(frame);
  }
}
