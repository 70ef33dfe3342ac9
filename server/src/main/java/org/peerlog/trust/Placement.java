package org.peerlog.trust;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.KeyPair;
import java.security.PublicKey;
import java.time.Instant;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import org.peerlog.directory.FormerCopy;
import org.peerlog.directory.Moves;
import org.peerlog.directory.Roster;

/**
 * An owner's signed statement of which two nodes may hold its peer. The directory carries one for
 * each peer, and a node checks those of its own peers, so the administrator alone can't move a
 * copy.
 *
 * @param ownerKey the owner's public key, in Base64
 * @param signedAtMillis orders one owner's placements, so that an old one can't be used again
 * @param historyText a {@link History}, exactly as it was signed. In format 1 it is a former
 *     primary's key, or {@link #NOBODY}.
 */
public record Placement(
    String peer,
    String ownerKey,
    long signedAtMillis,
    Host primary,
    Host replica,
    String historyText,
    String signature) {
  public static final String NOBODY = "none";

  /**
   * A node, as an owner names it. The address matters too, since clients bring their tokens there.
   *
   * @param key the fingerprint of its key
   */
  public record Host(String url, String key) {
    public static Host of(JoinRequest request) {
      return new Host(request.endpoint().url(), Keys.fingerprint(request.key()));
    }
  }

  public static Placement sign(
      KeyPair owner, String peer, Instant now, Host primary, Host replica, String history) {
    Claims.checkName("peer", peer);
    String key = Base64.getEncoder().encodeToString(owner.getPublic().getEncoded());
    long millis = now.toEpochMilli();
    byte[] body = new Placement(peer, key, millis, primary, replica, history, "").body();
    String signature = Base64.getEncoder().encodeToString(Keys.sign(owner.getPrivate(), body));
    return new Placement(peer, key, millis, primary, replica, history, signature);
  }

  public static boolean looksLikeOne(String text) {
    return text.startsWith("peerlog-placement ");
  }

  /** The text may be hostile. */
  public static Placement read(String text) {
    try {
      List<String[]> lines = text.lines().map(line -> line.split(" ", -1)).toList();
      var placement =
          new Placement(
              lines.get(1)[1],
              lines.get(2)[1],
              Long.parseLong(lines.get(3)[1]),
              new Host(lines.get(4)[1], lines.get(4)[2]),
              new Host(lines.get(5)[1], lines.get(5)[2]),
              lines.get(6)[1],
              lines.get(7)[1]);
      Claims.checkName("peer", placement.peer);
      placement.checkSignature();
      var _ = placement.history();
      return placement;
    } catch (IndexOutOfBoundsException | NumberFormatException e) {
      throw new TrustException("this is not a placement made by `peerlog owner place`", e);
    }
  }

  /**
   * @throws TrustException unless the key that it names has signed exactly this
   */
  public void checkSignature() {
    if (!Keys.verify(owner(), body(), decode(signature))) {
      throw new TrustException(
          "the owner of %s has not signed for a primary at %s and a replica at %s with those keys"
              .formatted(peer, primary.url, replica.url));
    }
  }

  public History history() {
    return History.parse(historyText);
  }

  /** What the directory tells a node's copies of this. */
  public Moves moves() {
    History history = history();
    return new Moves(
        signedAtMillis,
        history.signedOffAtMillis(),
        history.formerCopies().stream()
            .map(
                copy ->
                    new FormerCopy(
                        copy.host().key(), copy.host().url(), copy.leftAtMillis(), copy.isOff()))
            .toList());
  }

  /** The stamp is a hash of the signed text. Anyone can alter a signature and keep it valid. */
  public Roster roster() {
    long stamp = HexFormat.fromHexDigitsToLong(Keys.sha256(body()), 0, 2 * Long.BYTES) | 1;
    return new Roster(
        stamp,
        signedAtMillis,
        List.of(primary.key, replica.key),
        moves().areAllOthersOff(),
        history().goOnFrom());
  }

  /** Whether one of the two nodes has this key. */
  public boolean names(String key) {
    return primary.key.equals(key) || replica.key.equals(key);
  }

  public PublicKey owner() {
    return Keys.decode(decode(ownerKey));
  }

  /** As it is sent to the administrator. */
  public String text() {
    return new String(body(), UTF_8) + "signature " + signature + "\n";
  }

  private byte[] body() {
    boolean isFirstFormat = History.isFirstFormat(historyText);
    List<String> lines =
        List.of(
            "peerlog-placement " + (isFirstFormat ? 1 : 2),
            "peer " + peer,
            "owner " + ownerKey,
            "signed-at " + signedAtMillis,
            "primary " + primary.url + " " + primary.key,
            "replica " + replica.url + " " + replica.key,
            (isFirstFormat ? "former-primary " : "history ") + historyText);
    return (String.join("\n", lines) + "\n").getBytes(UTF_8);
  }

  private static byte[] decode(String base64) {
    try {
      return Base64.getDecoder().decode(base64);
    } catch (IllegalArgumentException e) {
      throw new TrustException("a placement is damaged", e);
    }
  }
}
