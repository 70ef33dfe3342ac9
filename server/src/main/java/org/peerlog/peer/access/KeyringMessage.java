package org.peerlog.peer.access;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.datalog.value.Text;

/**
 * All of one peer's tokens, on their way to its other copy.
 *
 * @param peer its name, since two nodes may have been given different numbers for it
 * @param isReply whether it confirms that the offer with this number has been taken and is on disk
 * @param isFromPrimary as its sender believes, which may not yet have heard of a swap
 * @param list null from a primary that has yet to see the replica's, and from a replica that waits
 *     for its own {@link FormerReplicas}
 * @param alsoRevoked from a replica that has yet to hear its primary: the hashes that it holds
 *     revoked, and the list does not
 * @param spare a replica's {@link Keyring#spareList}, which is sent only after a list
 */
record KeyringMessage(
    Text peer,
    boolean isReply,
    boolean isFromPrimary,
    long offer,
    @Nullable SignedTokens list,
    List<String> alsoRevoked,
    @Nullable SignedTokens spare) {
  private static final int FORMAT = 3;

  // The bits of the byte of flags.
  private static final int REPLY = 1;
  private static final int FROM_PRIMARY = 2;
  private static final int ALSO_REVOKED = 4;

  /** From a replica. */
  KeyringMessage(Text peer, boolean isReply, long offer, @Nullable SignedTokens list) {
    this(peer, isReply, false, offer, list);
  }

  /** With no revocation beside the list. */
  KeyringMessage(
      Text peer, boolean isReply, boolean isFromPrimary, long offer, @Nullable SignedTokens list) {
    this(peer, isReply, isFromPrimary, offer, list, List.of(), null);
  }

  byte[] encode() {
    var out = new ByteWriter(256).putByte(FORMAT).putBytes(peer.utf8());
    int flags = (isReply ? REPLY : 0) | (isFromPrimary ? FROM_PRIMARY : 0);
    if (alsoRevoked.isEmpty()) {
      out.putByte(flags).putLong(offer);
    } else {
      Revocations.putHashes(out.putByte(flags | ALSO_REVOKED).putLong(offer), alsoRevoked);
    }
    if (list == null) {
      return out.toArray();
    }
    return (spare == null ? list.encode(out) : spare.encode(list.encode(out))).toArray();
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
    var peer = new Text(in.getBytes());
    int flags = in.getInt(REPLY | FROM_PRIMARY | ALSO_REVOKED);
    long offer = in.getLong();
    List<String> alsoRevoked = (flags & ALSO_REVOKED) == 0 ? List.of() : Revocations.hashes(in);
    return new KeyringMessage(
        peer,
        (flags & REPLY) != 0,
        (flags & FROM_PRIMARY) != 0,
        offer,
        in.remaining() == 0 ? null : SignedTokens.decode(in),
        alsoRevoked,
        in.remaining() == 0 ? null : SignedTokens.decode(in));
  }
}
