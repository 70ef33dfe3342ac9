package org.peerlog.datalog.engine.wire;

import org.jspecify.annotations.Nullable;

/**
 * The news of load that every frame carries after its attempt's id, in four bytes, and then the low
 * 16 bits of its sender's clock. The engine leaves them empty, and its host fills them in. The next
 * byte is the engine's, and says how busy its worker is. A {@link Claim} and an {@link Offer}
 * follow.
 *
 * @param ownMillis the sender's own lasting backlog
 * @param heardOf the fullest node that the sender's queries often need, or {@link #NO_NODE}
 * @param heardMillis what that node has just told the sender of its backlog, or 0
 */
public record LoadNote(int ownMillis, int heardOf, int heardMillis) {
  public static final int NO_NODE = 0xFFFF;

  static final int BYTES = 12;
  private static final int OFFSET = 2 * Long.BYTES;
  static final int END = OFFSET + BYTES;

  /** A byte then holds enough to turn away nearly every query. */
  private static final int STEP_MILLIS = 12;

  /**
   * What the sender has booked with the receiver. Most frames have none, since nothing has changed.
   *
   * @param places how many of its queries hold a place there, or have asked for one
   * @param ended how many have run and ended since its last claim
   */
  public record Claim(int places, int ended) {
    public static final int MOST_ENDED = 0xFF;

    public static @Nullable Claim of(byte[] frame) {
      int coded = byteAt(frame, 7) << Byte.SIZE | byteAt(frame, 8);
      return coded == 0 ? null : new Claim(coded - 1, byteAt(frame, 9));
    }

    public void writeTo(byte[] frame) {
      int coded = Math.min(0xFFFF, places + 1);
      frame[OFFSET + 7] = (byte) (coded >> Byte.SIZE);
      frame[OFFSET + 8] = (byte) coded;
      frame[OFFSET + 9] = (byte) ended;
    }
  }

  /**
   * @param places how many more queries the receiver may start without asking the sender
   * @param bookedMillis all the work that the sender has promised
   */
  public record Offer(int places, int bookedMillis) {
    public static final Offer NONE = new Offer(0, 0);

    public static Offer of(byte[] frame) {
      return new Offer(byteAt(frame, 10), STEP_MILLIS * byteAt(frame, 11));
    }

    public void writeTo(byte[] frame) {
      frame[OFFSET + 10] = (byte) Math.min(0xFF, places);
      frame[OFFSET + 11] = (byte) Math.min(0xFF, bookedMillis / STEP_MILLIS);
    }
  }

  /** Whether the frame is long enough to have a note, and its kind. */
  public static boolean isIn(byte[] frame) {
    return frame.length > END;
  }

  /** For a frame that has one. */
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
