package org.peerlog.peer.record;

import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.peerlog.peer.trust.AuthorityChain;
import org.peerlog.peer.trust.Credentials;
import org.peerlog.peer.trust.Keys;
import org.peerlog.peer.trust.Pem;
import org.peerlog.peer.trust.Standby;
import org.peerlog.peer.trust.TrustException;

/**
 * Whether a consortium's {@code ca.pem} vouches for the signer of a record, at the record's time.
 *
 * <p>Records outlive keys, so a key that has since expired, been revoked or been retired still
 * counts. The file does not say when a key went out of use, only that it had by the file's own
 * time.
 */
public final class RecordTrust {
  private static final Pattern CERTIFICATE =
      Pattern.compile("-----BEGIN CERTIFICATE-----[^-]*-----END CERTIFICATE-----");
  private static final Pattern RETIRED =
      Pattern.compile("(?m)^" + AuthorityChain.RETIRED + "(\\S+) (\\d{1,12})$");
  private static final Pattern REVOKED =
      Pattern.compile("(?m)^revoked-key (\\S+) \\* (\\d{1,12})$");

  /** The file's times are set a day early, and the signer's clock may be a day ahead. */
  private static final Duration CLOCK_SKEW = Duration.ofDays(2);

  private final String file;
  private final List<X509Certificate> authorities;

  /**
   * @param file the text of {@code ca.pem}
   */
  public RecordTrust(String file) {
    this.file = file;
    this.authorities =
        CERTIFICATE.matcher(file).results().map(block -> Pem.certificate(block.group())).toList();
    if (authorities.isEmpty()) {
      throw new TrustException("there is no certificate in it; give the consortium's ca.pem");
    }
  }

  /**
   * Returns the reasons, if any, to believe the signer only if the record is as old as it says.
   *
   * @throws TrustException if the signer is not to be believed
   */
  public List<String> check(RecordSignature signature, Instant signedAt) {
    X509Certificate signer = signature.certificate();
    List<String> doubts = new ArrayList<>();
    if (!isIssuedByPresentOrLaterKey(signature)) {
      MatchResult retired =
          RETIRED
              .matcher(file)
              .results()
              .filter(line -> isIssuer(line.group(1), signer))
              .findFirst()
              .orElseThrow(
                  () -> new TrustException("its signer is not a node of this consortium's"));
      doubts.add(
          doubt("the authority's key that vouched for its signer", "retired", retired, signedAt));
    }
    if (signedAt.isBefore(signer.getNotBefore().toInstant())
        || signedAt.isAfter(signer.getNotAfter().toInstant())) {
      throw new TrustException("its signer's certificate was not valid at its date");
    }
    String key = Keys.fingerprint(signer.getPublicKey());
    if (file.lines().anyMatch(Standby.unplacedLine(key, signature.peer())::equals)) {
      throw new TrustException("it is signed by a node that has never held " + signature.peer());
    }
    if (!signature.showsPlacement()
        && file.lines().noneMatch(Standby.placedLine(key, signature.peer())::equals)) {
      throw new TrustException(
          "by this ca.pem, it is signed by a node that does not speak for " + signature.peer());
    }
    REVOKED
        .matcher(file)
        .results()
        .filter(line -> line.group(1).equals(key))
        .findFirst()
        .ifPresent(line -> doubts.add(doubt("its signer's key", "revoked", line, signedAt)));
    return doubts;
  }

  private boolean isIssuedByPresentOrLaterKey(RecordSignature signature) {
    return authorities.stream()
        .map(known -> AuthorityChain.keysFrom(known, signature.authorities()))
        .anyMatch(keys -> Credentials.isIssuedByOneOf(keys, signature.certificate()));
  }

  private static boolean isIssuer(String base64, X509Certificate signer) {
    return Credentials.isIssuedByOneOf(
        List.of(Pem.certificate(Pem.wrapCertificate(base64))), signer);
  }

  private static String doubt(String key, String fate, MatchResult line, Instant signedAt) {
    Instant outBy = Instant.ofEpochSecond(Long.parseLong(line.group(2))).plus(CLOCK_SKEW);
    if (signedAt.isAfter(outBy)) {
      throw new TrustException("%s had been %s before its date".formatted(key, fate));
    }
    return "%s has been %s. Whoever still has that key can sign a record with an old date"
        .formatted(key, fate);
  }
}
