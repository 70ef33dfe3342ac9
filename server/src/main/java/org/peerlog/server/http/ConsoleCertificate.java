package org.peerlog.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.vertx.core.buffer.Buffer;
import io.vertx.core.net.KeyCertOptions;
import io.vertx.core.net.PemKeyCertOptions;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.time.Instant;
import javax.net.ssl.X509KeyManager;
import org.peerlog.peer.trust.Pem;
import org.peerlog.peer.trust.TrustException;

/**
 * A certificate from an authority that browsers trust already, with its key. Both are PEM text.
 *
 * @param chain the host's certificate first, and then those of intermediate authorities
 */
public record ConsoleCertificate(String chain, String key) {
  /**
   * @throws TrustException unless the two belong together
   */
  public ConsoleCertificate {
    X509Certificate certificate = Pem.certificate(chain);
    boolean match;
    try {
      match = match(privateKey(options(chain, key)), certificate);
    } catch (Exception e) {
      throw new TrustException(
          "the key must be the certificate's, in PEM form and with no password: " + e.getMessage(),
          e);
    }
    if (!match) {
      throw new TrustException("the first certificate was issued for another key");
    }
  }

  public Instant expiry() {
    return Pem.certificate(chain).getNotAfter().toInstant();
  }

  KeyCertOptions options() {
    return options(chain, key);
  }

  private static PemKeyCertOptions options(String chain, String key) {
    return new PemKeyCertOptions()
        .setCertValue(Buffer.buffer(chain))
        .setKeyValue(Buffer.buffer(key));
  }

  @SuppressWarnings("NullAway") // Vert.x is needed only to read files.
  private static PrivateKey privateKey(PemKeyCertOptions options) throws Exception {
    KeyStore store = options.loadKeyStore(null);
    var keys = (X509KeyManager) options.getKeyManagerFactory(null).getKeyManagers()[0];
    return keys.getPrivateKey(store.aliases().nextElement());
  }

  private static boolean match(PrivateKey key, X509Certificate certificate)
      throws GeneralSecurityException {
    byte[] message = "peerlog console".getBytes(US_ASCII);
    var signer =
        Signature.getInstance(
            key.getAlgorithm().equals("EC") ? "SHA256withECDSA" : "SHA256withRSA");
    signer.initSign(key);
    signer.update(message);
    byte[] signature = signer.sign();
    signer.initVerify(certificate.getPublicKey());
    signer.update(message);
    return signer.verify(signature);
  }

  /** Leaves out the key. */
  @Override
  public String toString() {
    return "a console's certificate";
  }
}
