package org.peerlog.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CRL;
import java.security.cert.CertPathValidatorException;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.PKIXCertPathChecker;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A PEM file of authorities' certificates, perhaps with revocation lists among them. */
final class TrustFile {
  private static final Pattern BLOCK =
      Pattern.compile("-----BEGIN (CERTIFICATE|X509 CRL)-----[^-]*-----END \\1-----");

  private TrustFile() {}

  static PKIXBuilderParameters read(Path file) throws IOException, GeneralSecurityException {
    var factory = CertificateFactory.getInstance("X.509");
    var anchors = new HashSet<TrustAnchor>();
    var lists = new ArrayList<CRL>();
    for (Matcher block = BLOCK.matcher(Files.readString(file, ISO_8859_1)); block.find(); ) {
      var bytes = new ByteArrayInputStream(block.group().getBytes(ISO_8859_1));
      if (block.group(1).equals("CERTIFICATE")) {
        anchors.add(new TrustAnchor((X509Certificate) factory.generateCertificate(bytes), null));
      } else {
        lists.add(factory.generateCRL(bytes));
      }
    }
    var parameters = new PKIXBuilderParameters(anchors, null);
    // The JDK's own check would refuse every authority that has no list in the file.
    parameters.setRevocationEnabled(false);
    parameters.addCertPathChecker(new NotRevoked(lists));
    return parameters;
  }

  private static final class NotRevoked extends PKIXCertPathChecker {
    private final List<CRL> lists;

    NotRevoked(List<CRL> lists) {
      this.lists = lists;
    }

    @Override
    public void check(Certificate certificate, Collection<String> extensions)
        throws CertPathValidatorException {
      if (lists.stream().anyMatch(list -> list.isRevoked(certificate))) {
        throw new CertPathValidatorException("the node's certificate has been revoked");
      }
    }

    @Override
    public void init(boolean forward) {
      // It keeps nothing from one certificate to the next.
    }

    @Override
    public boolean isForwardCheckingSupported() {
      return true;
    }

    @Override
    public Set<String> getSupportedExtensions() {
      return Set.of();
    }
  }
}
