package org.peerlog.peer.trust;

import static java.util.stream.Collectors.joining;

import java.security.cert.X509Certificate;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * The members that a certificate names although their owners had not placed them on its node. A
 * node may ask to stand by for any peer, so such a name alone gives it no right to sign for that
 * peer. It travels as one alternative name, such as {@code peerlog-standby:acme=KEY}.
 *
 * @param owners by peer, the start of the fingerprint of its owner's key
 */
public record Standby(Map<String, String> owners) {
  public static final Standby NONE = new Standby(Map.of());

  private static final String SCHEME = "peerlog-standby:";
  private static final String UNPLACED = "unplaced-key ";
  private static final String PLACED = "placed-key ";
  private static final int KEY_DIGITS = 32;

  /** For a peer that has yet to join. Only {@code ca.pem} can then say that it was placed. */
  private static final String NO_OWNER = "none";

  /**
   * @param lastPlacement by peer, also for one that has been removed
   */
  public static Standby of(
      JoinRequest request, Function<String, Optional<Placement>> lastPlacement) {
    String key = Keys.fingerprint(request.key());
    var owners = new TreeMap<String, String>();
    for (String peer : request.claims().peers()) {
      Optional<Placement> placed = lastPlacement.apply(peer);
      if (placed.filter(each -> each.names(key)).isEmpty()) {
        owners.put(peer, placed.map(Standby::ownerOf).orElse(NO_OWNER));
      }
    }
    return new Standby(owners);
  }

  public static Standby of(X509Certificate certificate) {
    var owners = new TreeMap<String, String>();
    String uri = Claims.alternativeName(certificate, SCHEME).orElse(SCHEME);
    for (String pair : uri.substring(SCHEME.length()).split(",", -1)) {
      String[] words = pair.split("=", 2);
      if (words.length == 2) {
        owners.put(words[0], words[1]);
      }
    }
    return new Standby(owners);
  }

  /** How {@code ca.pem} says that a key has never held a peer which its certificate names. */
  public static String unplacedLine(String key, String peer) {
    return UNPLACED + key + " " + peer;
  }

  /** How {@code ca.pem} says that a key which stood by for a peer has since held it. */
  public static String placedLine(String key, String peer) {
    return PLACED + key + " " + peer;
  }

  public static boolean isPlacedOrUnplacedLine(String line) {
    return line.startsWith(PLACED) || line.startsWith(UNPLACED);
  }

  public boolean includes(String peer) {
    return owners.containsKey(peer);
  }

  /** Whether it was issued for that peer after the peer had joined. */
  public boolean namesOwnerOf(String peer) {
    return !owners.getOrDefault(peer, NO_OWNER).equals(NO_OWNER);
  }

  /** Whether the placement's key is that of its peer's owner, as the authority knew it. */
  public boolean isByOwner(Placement placement) {
    return ownerOf(placement).equals(owners.get(placement.peer()));
  }

  String uri() {
    return owners.entrySet().stream()
        .map(each -> each.getKey() + "=" + each.getValue())
        .collect(joining(",", SCHEME, ""));
  }

  private static String ownerOf(Placement placement) {
    return Keys.fingerprint(placement.owner()).substring(0, KEY_DIGITS);
  }
}
