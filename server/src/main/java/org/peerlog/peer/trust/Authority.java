package org.peerlog.peer.trust;

import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.CRLReason;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.Extensions;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.GeneralSubtree;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.asn1.x509.NameConstraints;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v2CRLBuilder;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** A signing key of the consortium. It vouches for nodes and signs directories, and is offline. */
public record Authority(KeyPair keys, X509Certificate certificate) {
  private static final Duration OWN_LIFETIME = Duration.ofDays(20 * 365);

  /** Certificates start this long ago, for machines whose clocks are behind. */
  private static final Duration CLOCK_SKEW = Duration.ofDays(1);

  private static final SecureRandom RANDOM = new SecureRandom();

  public static Authority create(Instant now) {
    KeyPair keys = Keys.generate();
    var name =
        new X500Name("CN=Peerlog consortium " + Keys.fingerprint(keys.getPublic()).substring(0, 8));
    try {
      X509v3CertificateBuilder draft =
          draft(name, name, keys.getPublic(), now, OWN_LIFETIME)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
              .addExtension(
                  Extension.keyUsage,
                  true,
                  new KeyUsage(
                      KeyUsage.keyCertSign | KeyUsage.cRLSign | KeyUsage.digitalSignature));
      return new Authority(keys, sign(draft, keys.getPrivate()));
    } catch (IOException | GeneralSecurityException | OperatorCreationException e) {
      throw new TrustException("the authority cannot be made: " + e.getMessage(), e);
    }
  }

  /** A certificate for both ends of a link, and for HTTPS under the node's host name. */
  public X509Certificate issue(JoinRequest request, Instant now, Duration lifetime) {
    return issue(request, Standby.NONE, now, lifetime);
  }

  /** The same, for a node that does not hold all the members that it names. */
  public X509Certificate issue(
      JoinRequest request, Standby standby, Instant now, Duration lifetime) {
    var names = new ArrayList<GeneralName>();
    names.add(nameOf(request.endpoint().host()));
    names.add(JoinRequest.uri(request.claims().uri()));
    if (!standby.equals(Standby.NONE)) {
      names.add(JoinRequest.uri(standby.uri()));
    }
    KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
    var issuer = X500Name.getInstance(certificate.getSubjectX500Principal().getEncoded());
    try {
      X509v3CertificateBuilder draft =
          draft(issuer, JoinRequest.subject(request.claims()), request.key(), now, lifetime)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
              .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
              .addExtension(
                  Extension.subjectAlternativeName,
                  false,
                  new GeneralNames(names.toArray(GeneralName[]::new)))
              .addExtension(
                  Extension.authorityKeyIdentifier,
                  false,
                  new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(keys.getPublic()));
      return sign(draft, keys.getPrivate());
    } catch (IOException | GeneralSecurityException | OperatorCreationException e) {
      throw new TrustException("the certificate cannot be issued: " + e.getMessage(), e);
    }
  }

  /**
   * This key's certificate, limited to HTTPS at some hosts and their subdomains. A browser trusts
   * an authority for every site, unless its certificate has such name constraints.
   */
  public X509Certificate limitedTo(List<String> hosts, Instant now) {
    var permitted = new ArrayList<GeneralSubtree>();
    for (String host : hosts) {
      String mask = !Endpoint.isIpAddress(host) ? "" : host.contains(":") ? "/128" : "/32";
      permitted.add(new GeneralSubtree(new GeneralName(nameOf(host).getTagNo(), host + mask)));
    }
    // A kind of name that is not listed is not limited, so each kind gets one that nobody has.
    permitted.add(new GeneralSubtree(new GeneralName(GeneralName.dNSName, "invalid")));
    permitted.add(new GeneralSubtree(new GeneralName(GeneralName.iPAddress, "0.0.0.0/32")));
    var name = X500Name.getInstance(certificate.getSubjectX500Principal().getEncoded());
    Duration left = Duration.between(now, certificate.getNotAfter().toInstant());
    try {
      X509v3CertificateBuilder draft =
          draft(name, name, keys.getPublic(), now, left)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign))
              .addExtension(
                  Extension.extendedKeyUsage,
                  false,
                  new ExtendedKeyUsage(KeyPurposeId.id_kp_serverAuth))
              .addExtension(
                  Extension.nameConstraints,
                  true,
                  new NameConstraints(permitted.toArray(GeneralSubtree[]::new), null));
      return sign(draft, keys.getPrivate());
    } catch (IOException | GeneralSecurityException | OperatorCreationException e) {
      throw new TrustException("the certificate cannot be made: " + e.getMessage(), e);
    }
  }

  /** Signs the register under the next serial. */
  public SignedDirectory publish(Register register, AuthorityChain chain) {
    return SignedDirectory.sign(register.withNextSerial(), chain, keys.getPrivate());
  }

  /**
   * An X.509 revocation list, in PEM, of those of these certificates that this key issued. It does
   * not expire before the key does, since the authority is offline and may sign nothing for years.
   */
  public String revocationList(List<X509Certificate> revoked, Instant now) {
    Date from = Date.from(validFrom(now));
    var list = new JcaX509v2CRLBuilder(certificate, from).setNextUpdate(certificate.getNotAfter());
    revoked.stream()
        .filter(each -> each.getIssuerX500Principal().equals(certificate.getSubjectX500Principal()))
        .forEach(each -> list.addCRLEntry(each.getSerialNumber(), from, CRLReason.unspecified));
    try {
      var signer = new JcaContentSignerBuilder(Keys.SIGNATURE).build(keys.getPrivate());
      return Pem.encode("X509 CRL", list.build(signer).getEncoded());
    } catch (IOException | OperatorCreationException e) {
      throw new TrustException("the revocation list cannot be signed: " + e.getMessage(), e);
    }
  }

  /** Whether a certificate from {@link #issue} lets its holder serve HTTPS under this host. */
  public static boolean namesHost(X509Certificate issued, String host) {
    try {
      Extensions extensions = new JcaX509CertificateHolder(issued).getExtensions();
      GeneralNames names =
          GeneralNames.fromExtensions(extensions, Extension.subjectAlternativeName);
      return names.getNames()[0].equals(nameOf(host));
    } catch (GeneralSecurityException e) {
      throw new TrustException("the certificate is damaged", e);
    }
  }

  /** The host of a certificate from {@link #issue}, as the JDK writes it. */
  public static String hostOf(X509Certificate issued) {
    try {
      return String.valueOf(issued.getSubjectAlternativeNames().iterator().next().get(1));
    } catch (GeneralSecurityException e) {
      throw new TrustException("the certificate is damaged", e);
    }
  }

  /** When a certificate that is issued now begins. */
  public static Instant validFrom(Instant now) {
    return now.minus(CLOCK_SKEW);
  }

  private static GeneralName nameOf(String host) {
    return new GeneralName(
        Endpoint.isIpAddress(host) ? GeneralName.iPAddress : GeneralName.dNSName, host);
  }

  private static X509v3CertificateBuilder draft(
      X500Name issuer, X500Name subject, PublicKey key, Instant now, Duration lifetime)
      throws IOException, GeneralSecurityException {
    var serial = new BigInteger(126, RANDOM).add(BigInteger.ONE);
    Date from = Date.from(validFrom(now));
    Date until = Date.from(now.plus(lifetime));
    return new JcaX509v3CertificateBuilder(issuer, serial, from, until, subject, key)
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(key));
  }

  private static X509Certificate sign(X509v3CertificateBuilder draft, PrivateKey key)
      throws GeneralSecurityException, OperatorCreationException {
    return new JcaX509CertificateConverter()
        .getCertificate(draft.build(new JcaContentSignerBuilder(Keys.SIGNATURE).build(key)));
  }
}
