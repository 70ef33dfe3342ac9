package org.peerlog.peer.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.PrivateKey;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.peerlog.peer.trust.Keys;
import org.peerlog.peer.trust.Placement;

/**
 * A bearer token that the owner's key signs, and that no node has to know beforehand. It is how an
 * owner gets a first token. It can't be revoked, so it holds for one primary and a few minutes
 * only.
 */
public final class OwnerProof {
  private static final String PREFIX = "plo_";
  private static final Pattern FORM = Pattern.compile(PREFIX + "(\\d{1,12})_([\\w-]{1,200})");

  /** Either way, since the two clocks may differ. */
  private static final Duration LIFETIME = Duration.ofMinutes(5);

  private OwnerProof() {}

  public static String sign(PrivateKey owner, Placement placement, Instant now) {
    long seconds = now.getEpochSecond();
    byte[] signature = Keys.sign(owner, statement(placement, seconds));
    return PREFIX
        + seconds
        + "_"
        + Base64.getUrlEncoder().withoutPadding().encodeToString(signature);
  }

  public static boolean looksLikeOne(String secret) {
    return secret.startsWith(PREFIX);
  }

  /**
   * @throws UnauthenticatedException unless the placement's owner has just signed it
   */
  static Caller verify(String secret, Placement placement, long nowMillis) {
    Matcher parts = freshParts(secret, nowMillis);
    long seconds = Long.parseLong(parts.group(1));
    byte[] signature = Base64.getUrlDecoder().decode(parts.group(2));
    if (!Keys.verify(placement.owner(), statement(placement, seconds), signature)) {
      throw new UnauthenticatedException(
          "that is not this peer's owner's key, or the directory has another primary than the"
              + " owner's latest placement");
    }
    return new Caller("the owner's key", Role.OWNER);
  }

  /**
   * For a request under way, whose proof has been verified.
   *
   * @throws UnauthenticatedException once its minutes are over
   */
  public static void checkUnexpired(String secret, long nowMillis) {
    var _ = freshParts(secret, nowMillis);
  }

  private static Matcher freshParts(String secret, long nowMillis) {
    Matcher parts = FORM.matcher(secret);
    if (!parts.matches() || parts.group(2).length() % 4 == 1) {
      throw new UnauthenticatedException("that is not a proof made by `peerlog owner token`");
    }
    long seconds = Long.parseLong(parts.group(1));
    if (Math.abs(nowMillis - 1000 * seconds) > LIFETIME.toMillis()) {
      throw new UnauthenticatedException(
          "the owner's proof was not made in the last few minutes; check both clocks");
    }
    return parts;
  }

  private static byte[] statement(Placement placement, long seconds) {
    return ("peerlog-owner-proof "
            + placement.peer()
            + " "
            + placement.primary().key()
            + " "
            + seconds)
        .getBytes(UTF_8);
  }
}
