package org.peerlog.peer.trust;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.NodeAddress;

/**
 * A directory that the consortium's authority signed, so anyone may pass it on.
 *
 * <p>Invariant: the signature was checked before anything in the text was read, other than the
 * chain of keys that leads to the signer's.
 */
public final class SignedDirectory {
  private static final String SIGNATURE = "signature ";

  private final String text;
  private final Register register;
  private final AuthorityChain authorities;
  private final Directory directory;
  private final Map<String, Register.Node> nodesByKey = new HashMap<>();

  private SignedDirectory(String text, Register register, AuthorityChain authorities) {
    this.authorities = authorities;
    this.text = text;
    this.register = register;
    this.directory = register.directory();
    register.nodes().forEach(node -> nodesByKey.put(node.key(), node));
  }

  static SignedDirectory sign(Register register, AuthorityChain chain, PrivateKey authority) {
    String body = register.text() + chain.text();
    byte[] signature = Keys.sign(authority, body.getBytes(UTF_8));
    return new SignedDirectory(
        body + SIGNATURE + Base64.getEncoder().encodeToString(signature) + "\n", register, chain);
  }

  /**
   * The text may be hostile.
   *
   * @param authority a key of the authority's. No earlier one is believed.
   */
  public static SignedDirectory verify(String text, X509Certificate authority) {
    X509Certificate signer = AuthorityChain.signerOf(body(text), authority);
    String body = signedBody(text, signer);
    AuthorityChain chain = AuthorityChain.read(body, authority);
    if (!chain.latest().equals(signer)) {
      throw new TrustException("the directory's list of the authority's keys is damaged");
    }
    try {
      return new SignedDirectory(text, Register.parse(body), chain);
    } catch (IndexOutOfBoundsException | IllegalArgumentException e) {
      throw new TrustException("the directory is signed, but has a line that can't be read", e);
    }
  }

  /** All that comes before the signature, which must be this signer's. */
  private static String signedBody(String text, X509Certificate signer) {
    String body = body(text);
    if (body.isEmpty()
        || !Keys.verify(
            signer.getPublicKey(), body.getBytes(UTF_8), signature(text, body.length()))) {
      throw new TrustException(
          "the directory was changed after signing, or is not signed by this consortium's"
              + " authority; get a fresh copy from the administrator");
    }
    return body;
  }

  private static String body(String text) {
    return text.substring(0, text.lastIndexOf("\n" + SIGNATURE) + 1);
  }

  private static byte[] signature(String text, int line) {
    try {
      return Base64.getDecoder().decode(text.substring(line + SIGNATURE.length()).strip());
    } catch (IllegalArgumentException notBase64) {
      return new byte[0];
    }
  }

  /**
   * The node that holds this certificate, whose issuer the caller has checked. The certificate must
   * agree with the directory: the same key, the same name, and every peer that lives there, unless
   * the directory says that a later certificate for that key has added it. So the rest of the
   * system may believe the directory about whom a proven node speaks for.
   */
  public NodeAddress identify(X509Certificate certificate, Instant now) {
    Claims claims = Claims.of(certificate);
    String whose = "the certificate of node " + claims.node();
    Instant from = certificate.getNotBefore().toInstant();
    Instant until = certificate.getNotAfter().toInstant();
    if (now.isAfter(until)) {
      throw new TrustException(whose + " expired at " + until + "; renew it");
    }
    if (now.isBefore(from)) {
      throw new TrustException(whose + " is not valid before " + from + "; check the clock");
    }
    Register.Node listed = nodesByKey.get(Keys.fingerprint(certificate.getPublicKey()));
    if (listed == null) {
      throw new TrustException(
          "%s has a key that is not in directory %d: the node was removed or its key replaced"
              .formatted(whose, serial()));
    }
    NodeAddress node = listed.address();
    if (!node.name().equals(claims.node())) {
      throw new TrustException(whose + " has the key of node " + node.name());
    }
    for (String peer : register.peersOn(node.id())) {
      if (!claims.peers().contains(peer) && !listed.addedPeers().contains(peer)) {
        throw new TrustException(
            "%s does not name the peer %s, which directory %d puts there; install the new one"
                .formatted(whose, peer, serial()));
      }
    }
    return node;
  }

  public long serial() {
    return register.serial();
  }

  public AuthorityChain authorities() {
    return authorities;
  }

  public Register register() {
    return register;
  }

  public Directory directory() {
    return directory;
  }

  /** As it is stored and sent, with its signature. */
  public String text() {
    return text;
  }
}
