package org.peerlog.trust;

import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;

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

  /** Leaves out the key. */
  @Override
  public String toString() {
    return "credentials of " + certificate.getSubjectX500Principal();
  }
}
