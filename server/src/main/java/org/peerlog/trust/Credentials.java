package org.peerlog.trust;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.security.interfaces.ECPrivateKey;
import javax.crypto.KDF;
import javax.crypto.SecretKey;
import javax.crypto.spec.HKDFParameterSpec;

/** What one node shows to others, and the authority that it believes. */
public record Credentials(PrivateKey key, X509Certificate certificate, X509Certificate authority) {
  /** Checks that the three belong together. */
  public Credentials {
    try {
      certificate.verify(authority.getPublicKey());
    } catch (GeneralSecurityException e) {
      throw new TrustException("the certificate was not signed by this consortium's authority", e);
    }
    if (!Keys.match(key, certificate.getPublicKey())) {
      throw new TrustException("the certificate was issued for another key than this node's");
    }
  }

  public KeyPair keys() {
    return new KeyPair(certificate.getPublicKey(), key);
  }

  /** A key for codes that this node alone makes and checks, derived from its private key. */
  public SecretKey secret() {
    byte[] scalar = ((ECPrivateKey) key).getS().toByteArray();
    try {
      return KDF.getInstance("HKDF-SHA256")
          .deriveKey(
              "HmacSHA256",
              HKDFParameterSpec.ofExtract()
                  .addIKM(scalar)
                  .thenExpand("peerlog node secret".getBytes(US_ASCII), 32));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this JDK lacks HKDF", e);
    }
  }

  /** Leaves out the key. */
  @Override
  public String toString() {
    return "credentials of " + certificate.getSubjectX500Principal();
  }
}
