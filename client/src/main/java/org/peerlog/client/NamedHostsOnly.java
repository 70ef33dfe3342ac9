package org.peerlog.client;

import java.net.Socket;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;

/**
 * Keeps the JDK from taking a certificate's common name for its host, as it does if the certificate
 * lists no host name. An earlier release put the node's name there, which its member chooses.
 */
final class NamedHostsOnly extends X509ExtendedTrustManager {
  private static final Integer DNS_NAME = 2;

  private final X509ExtendedTrustManager standard;

  NamedHostsOnly(X509ExtendedTrustManager standard) {
    this.standard = standard;
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String type, SSLEngine engine)
      throws CertificateException {
    standard.checkServerTrusted(chain, type, engine);
    String host = String.valueOf(engine.getPeerHost());
    boolean isAddress = host.contains(":") || host.matches("\\d+(\\.\\d+){3}");
    Collection<List<?>> names = chain[0].getSubjectAlternativeNames();
    if (!isAddress
        && (names == null || names.stream().noneMatch(name -> DNS_NAME.equals(name.getFirst())))) {
      throw new CertificateException("the certificate lists no host name");
    }
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String type, Socket socket)
      throws CertificateException {
    throw unused();
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String type) throws CertificateException {
    throw unused();
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String type, SSLEngine engine)
      throws CertificateException {
    throw unused();
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String type, Socket socket)
      throws CertificateException {
    throw unused();
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String type) throws CertificateException {
    throw unused();
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return standard.getAcceptedIssuers();
  }

  private static CertificateException unused() {
    return new CertificateException("this checks only the servers of an HTTP client");
  }
}
