package org.peerlog.peer.access;

import java.security.KeyPair;
import java.util.List;
import java.util.stream.Stream;
import org.peerlog.datalog.value.Text;
import org.peerlog.peer.trust.Keys;

/** Frames for the fuzzer's hostile member. It is in this package because their classes are. */
public final class HostileKeyringFrames {
  private HostileKeyringFrames() {}

  /** A properly signed list of new tokens that all have one name. */
  public static byte[] tokens(Text peer, KeyPair keys, int count, String name) {
    List<Token> tokens =
        Stream.generate(() -> Token.mint(name, Role.AUDITOR, null).token()).limit(count).toList();
    return new KeyringMessage(peer, false, 1, SignedTokens.sign(peer.toString(), tokens, keys))
        .encode();
  }

  /** As from a primary, whose replica keeps the revoked tokens of earlier lists. */
  public static byte[] revokedTokens(Text peer, KeyPair keys, int count) {
    List<Token> tokens =
        Stream.generate(() -> Token.mint("x", Role.AUDITOR, null).token().revoke())
            .limit(count)
            .toList();
    SignedTokens list = SignedTokens.sign(peer.toString(), tokens, keys);
    return new KeyringMessage(peer, true, true, 1, list).encode();
  }

  /** Decodes a frame as a node does. A list in it must be signed by the key that it names. */
  public static boolean isWellSigned(byte[] frame) {
    if (Revocations.isIn(frame)) {
      Revocations.decode(frame);
      return true;
    }
    KeyringMessage message = KeyringMessage.decode(frame);
    SignedTokens list = message.list();
    return list == null
        || list.isSignedByOneOf(List.of(Keys.sha256(list.signer())), message.peer().toString());
  }
}
