package org.peerlog.peer.replication;

import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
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

  /** The start of a frame in which a copy hands another its note for witnesses. */
  public static ByteWriter ofNote(Text peer) {
    return new ByteWriter(128).putBytes(peer.utf8()).putLong(0).putByte(ReplicationFrame.NOTE);
  }

  /** What follows {@link #ofNote}, or null if it is another frame. */
  public static @Nullable ByteReader noteIn(byte[] frame) {
    try {
      var in = new ByteReader(frame);
      in.skip(in.getInt());
      var _ = in.getLong();
      return in.getByte() == ReplicationFrame.NOTE ? in : null;
    } catch (MalformedException _) {
      return null; // It is reported when it is decoded.
    }
  }

  /** Whether a copy that {@link Replicator#isSteady} handles this frame at once. */
  public static boolean needsNoSync(byte[] frame) {
    return ReplicationFrame.needsNoSync(frame);
  }
}
