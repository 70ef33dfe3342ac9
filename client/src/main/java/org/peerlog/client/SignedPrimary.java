package org.peerlog.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URI;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.Signature;
import java.security.spec.X509EncodedKeySpec;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads where a peer's primary is from its owner's signed placement, which any node may hand over.
 *
 * <p>Invariant: the placement is by the owner that the token names, and no older than the token. So
 * a liar can only point to a node that the owner has made the primary during the token's life.
 */
final class SignedPrimary {
  private static final Pattern PLACEMENT =
      Pattern.compile(
          """
          (?<body>peerlog-placement \\d
          peer (?<peer>\\S+)
          owner (?<owner>\\S+)
          signed-at (?<millis>\\d{1,18})
          primary (?<url>\\S+) \\S+
          (?:.+
          ){2,3})signature (?<signature>\\S+)
          """);

  private SignedPrimary() {}

  /** Null unless the placement, which may be hostile, shows it. */
  static @Nullable URI in(String placement, String peer, String token) {
    Matcher parts = PLACEMENT.matcher(placement);
    if (!parts.matches()
        || !parts.group("peer").equals(peer)
        || !Tokens.follows(token, parts.group("owner"), Long.parseLong(parts.group("millis")))) {
      return null;
    }
    try {
      var key = new X509EncodedKeySpec(Base64.getDecoder().decode(parts.group("owner")));
      var verifier = Signature.getInstance("SHA256withECDSA");
      verifier.initVerify(KeyFactory.getInstance("EC").generatePublic(key));
      verifier.update(parts.group("body").getBytes(UTF_8));
      boolean isSigned = verifier.verify(Base64.getDecoder().decode(parts.group("signature")));
      URI primary = URI.create(parts.group("url"));
      return isSigned && Http.isPrivate(primary) ? primary : null;
    } catch (GeneralSecurityException | IllegalArgumentException _) {
      return null;
    }
  }
}
