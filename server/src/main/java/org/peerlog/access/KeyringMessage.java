package org.peerlog.access;

import org.jspecify.annotations.Nullable;
import org.peerlog.value.ByteReader;
import org.peerlog.value.ByteWriter;
import org.peerlog.value.MalformedException;
import org.peerlog.value.Text;

/**
 * All of one peer's tokens, on their way to its other copy.
 *
 * @param peer its name, since two nodes may have been given different numbers for it
 * @param isReply whether it confirms that the offer with this number has been taken and is on disk
 * @param list null from a replica that has none, and from a primary that has yet to see the
 *     replica's
 */
record KeyringMessage(Text peer, boolean isReply, long offer, @Nullable SignedTokens list) {
  private static final int FORMAT = 3;

  byte[] encode() {
    var out = new ByteWriter(256).putByte(FORMAT).putBytes(peer.utf8()).putByte(isReply ? 1 : 0);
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
        new Text(in.getBytes()),
        in.getInt(1) == 1,
        in.getLong(),
        in.remaining() == 0 ? null : SignedTokens.decode(in));
  }
}
