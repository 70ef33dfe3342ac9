package org.peerlog.access;

import org.jspecify.annotations.Nullable;
import org.peerlog.value.ByteReader;
import org.peerlog.value.ByteWriter;
import org.peerlog.value.MalformedException;

/**
 * All of one peer's tokens, on their way to its other copy.
 *
 * @param isReply whether it confirms that the offer with this number has been taken and is on disk
 * @param list null from a replica that has none, and from a primary that has yet to see the
 *     replica's
 */
record KeyringMessage(int peer, boolean isReply, long offer, @Nullable SignedTokens list) {
  private static final int FORMAT = 2;

  byte[] encode() {
    var out = new ByteWriter(256).putByte(FORMAT).putVarint(peer).putByte(isReply ? 1 : 0);
    out.putLong(offer);
    return (list == null ? out : list.encode(out)).toArray();
  }

  /**
   * @throws MalformedException if the bytes are anything else
   */
  static KeyringMessage decode(byte[] frame) {
    var in = new ByteReader(frame);
    int format = in.getByte();
    if (format != FORMAT) {
      throw new MalformedException("tokens in format " + format + ", not " + FORMAT);
    }
    return new KeyringMessage(
        in.getInt(),
        in.getInt(1) == 1,
        in.getLong(),
        in.remaining() == 0 ? null : SignedTokens.decode(in));
  }
}
