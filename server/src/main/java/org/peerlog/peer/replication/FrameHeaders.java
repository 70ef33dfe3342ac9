package org.peerlog.peer.replication;

import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.datalog.value.Text;

/** What a node reads of a frame to choose its copy and its thread, without decoding it. */
public final class FrameHeaders {
  public static final int FIRST_WITH_LOAD_EXPECTED = 19;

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
    return header(peer, ReplicationFrame.NOTE);
  }

  /** A whole frame, by which a primary says that it is reading or checking a long upload. */
  public static byte[] loadExpected(Text peer) {
    return header(peer, ReplicationFrame.LOAD_EXPECTED).toArray();
  }

  public static boolean isLoadExpected(byte[] frame) {
    return bodyOf(frame, ReplicationFrame.LOAD_EXPECTED) != null;
  }

  private static ByteWriter header(Text peer, int tag) {
    return new ByteWriter(128).putBytes(peer.utf8()).putLong(0).putByte(tag);
  }

  /** What follows {@link #ofNote}, or null if it is another frame. */
  public static @Nullable ByteReader noteIn(byte[] frame) {
    return bodyOf(frame, ReplicationFrame.NOTE);
  }

  private static @Nullable ByteReader bodyOf(byte[] frame, int tag) {
    try {
      var in = new ByteReader(frame);
      in.skip(in.getInt());
      var _ = in.getLong();
      return in.getByte() == tag ? in : null;
    } catch (MalformedException _) {
      return null; // It is reported when it is decoded.
    }
  }

  /** Whether a copy that {@link Replicator#isSteady} handles this frame at once. */
  public static boolean needsNoSync(byte[] frame) {
    return ReplicationFrame.needsNoSync(frame);
  }
}
