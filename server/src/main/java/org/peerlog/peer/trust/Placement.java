package org.peerlog.peer.trust;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.KeyPair;
import java.security.PublicKey;
import java.time.Instant;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.CodeKeys;
import org.peerlog.datalog.directory.FormerCopy;
import org.peerlog.datalog.directory.Moves;
import org.peerlog.datalog.directory.Roster;

/**
 * An owner's signed statement of which two or three nodes may hold its peer. The directory carries
 * one for each peer, and a node checks those of its own peers, so the administrator alone can't
 * move a copy.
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
    @Nullable Host secondReplica,
    String historyText,
    String signature) {
  public static final String NOBODY = "none";
  static final String SECOND_REPLICA = "second-replica";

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

  /** With two copies. */
  public Placement(
      String peer,
      String ownerKey,
      long signedAtMillis,
      Host primary,
      Host replica,
      String historyText,
      String signature) {
    this(peer, ownerKey, signedAtMillis, primary, replica, null, historyText, signature);
  }

  /** With two copies. */
  public static Placement sign(
      KeyPair owner, String peer, Instant now, Host primary, Host replica, String history) {
    return sign(owner, peer, now, List.of(primary, replica), history);
  }

  /**
   * @param hosts two or three, the primary first
   */
  public static Placement sign(
      KeyPair owner, String peer, Instant now, List<Host> hosts, String history) {
    Host primary = hosts.get(0);
    Host replica = hosts.get(1);
    Host second = hosts.size() > 2 ? hosts.get(2) : null;
    Claims.checkName("peer", peer);
    String key = Base64.getEncoder().encodeToString(owner.getPublic().getEncoded());
    long millis = now.toEpochMilli();
    byte[] body = new Placement(peer, key, millis, primary, replica, second, history, "").body();
    String signature = Base64.getEncoder().encodeToString(Keys.sign(owner.getPrivate(), body));
    return new Placement(peer, key, millis, primary, replica, second, history, signature);
  }

  public static boolean looksLikeOne(String text) {
    return text.startsWith("peerlog-placement ");
  }

  /** The text may be hostile. */
  public static Placement read(String text) {
    try {
      List<String[]> lines = text.lines().map(line -> line.split(" ", -1)).toList();
      boolean hasThree = lines.get(6)[0].equals(SECOND_REPLICA);
      int history = hasThree ? 7 : 6;
      var placement =
          new Placement(
              lines.get(1)[1],
              lines.get(2)[1],
              Long.parseLong(lines.get(3)[1]),
              new Host(lines.get(4)[1], lines.get(4)[2]),
              new Host(lines.get(5)[1], lines.get(5)[2]),
              hasThree ? new Host(lines.get(6)[1], lines.get(6)[2]) : null,
              lines.get(history)[1],
              lines.get(history + 1)[1]);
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
            .toList(),
        history.handover() instanceof KeyHandover keys
            ? new CodeKeys(ownerKey, keys.checkedFromMillis(), keys.wrapped())
            : null);
  }

  /** The stamp is a hash of the signed text. Anyone can alter a signature and keep it valid. */
  public Roster roster() {
    long stamp = HexFormat.fromHexDigitsToLong(Keys.sha256(body()), 0, 2 * Long.BYTES) | 1;
    return new Roster(
        stamp, signedAtMillis, keys(), moves().areAllOthersOff(), history().goOnFrom());
  }

  /** The primary first. */
  public List<Host> hosts() {
    return secondReplica == null
        ? List.of(primary, replica)
        : List.of(primary, replica, secondReplica);
  }

  /** Those of the {@link #hosts}. */
  public List<String> keys() {
    return hosts().stream().map(Host::key).toList();
  }

  public boolean namesAsReplica(String key) {
    return names(key) && !primary.key.equals(key);
  }

  /** Whether one of the nodes has this key. */
  public boolean names(String key) {
    return keys().contains(key);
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
    String second =
        secondReplica == null
            ? ""
            : "\n" + SECOND_REPLICA + " " + secondReplica.url + " " + secondReplica.key;
    List<String> lines =
        List.of(
            "peerlog-placement " + (secondReplica != null ? 3 : isFirstFormat ? 1 : 2),
            "peer " + peer,
            "owner " + ownerKey,
            "signed-at " + signedAtMillis,
            "primary " + primary.url + " " + primary.key,
            "replica " + replica.url + " " + replica.key + second,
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
