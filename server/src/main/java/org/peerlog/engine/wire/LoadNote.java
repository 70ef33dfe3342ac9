package org.peerlog.engine.wire;

/**
 * The news of load that every frame carries after its attempt's id, in four bytes, and then the low
 * 16 bits of its sender's clock. The engine leaves them empty, and its host fills them in. The last
 * byte is the engine's, and says how busy its worker is.
 *
 * @param ownMillis the sender's own lasting backlog
 * @param heardOf the fullest node that the sender's queries often need
 * @param heardMillis what that node has just told the sender of its backlog, or 0
 */
public record LoadNote(int ownMillis, int heardOf, int heardMillis) {
  static final int BYTES = 7;
  private static final int OFFSET = 2 * Long.BYTES;

  /** A byte then holds enough to turn away nearly every query. */
  private static final int STEP_MILLIS = 12;

  /** For a frame that is known to be well formed. */
  public static LoadNote of(byte[] frame) {
    return new LoadNote(
        STEP_MILLIS * byteAt(frame, 0),
        byteAt(frame, 1) << Byte.SIZE | byteAt(frame, 2),
        STEP_MILLIS * byteAt(frame, 3));
  }

  public void writeTo(byte[] frame) {
    frame[OFFSET] = (byte) Math.min(0xFF, ownMillis / STEP_MILLIS);
    frame[OFFSET + 1] = (byte) (heardOf >> Byte.SIZE);
    frame[OFFSET + 2] = (byte) heardOf;
    frame[OFFSET + 3] = (byte) Math.min(0xFF, heardMillis / STEP_MILLIS);
  }

  /** With a longer backlog of the sender's own. */
  public LoadNote plus(int millis) {
    return new LoadNote(Math.min(0xFF * STEP_MILLIS, ownMillis + millis), heardOf, heardMillis);
  }

  public static short clockOf(byte[] frame) {
    return (short) (byteAt(frame, 4) << Byte.SIZE | byteAt(frame, 5));
  }

  public static void writeClock(byte[] frame, long nowMillis) {
    frame[OFFSET + 4] = (byte) (nowMillis >> Byte.SIZE);
    frame[OFFSET + 5] = (byte) nowMillis;
  }

  public static void writeBusyPercent(byte[] frame, int percent) {
    frame[OFFSET + 6] = (byte) percent;
  }

  public static int busyPercentOf(byte[] frame) {
    return Math.min(100, byteAt(frame, 6));
  }

  private static int byteAt(byte[] frame, int index) {
    return Byte.toUnsignedInt(frame[OFFSET + index]);
  }
}
