package org.peerlog.peer.trust;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.cert.X509Certificate;
import java.util.Base64;
import java.util.List;

/**
 * The authority's word that a key has left the directory. Whoever refuses that key shows this to
 * its holder, which then stops serving. It is signed apart from the directory, since a node that is
 * out must not see later directories, and no member may stop another on its own word.
 *
 * @param key a fingerprint
 * @param serial of the first directory that lacks the key
 * @param keptPeer the peer that left the consortium with the node, whose copies have no successor
 *     and may go on serving it until it comes back; or {@link #NO_PEER}
 * @param signatures one from each of the authority's keys that was trusted then, in Base64
 */
public record Dismissal(String key, long serial, String keptPeer, List<String> signatures) {
  /** No peer can have this name. */
  public static final String NO_PEER = "-";

  static final String WORD = "dismissed";

  private static final int MOST_SIGNATURES = 2;

  public Dismissal {
    signatures = List.copyOf(signatures);
  }

  public static Dismissal sign(String key, long serial, String keptPeer, List<Authority> signers) {
    byte[] statement = new Dismissal(key, serial, keptPeer, List.of()).statement();
    List<String> signatures =
        signers.stream()
            .map(signer -> Keys.sign(signer.keys().getPrivate(), statement))
            .map(Base64.getEncoder()::encodeToString)
            .toList();
    return new Dismissal(key, serial, keptPeer, signatures);
  }

  /** The line may be hostile. */
  public static Dismissal verify(String line, List<X509Certificate> authorities) {
    try {
      Dismissal read = parse(line.strip().split(" ", -1));
      for (String signature : read.signatures.stream().limit(MOST_SIGNATURES).toList()) {
        byte[] bytes = Base64.getDecoder().decode(signature);
        if (authorities.stream()
            .anyMatch(signer -> Keys.verify(signer.getPublicKey(), read.statement(), bytes))) {
          return read;
        }
      }
    } catch (IndexOutOfBoundsException | IllegalArgumentException e) {
      throw new TrustException("a dismissal is damaged", e);
    }
    throw new TrustException("a dismissal is not signed by this consortium's authority");
  }

  static Dismissal parse(String[] words) {
    return new Dismissal(
        words[1], Long.parseLong(words[2]), words[3], List.of(words[4].split(",", -1)));
  }

  /** As it is listed in the directory, sent and saved. */
  public String line() {
    return String.join(
            " ", WORD, key, Long.toString(serial), keptPeer, String.join(",", signatures))
        + "\n";
  }

  private byte[] statement() {
    return ("peerlog-dismissal " + key + " " + serial + " " + keptPeer).getBytes(UTF_8);
  }
}
