package org.peerlog.peer.trust;

import static org.assertj.core.api.Assertions.assertThat;

import java.security.GeneralSecurityException;
import java.security.cert.CertPathValidator;
import java.security.cert.CertPathValidatorException;
import java.security.cert.CertificateFactory;
import java.security.cert.PKIXParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import org.bouncycastle.jce.provider.BouncyCastleProvider;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BrowserCertificateTest {
  @ParameterizedTest(name = "limited to {0}, {1} is trusted: {2}")
  @CsvSource({
    "a.acme.example, a.acme.example, true",
    "a.acme.example, bank.example, false",
    "a.acme.example, acme.example, false",
    "a.acme.example, 192.0.2.7, false",
    "192.0.2.7, 192.0.2.7, true",
    "192.0.2.7, 192.0.2.8, false",
    "192.0.2.7, 2001:db8::7, false",
    "192.0.2.7, bank.example, false",
    "2001:db8::7, 2001:db8::7, true",
  })
  void aBrowsersCertificateVouchesOnlyForItsHosts(String limit, String host, boolean isTrusted)
      throws GeneralSecurityException {
    Instant now = Instant.now();
    var authority = Authority.create(now);
    var request =
        new JoinRequest(
            Claims.of("n0", List.of("acme")),
            new Endpoint(host, 1, 2),
            Keys.generate().getPublic());
    X509Certificate node = authority.issue(request, now, Duration.ofDays(1));

    assertThat(isValid(node, authority.limitedTo(List.of(limit), now), authority))
        .isEqualTo(isTrusted);
  }

  /** Java applies no constraints of a trust anchor, so the limited certificate goes in the path. */
  private static boolean isValid(X509Certificate node, X509Certificate limited, Authority authority)
      throws GeneralSecurityException {
    var parameters = new PKIXParameters(Set.of(new TrustAnchor(authority.certificate(), null)));
    parameters.setRevocationEnabled(false);
    var path = CertificateFactory.getInstance("X.509").generateCertPath(List.of(node, limited));
    try {
      var _ =
          CertPathValidator.getInstance("PKIX", new BouncyCastleProvider())
              .validate(path, parameters);
      return true;
    } catch (CertPathValidatorException _) {
      return false;
    }
  }
}
