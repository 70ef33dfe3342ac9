package org.peerlog.peer.mesh.socket;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.transport.FrameQuota;
import org.peerlog.datalog.value.MalformedException;

/**
 * Cuts a stream of hostile bytes into frames, copying each byte straight into its payload.
 *
 * <p>Invariant: memory follows the bytes that came, not the length that was claimed.
 */
public final class FrameDecoder {
  private static final int FIRST_ALLOCATION_BYTES = 64 << 10;
  private static final byte[] NOTHING = new byte[0];
  private static final Frame.@Nullable Kind[] KINDS = new Frame.Kind[16];

  static {
    for (Frame.Kind kind : Frame.Kind.values()) {
      KINDS[kind.code] = kind;
    }
  }

  private int limitBytes = Frame.MAX_CONTROL_BYTES;
  private FrameQuota.@Nullable Share share;
  private int chargedBytes;
  private int header;
  private int headerBytes;
  private byte[] payload = NOTHING;
  private int filled;

  public void allow(int bytes) {
    limitBytes = bytes;
  }

  /** From now on, a frame that has come in part is held in this share. */
  public void chargeTo(FrameQuota.Share sender) {
    releaseCharge();
    share = sender;
  }

  /** Forgets a frame that has come in part, or whole. */
  public void reset() {
    releaseCharge();
    payload = NOTHING;
    filled = 0;
    headerBytes = 0;
  }

  private void releaseCharge() {
    if (share != null && chargedBytes > 0) {
      share.release(chargedBytes);
    }
    chargedBytes = 0;
  }

  /** The next whole frame, or null once the input is used up. */
  public @Nullable Frame next(ByteBuffer input) {
    for (; headerBytes < Frame.HEADER_BYTES; headerBytes++) {
      if (!input.hasRemaining()) {
        return null;
      }
      header = header << Byte.SIZE | Byte.toUnsignedInt(input.get());
    }
    Frame.Kind kind = KINDS[header >>> Frame.LENGTH_BITS];
    int length = header & ((1 << Frame.LENGTH_BITS) - 1);
    if (kind == null) {
      throw new MalformedException("a frame is of an unknown kind");
    }
    if (length > limitBytes) {
      throw new MalformedException("a frame has " + length + " bytes; the limit is " + limitBytes);
    }
    int taken = Math.min(length - filled, input.remaining());
    if (filled + taken > payload.length) {
      int room = Math.min(length, Math.max(FIRST_ALLOCATION_BYTES, 4 * (filled + taken)));
      if (share != null && filled + taken < length) {
        share.take(room - chargedBytes);
        chargedBytes = room;
      }
      payload = Arrays.copyOf(payload, room);
    }
    input.get(payload, filled, taken);
    filled += taken;
    if (filled < length) {
      return null;
    }
    var frame = new Frame(kind, payload);
    reset();
    return frame;
  }
}
