package org.peerlog.peer.access;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.datalog.value.Text;

/**
 * A copy's question to a former copy, or its answer. The answer shows live tokens only to the key
 * that signed them, or to the primary that the peer's owner has signed for.
 *
 * @param question a random number, which the answer repeats
 * @param hashes of the tokens that have been revoked; null in the question
 * @param list the asker's own, if the former copy was its replica, or the last one of a former
 *     primary. From the present replica, it is what a dismissed primary has signed as revoked.
 */
record Revocations(
    Text peer, long question, @Nullable List<String> hashes, @Nullable SignedTokens list) {
  /** In the place of a {@link KeyringMessage}'s format. */
  private static final int KIND = 'R';

  Revocations(Text peer, long question, @Nullable List<String> hashes) {
    this(peer, question, hashes, null);
  }

  static boolean isIn(byte[] frame) {
    return frame.length > 0 && frame[0] == KIND;
  }

  byte[] encode() {
    var out = new ByteWriter(256).putByte(KIND).putBytes(peer.utf8()).putLong(question);
    if (hashes != null) {
      putHashes(out, hashes);
    }
    return (list == null ? out : list.encode(out)).toArray();
  }

  /**
   * @throws MalformedException if the bytes are anything else
   */
  static Revocations decode(byte[] frame) {
    var in = new ByteReader(frame, 1, frame.length);
    var peer = new Text(in.getBytes());
    long question = in.getLong();
    if (in.remaining() == 0) {
      return new Revocations(peer, question, null);
    }
    return new Revocations(
        peer, question, hashes(in), in.remaining() == 0 ? null : SignedTokens.decode(in));
  }

  static void putHashes(ByteWriter out, List<String> hashes) {
    out.putVarint(hashes.size());
    hashes.forEach(out::putString);
  }

  static List<String> hashes(ByteReader in) {
    var hashes = new ArrayList<String>();
    for (int left = in.getInt(Keyring.MOST_KEPT); left > 0; left--) {
      hashes.add(in.getString(Token.HASH_DIGITS));
    }
    return hashes;
  }
}
