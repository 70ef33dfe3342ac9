package org.peerlog.access;

import java.util.ArrayList;
import java.util.List;
import org.peerlog.value.ByteReader;
import org.peerlog.value.ByteWriter;
import org.peerlog.value.MalformedException;

/**
 * All of one peer's tokens, on their way to its other copy.
 *
 * @param isReply whether it confirms that the offer with this number is merged and on disk
 */
record KeyringMessage(int peer, boolean isReply, long offer, List<Token> tokens) {
  private static final int FORMAT = 1;

  byte[] encode() {
    var out = new ByteWriter(256).putByte(FORMAT).putVarint(peer).putByte(isReply ? 1 : 0);
    out.putLong(offer).putVarint(tokens.size());
    for (Token token : tokens) {
      out.putString(token.sha256()).putString(token.name());
      out.putByte(token.role() == Role.OWNER ? 1 : 0).putByte(token.revoked() ? 1 : 0);
      out.putLong(token.expiresAtMillis());
    }
    return out.toArray();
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
    int peer = in.getInt();
    boolean isReply = in.getInt(1) == 1;
    long offer = in.getLong();
    var tokens = new ArrayList<Token>();
    for (int left = in.getCount(); left > 0; left--) {
      String sha256 = in.getString();
      String name = in.getString();
      Role role = in.getInt(1) == 1 ? Role.OWNER : Role.AUDITOR;
      boolean revoked = in.getInt(1) == 1;
      try {
        tokens.add(new Token(sha256, name, role, in.getLong(), revoked));
      } catch (IllegalArgumentException e) {
        throw new MalformedException(e.toString());
      }
    }
    return new KeyringMessage(peer, isReply, offer, tokens);
  }
}
