package org.peerlog.peer.access;

import java.security.KeyPair;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.peer.trust.Keys;
import org.peerlog.peer.trust.TrustException;

/**
 * All of one peer's tokens, signed by its primary's node. The replica keeps the latest such list,
 * and can give it back to a primary that has lost its disk, but can't change it.
 *
 * @param signer the node's public key
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared, and never changed.
record SignedTokens(List<Token> tokens, byte[] signer, byte[] signature) {
  /** A role is saved and sent as its place in this list. */
  private static final List<Role> ROLES = List.of(Role.AUDITOR, Role.OWNER, Role.LOADER);

  /**
   * What a list is signed for: the peer's name, and when its owner last dropped its tokens, so that
   * no list from before then is believed.
   */
  static String subject(String peer, long droppedAtMillis) {
    return droppedAtMillis == 0 ? peer : peer + " " + droppedAtMillis;
  }

  /** What a primary signs its revocations for, while it may send no whole list. */
  static String noticeSubject(String subject) {
    return subject + " revoked";
  }

  /** What a dismissed primary signs its revocations for. They must not pass for a whole list. */
  static String farewellSubject(String subject) {
    return subject + " farewell";
  }

  /**
   * What a former primary signs its last list for, if it had taken the tokens over in that term.
   */
  static String completeSubject(String subject) {
    return subject + " complete";
  }

  static SignedTokens sign(String subject, List<Token> tokens, KeyPair node) {
    byte[] signature = Keys.sign(node.getPrivate(), statement(subject, tokens));
    return new SignedTokens(tokens, node.getPublic().getEncoded(), signature);
  }

  /**
   * @param keys fingerprints
   */
  boolean isSignedByOneOf(List<String> keys, String subject) {
    try {
      return keys.contains(Keys.sha256(signer))
          && Keys.verify(Keys.decode(signer), statement(subject, tokens), signature);
    } catch (TrustException _) {
      return false;
    }
  }

  /**
   * Whether it has every token and every revocation of that list, and more or a later signer.
   *
   * @param lastPrimaries their keys, the latest last
   */
  boolean isLaterThan(SignedTokens other, List<String> lastPrimaries) {
    Set<String> own = changes();
    Set<String> others = other.changes();
    boolean hasLaterSigner =
        lastPrimaries.indexOf(Keys.sha256(signer))
            > lastPrimaries.indexOf(Keys.sha256(other.signer));
    return (own.size() > others.size() || hasLaterSigner) && own.containsAll(others);
  }

  private Set<String> changes() {
    var changes = new HashSet<String>();
    for (Token token : tokens) {
      changes.add(token.sha256());
      if (token.revoked()) {
        changes.add("revoked " + token.sha256());
      }
    }
    return changes;
  }

  ByteWriter encode(ByteWriter out) {
    return put(out, tokens).putBytes(signer).putBytes(signature);
  }

  /**
   * @throws MalformedException if the bytes are anything else
   */
  static SignedTokens decode(ByteReader in) {
    var tokens = new ArrayList<Token>();
    for (int left = in.getInt(Keyring.MOST_KEPT); left > 0; left--) {
      String sha256 = in.getString();
      String name = in.getName();
      Role role = ROLES.get(in.getInt(ROLES.size() - 1));
      boolean revoked = in.getInt(1) == 1;
      try {
        tokens.add(new Token(sha256, name, role, in.getLong(), revoked));
      } catch (IllegalArgumentException e) {
        throw new MalformedException(e.toString());
      }
    }
    return new SignedTokens(List.copyOf(tokens), in.getBytes(), in.getBytes());
  }

  private static byte[] statement(String subject, List<Token> tokens) {
    return put(new ByteWriter(256).putString("peerlog-tokens").putString(subject), tokens)
        .toArray();
  }

  private static ByteWriter put(ByteWriter out, List<Token> tokens) {
    out.putVarint(tokens.size());
    for (Token token : tokens) {
      out.putString(token.sha256()).putString(token.name());
      out.putByte(ROLES.indexOf(token.role())).putByte(token.revoked() ? 1 : 0);
      out.putLong(token.expiresAtMillis());
    }
    return out;
  }
}
