package org.peerlog.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URI;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;
import java.util.HexFormat;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The two forms of a token. Whoever runs a node sees the tokens that are sent there, and the
 * replica's host is not trusted to write. So a client sends the whole token only with a change,
 * which goes to the primary, and otherwise a read-only form from which the whole can't be found.
 */
public final class Tokens {
  /** Lets secret scanners find a token that leaked, and tells it from a JWT. */
  public static final String PREFIX = "plg_";

  /** A token's id is so many of the first digits of its {@link #hash}. */
  public static final int ID_DIGITS = 12;

  private static final String READ_ONLY_PREFIX = "plr_";
  private static final int MARK_BYTES = 8;
  private static final Pattern MARKS =
      Pattern.compile("_(?<owner>[0-9a-f]{32})_(?<millis>\\d{1,18})_[0-9a-f]{16}$");

  /** Finding the algorithm costs twice as much as hashing a secret. */
  private static final ThreadLocal<MessageDigest> DIGEST =
      ThreadLocal.withInitial(Tokens::newDigest);

  private Tokens() {}

  /** Any other kind of bearer token, or one that is read-only already, is returned as it is. */
  public static String readOnly(String token) {
    return token.startsWith(PREFIX) ? readOnlyWithHash(sha256(token)) : token;
  }

  /** The read-only form of the token that has this SHA-256. */
  public static String readOnlyWithHash(byte[] sha256) {
    return READ_ONLY_PREFIX + Base64.getUrlEncoder().withoutPadding().encodeToString(sha256);
  }

  /** How a token ends that was made at the primary with this address. */
  public static String markOf(URI primary) {
    String address = String.valueOf(primary.getAuthority()).toLowerCase(Locale.ROOT);
    return "_" + HexFormat.of().formatHex(sha256(address), 0, MARK_BYTES);
  }

  /** What stands before that ending: the owner's key, and the time of the placement in force. */
  public static String markOf(String ownerKey, long signedAtMillis) {
    return "_" + hashOf(ownerKey) + "_" + signedAtMillis;
  }

  /** Whether the token names that owner's key, and was made under no later placement than this. */
  static boolean follows(String token, String ownerKey, long signedAtMillis) {
    Matcher marks = MARKS.matcher(token);
    return marks.find()
        && hashOf(ownerKey).equals(marks.group("owner"))
        && signedAtMillis >= Long.parseLong(marks.group("millis"));
  }

  private static String hashOf(String ownerKey) {
    return HexFormat.of().formatHex(sha256(ownerKey), 0, 2 * MARK_BYTES);
  }

  /** Whether that node made the token, and so can learn nothing from being shown it. */
  static boolean wasMadeAt(String token, URI node) {
    return token.endsWith(markOf(node));
  }

  public static boolean isReadOnly(String token) {
    return token.startsWith(READ_ONLY_PREFIX);
  }

  /** What a node keeps. It is the same for both forms, and gives away neither. */
  public static byte[] hash(String token) {
    return sha256(readOnly(token));
  }

  /** The short public handle by which an owner revokes it. */
  static String idOf(String token) {
    return HexFormat.of().formatHex(hash(token)).substring(0, ID_DIGITS);
  }

  static byte[] sha256(String text) {
    return DIGEST.get().digest(text.getBytes(UTF_8));
  }

  private static MessageDigest newDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JDK has SHA-256", e);
    }
  }
}
