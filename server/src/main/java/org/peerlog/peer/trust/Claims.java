package org.peerlog.peer.trust;

import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import org.peerlog.datalog.value.Names;

/**
 * What a certificate says of its holder: the node's name and the peers that it may speak for. It
 * travels as one alternative name, such as {@code peerlog:n0:acme,rivet-co}.
 */
public record Claims(String node, SortedSet<String> peers) {

  private static final String SCHEME = "peerlog:";
  private static final Integer URI_NAME = 6;

  /** The JDK refuses a handshake message of over 32 KiB. */
  private static final int LONGEST_URI = 28_000;

  public Claims {
    checkName("node", node);
    peers.forEach(peer -> checkName("peer", peer));
    if (peers.stream().mapToInt(peer -> peer.length() + 1).sum() > LONGEST_URI) {
      throw new TrustException(
          "the names of %d peers do not fit in the certificate of node %s; use more nodes"
              .formatted(peers.size(), node));
    }
    peers = Collections.unmodifiableSortedSet(new TreeSet<>(peers));
  }

  public static Claims of(String node, Collection<String> peers) {
    return new Claims(node, new TreeSet<>(peers));
  }

  public static Claims of(X509Certificate certificate) {
    return alternativeName(certificate, SCHEME)
        .map(Claims::parse)
        .orElseThrow(() -> new TrustException("the certificate is not that of a node"));
  }

  /** The first URI with that scheme. */
  static Optional<String> alternativeName(X509Certificate certificate, String scheme) {
    try {
      Collection<List<?>> names =
          Objects.requireNonNullElse(certificate.getSubjectAlternativeNames(), List.of());
      for (List<?> name : names) {
        if (URI_NAME.equals(name.get(0))
            && name.get(1) instanceof String uri
            && uri.startsWith(scheme)) {
          return Optional.of(uri);
        }
      }
    } catch (CertificateParsingException e) {
      throw new TrustException("the certificate's names are damaged", e);
    }
    return Optional.empty();
  }

  public static void checkName(String kind, String name) {
    if (!Names.isValid(name)) {
      throw new TrustException(
          "\"%s\" cannot name a %s: use up to 63 of a-z, 0-9, _ and -, starting with a letter"
              .formatted(name, kind));
    }
  }

  static Claims parse(String uri) {
    String[] parts = uri.split(":", -1);
    if (parts.length != 3) {
      throw new TrustException("the list of peers is damaged");
    }
    return of(parts[1], parts[2].isEmpty() ? List.of() : List.of(parts[2].split(",", -1)));
  }

  String uri() {
    return SCHEME + node + ":" + String.join(",", peers);
  }
}
