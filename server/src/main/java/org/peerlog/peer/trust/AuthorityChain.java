package org.peerlog.peer.trust;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The certificates of every key that the authority has had, oldest first, each endorsed by the key
 * before it. The directory carries the chain, so a node that knows any one key can find the latest.
 *
 * <p>Invariant: only the latest key signs directories. The one before it is still believed about
 * nodes' certificates, until it is retired.
 *
 * @param isRotating whether the key before the latest has yet to be retired
 */
public record AuthorityChain(List<Link> links, boolean isRotating) {
  public static final String RETIRED = "retired-authority ";

  private static final String LINK = "authority ";
  private static final String ROTATING = "rotating";

  /**
   * @param endorsement the signature of the key before, in Base64; the first has none
   */
  public record Link(X509Certificate certificate, String endorsement) {}

  public AuthorityChain {
    links = List.copyOf(links);
  }

  public static AuthorityChain of(X509Certificate first) {
    return new AuthorityChain(List.of(new Link(first, "none")), false);
  }

  public X509Certificate latest() {
    return links.getLast().certificate;
  }

  /** Those whose certificates for nodes are believed, the latest first. */
  public List<X509Certificate> trusted() {
    return links.reversed().stream().limit(isRotating ? 2 : 1).map(Link::certificate).toList();
  }

  public boolean includes(X509Certificate certificate) {
    return links.stream().anyMatch(link -> link.certificate.equals(certificate));
  }

  /**
   * @param latestKey that of {@link #latest}
   */
  public AuthorityChain rotatedTo(X509Certificate next, PrivateKey latestKey) {
    String endorsement = Base64.getEncoder().encodeToString(Keys.sign(latestKey, statement(next)));
    return new AuthorityChain(
        Stream.concat(links.stream(), Stream.of(new Link(next, endorsement))).toList(), true);
  }

  public AuthorityChain withFormerRetired() {
    return new AuthorityChain(links, false);
  }

  /** A chain of one says nothing that a node does not know, and so has no text. */
  public String text() {
    var text = new StringBuilder();
    for (Link link : links.size() == 1 ? List.<Link>of() : links) {
      text.append(LINK + Pem.base64(link.certificate) + " " + link.endorsement + "\n");
    }
    return text + (isRotating ? ROTATING + "\n" : "");
  }

  /** Lines for {@code ca.pem} that TLS passes over, and with which old records can be checked. */
  public String retiredKeys(Instant now) {
    var text = new StringBuilder();
    for (Link link : links.subList(0, links.size() - trusted().size())) {
      text.append(
          RETIRED
              + Pem.base64(link.certificate)
              + " "
              + Authority.validFrom(now).getEpochSecond()
              + "\n");
    }
    return text.toString();
  }

  /** A key that is believed, and all that follow it in a chain's text, which may be hostile. */
  public static List<X509Certificate> keysFrom(X509Certificate known, String text) {
    return read(text, known).links.stream()
        .map(Link::certificate)
        .dropWhile(each -> !each.equals(known))
        .toList();
  }

  static boolean isLine(String line) {
    return line.startsWith(LINK) || line.equals(ROTATING);
  }

  /**
   * The key that must have signed a directory. The text may be hostile, so this skips the keys
   * before the known one, and stops at the first that is not endorsed.
   *
   * @throws TrustException as {@link #read} does
   */
  static X509Certificate signerOf(String directory, X509Certificate known) {
    int from = directory.indexOf(LINK + Pem.base64(known) + " ");
    return from < 0 ? known : read(directory.substring(from), known).latest();
  }

  /**
   * Reads a directory's chain, and parses every certificate in it.
   *
   * @param known a key that is believed already
   * @throws TrustException unless the chain leads on from that key
   */
  static AuthorityChain read(String directory, X509Certificate known) {
    var links = new ArrayList<Link>();
    boolean isPastKnown = false;
    Iterator<String> lines = directory.lines().filter(line -> line.startsWith(LINK)).iterator();
    while (lines.hasNext()) {
      String[] words = lines.next().split(" ", 4);
      if (words.length != 3) {
        throw new TrustException("the directory's list of the authority's keys is damaged");
      }
      var link = new Link(Pem.certificate(Pem.wrapCertificate(words[1])), words[2]);
      if (isPastKnown && !endorses(links.getLast().certificate, link)) {
        throw new TrustException("the directory names a key that the authority has not endorsed");
      }
      isPastKnown |= link.certificate.equals(known);
      links.add(link);
    }
    return isPastKnown
        ? new AuthorityChain(links, directory.lines().anyMatch(ROTATING::equals))
        : of(known);
  }

  private static boolean endorses(X509Certificate before, Link link) {
    try {
      byte[] signature = Base64.getDecoder().decode(link.endorsement);
      return Keys.verify(before.getPublicKey(), statement(link.certificate), signature);
    } catch (IllegalArgumentException notBase64) {
      return false;
    }
  }

  private static byte[] statement(X509Certificate next) {
    return ("peerlog-next-authority " + Pem.base64(next)).getBytes(UTF_8);
  }
}
