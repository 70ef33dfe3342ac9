package org.peerlog.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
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
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A PEM file of authorities' certificates, perhaps with revocation lists and revoked keys. */
final class TrustFile {
  private static final Pattern BLOCK =
      Pattern.compile("-----BEGIN (CERTIFICATE|X509 CRL)-----[^-]*-----END \\1-----");

  private static final Pattern REVOKED_KEY =
      Pattern.compile("^revoked-key ([0-9a-f]{64}) (\\S+) (\\d{1,18})$", Pattern.MULTILINE);

  /**
   * Revokes a key's certificates whatever their serial numbers.
   *
   * @param host only those for this one, unless it is a star
   * @param beforeSeconds only those that begin before this time
   */
  private record RevokedKey(String fingerprint, String host, long beforeSeconds) {
    boolean covers(X509Certificate certificate, String itsKey) throws GeneralSecurityException {
      if (!fingerprint.equals(itsKey)
          || certificate.getNotBefore().toInstant().getEpochSecond() >= beforeSeconds) {
        return false;
      }
      Collection<List<?>> names = certificate.getSubjectAlternativeNames();
      return host.equals("*")
          || (names != null && names.stream().anyMatch(name -> host.equals(name.get(1))));
    }
  }

  private TrustFile() {}

  static PKIXBuilderParameters read(Path file) throws IOException, GeneralSecurityException {
    var factory = CertificateFactory.getInstance("X.509");
    var anchors = new HashSet<TrustAnchor>();
    var lists = new ArrayList<CRL>();
    String text = Files.readString(file, ISO_8859_1);
    for (Matcher block = BLOCK.matcher(text); block.find(); ) {
      var bytes = new ByteArrayInputStream(block.group().getBytes(ISO_8859_1));
      if (block.group(1).equals("CERTIFICATE")) {
        anchors.add(new TrustAnchor((X509Certificate) factory.generateCertificate(bytes), null));
      } else {
        lists.add(factory.generateCRL(bytes));
      }
    }
    List<RevokedKey> keys =
        REVOKED_KEY
            .matcher(text)
            .results()
            .map(
                line -> new RevokedKey(line.group(1), line.group(2), Long.parseLong(line.group(3))))
            .toList();
    var parameters = new PKIXBuilderParameters(anchors, null);
    // The JDK's own check would refuse every authority that has no list in the file.
    parameters.setRevocationEnabled(false);
    parameters.addCertPathChecker(new NotRevoked(lists, keys));
    return parameters;
  }

  private static final class NotRevoked extends PKIXCertPathChecker {
    private final List<CRL> lists;
    private final List<RevokedKey> keys;

    NotRevoked(List<CRL> lists, List<RevokedKey> keys) {
      this.lists = lists;
      this.keys = keys;
    }

    @Override
    public void check(Certificate certificate, Collection<String> extensions)
        throws CertPathValidatorException {
      if (lists.stream().anyMatch(list -> list.isRevoked(certificate))
          || hasRevokedKey((X509Certificate) certificate)) {
        throw new CertPathValidatorException("the node's certificate has been revoked");
      }
    }

    private boolean hasRevokedKey(X509Certificate certificate) throws CertPathValidatorException {
      try {
        byte[] encoded = certificate.getPublicKey().getEncoded();
        String key = HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(encoded));
        for (RevokedKey revoked : keys) {
          if (revoked.covers(certificate, key)) {
            return true;
          }
        }
        return false;
      } catch (GeneralSecurityException e) {
        throw new CertPathValidatorException("the node's certificate can't be read", e);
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
