package org.peerlog.peer.trust;

import io.netty.handler.ssl.OpenSslCachingX509KeyManagerFactory;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.Certificate;
import java.security.cert.X509Certificate;
import java.security.interfaces.ECPrivateKey;
import java.util.List;
import javax.crypto.SecretKey;
import javax.crypto.spec.SecretKeySpec;
import javax.net.ssl.KeyManagerFactory;

/** What one node shows to others, and the authority's keys that it believes. */
public record Credentials(
    PrivateKey key, X509Certificate certificate, List<X509Certificate> authorities) {
  /** Checks that the three belong together. */
  public Credentials {
    if (!isIssuedByOneOf(authorities, certificate)) {
      throw new TrustException(
          "the certificate was not signed by this consortium's authority, or its key has been"
              + " retired; install the latest certificate and directory");
    }
    if (!Keys.match(key, certificate.getPublicKey())) {
      throw new TrustException("the certificate was issued for another key than this node's");
    }
  }

  public static boolean isIssuedByOneOf(
      List<X509Certificate> authorities, X509Certificate certificate) {
    return authorities.stream().anyMatch(authority -> isIssuer(authority, certificate));
  }

  private static boolean isIssuer(X509Certificate authority, X509Certificate certificate) {
    try {
      certificate.verify(authority.getPublicKey());
      return true;
    } catch (GeneralSecurityException _) {
      return false;
    }
  }

  public KeyPair keys() {
    return new KeyPair(certificate.getPublicKey(), key);
  }

  /** For either end of TLS. BoringSSL then parses the key once, and not for each handshake. */
  public KeyManagerFactory keyManagers() {
    try {
      char[] inMemoryOnly = {};
      // PKCS12 would stretch that password, which takes a new JVM a tenth of a second each time.
      var store = KeyStore.getInstance("JKS");
      store.load(null, null);
      store.setKeyEntry("node", key, inMemoryOnly, new Certificate[] {certificate});
      var managers =
          new OpenSslCachingX509KeyManagerFactory(
              KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm()));
      managers.init(store, inMemoryOnly);
      return managers;
    } catch (GeneralSecurityException | IOException e) {
      throw new IllegalStateException("the node's key was checked when it was read", e);
    }
  }

  /** A key for codes that this node alone makes and checks, derived from its private key. */
  public SecretKey secret() {
    byte[] scalar = ((ECPrivateKey) key).getS().toByteArray();
    return new SecretKeySpec(Keys.derive(scalar, "peerlog node secret", 32), "HmacSHA256");
  }

  /** Leaves out the key. */
  @Override
  public String toString() {
    return "credentials of " + certificate.getSubjectX500Principal();
  }
}
