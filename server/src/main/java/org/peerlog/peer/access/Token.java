package org.peerlog.peer.access;

import java.net.URI;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.Base64;
import java.util.HexFormat;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.peerlog.client.Tokens;
import org.peerlog.peer.trust.Placement;

/**
 * What a node keeps of a bearer token: never the secret, only its hash. A secret is 256 random
 * bits, so a plain hash is as safe as a slow one, and costs a request next to nothing.
 *
 * @param name who holds it, as the disclosure log will show
 * @param expiresAtMillis since the epoch, or {@link #NEVER}
 */
public record Token(String sha256, String name, Role role, long expiresAtMillis, boolean revoked) {
  public static final long NEVER = Long.MAX_VALUE;

  static final int HASH_DIGITS = 64;

  private static final SecureRandom RANDOM = new SecureRandom();

  private static final Pattern HASH = Pattern.compile("[0-9a-f]{64}");
  private static final int SECRET_BYTES = 32;

  public Token {
    if (!isHash(sha256)) {
      throw new IllegalArgumentException("sha256 must be 64 hexadecimal digits");
    }
  }

  /** A new token, and the only copy of its secret. */
  public record Minted(Token token, String secret) {
    @Override
    public String toString() {
      return "Minted[" + token + "]";
    }
  }

  /** One that tells a client where its primary is, and whose signature may move it. */
  public static Minted mint(String name, Role role, @Nullable Instant expires, Placement now) {
    String owner = Tokens.markOf(now.ownerKey(), now.signedAtMillis());
    return mint(name, role, expires, owner + Tokens.markOf(URI.create(now.primary().url())));
  }

  public static Minted mint(String name, Role role, @Nullable Instant expires) {
    return mint(name, role, expires, "");
  }

  private static Minted mint(String name, Role role, @Nullable Instant expires, String mark) {
    byte[] bits = new byte[SECRET_BYTES];
    RANDOM.nextBytes(bits);
    String secret =
        Tokens.PREFIX + Base64.getUrlEncoder().withoutPadding().encodeToString(bits) + mark;
    long expiresAtMillis = expires == null ? NEVER : expires.toEpochMilli();
    return new Minted(new Token(hash(secret), name, role, expiresAtMillis, false), secret);
  }

  /** A short public handle, by which an owner revokes it. */
  public String id() {
    return sha256.substring(0, Tokens.ID_DIGITS);
  }

  public boolean isLive(long nowMillis) {
    return !revoked && nowMillis < expiresAtMillis;
  }

  Token revoke() {
    return new Token(sha256, name, role, expiresAtMillis, true);
  }

  /** Stands in a list for a revoked token of which nothing but the hash is left. */
  static Token tombstone(String sha256) {
    return new Token(sha256, "", Role.AUDITOR, 0, true);
  }

  boolean isTombstone() {
    return revoked && name.isEmpty();
  }

  static boolean isHash(String text) {
    return HASH.matcher(text).matches();
  }

  static String hash(String secret) {
    return HexFormat.of().formatHex(Tokens.hash(secret));
  }
}
