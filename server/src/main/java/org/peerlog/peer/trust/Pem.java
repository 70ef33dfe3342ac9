package org.peerlog.peer.trust;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.ByteArrayInputStream;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.security.spec.X509EncodedKeySpec;
import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;

/** PEM text, with the JDK alone, so that a starting node need not load Bouncy Castle. */
public final class Pem {
  private static final String CERTIFICATE = "CERTIFICATE";
  private static final String PRIVATE_KEY = "PRIVATE KEY";
  private static final String PUBLIC_KEY = "PUBLIC KEY";

  private Pem() {}

  public static String of(X509Certificate certificate) {
    return wrapCertificate(base64(certificate));
  }

  public static String wrapCertificate(String base64) {
    try {
      return encode(CERTIFICATE, Base64.getDecoder().decode(base64));
    } catch (IllegalArgumentException e) {
      throw new TrustException("the certificate is damaged", e);
    }
  }

  /** On one line. */
  static String base64(X509Certificate certificate) {
    try {
      return Base64.getEncoder().encodeToString(certificate.getEncoded());
    } catch (CertificateException e) {
      throw new TrustException("the certificate cannot be encoded", e);
    }
  }

  public static String of(KeyPair keys) {
    return encode(PRIVATE_KEY, keys.getPrivate().getEncoded())
        + encode(PUBLIC_KEY, keys.getPublic().getEncoded());
  }

  public static X509Certificate certificate(String text) {
    try {
      var encoded = new ByteArrayInputStream(decode(CERTIFICATE, text));
      return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(encoded);
    } catch (CertificateException e) {
      throw new TrustException("the certificate is damaged", e);
    }
  }

  public static List<X509Certificate> certificates(String text) {
    String begin = "-----BEGIN " + CERTIFICATE + "-----";
    return Stream.of(text.split(begin, -1)).skip(1).map(rest -> certificate(begin + rest)).toList();
  }

  public static KeyPair keys(String text) {
    try {
      var factory = KeyFactory.getInstance("EC");
      PrivateKey key = factory.generatePrivate(new PKCS8EncodedKeySpec(decode(PRIVATE_KEY, text)));
      return new KeyPair(
          factory.generatePublic(new X509EncodedKeySpec(decode(PUBLIC_KEY, text))), key);
    } catch (GeneralSecurityException e) {
      throw new TrustException("the key is damaged, or is not an elliptic-curve key", e);
    }
  }

  static String encode(String label, byte[] der) {
    String lines = Base64.getMimeEncoder(64, "\n".getBytes(US_ASCII)).encodeToString(der);
    return "-----BEGIN " + label + "-----\n" + lines + "\n-----END " + label + "-----\n";
  }

  static byte[] decode(String label, String text) {
    String begin = "-----BEGIN " + label + "-----";
    int from = text.indexOf(begin);
    int to = from < 0 ? -1 : text.indexOf("-----END " + label + "-----", from + begin.length());
    if (to < 0) {
      throw new TrustException(
          mixUp(label, text) + "there is no whole block that starts with " + begin);
    }
    try {
      return Base64.getMimeDecoder().decode(text.substring(from + begin.length(), to));
    } catch (IllegalArgumentException e) {
      throw new TrustException("the block that starts with " + begin + " is damaged", e);
    }
  }

  /** A node's request and its certificate both travel as files that end in .pem. */
  private static String mixUp(String wanted, String text) {
    if (wanted.equals("CERTIFICATE") && text.contains("-----BEGIN CERTIFICATE REQUEST-----")) {
      return "this is a node's request, and not the certificate that the administrator sends back:"
          + " ";
    }
    if (wanted.equals("CERTIFICATE REQUEST") && text.contains("-----BEGIN CERTIFICATE-----")) {
      return "this is a certificate, and not the request.pem that `peerlog member request` writes:"
          + " ";
    }
    return "";
  }
}
