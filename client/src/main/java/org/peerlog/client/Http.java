package org.peerlog.client;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.SocketException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpHeaders;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import javax.net.ssl.CertPathTrustManagerParameters;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;

/** HTTP clients set up for Peerlog. One can be shared by any number of {@link PeerClient}s. */
public final class Http {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);

  private Http() {}

  /** Trusts the system's certificate authorities. */
  public static HttpClient standard() {
    return with(systemTrust());
  }

  /**
   * Trusts the system's certificate authorities. A release's own Java has those of the machine that
   * built it, so its launcher names this machine's bundle in {@code peerlog.system-authorities}.
   */
  public static SSLContext systemTrust() {
    String bundle = System.getProperty("peerlog.system-authorities");
    try {
      if (bundle == null || System.getProperty("javax.net.ssl.trustStore") != null) {
        return SSLContext.getDefault();
      }
      KeyStore authorities = KeyStore.getInstance(KeyStore.getDefaultType());
      authorities.load(null, null);
      try (InputStream pem = Files.newInputStream(Path.of(bundle))) {
        for (Certificate each : CertificateFactory.getInstance("X.509").generateCertificates(pem)) {
          authorities.setCertificateEntry("authority " + authorities.size(), each);
        }
      }
      var trust = TrustManagerFactory.getInstance("PKIX");
      trust.init(authorities);
      SSLContext tls = SSLContext.getInstance("TLS");
      tls.init(null, trust.getTrustManagers(), null);
      return tls;
    } catch (GeneralSecurityException | IOException e) {
      throw new IllegalStateException("can't read the system's authorities in " + bundle, e);
    }
  }

  /**
   * Trusts only the authorities in a PEM file, such as the consortium's {@code ca.pem}, and no
   * certificate that a revocation list in that file names. The file is read once.
   */
  public static HttpClient trusting(Path authorities) throws IOException {
    try {
      var trust = TrustManagerFactory.getInstance("PKIX");
      trust.init(new CertPathTrustManagerParameters(TrustFile.read(authorities)));
      SSLContext tls = SSLContext.getInstance("TLS");
      tls.init(null, trust.getTrustManagers(), null);
      return with(tls);
    } catch (GeneralSecurityException e) {
      throw new IOException(authorities + " is not a certificate in PEM form", e);
    }
  }

  /** For loopback. It trusts no server, which spares it reading the system's certificates. */
  public static HttpClient plain() {
    try {
      SSLContext tls = SSLContext.getInstance("TLS");
      tls.init(null, new TrustManager[0], null);
      return with(tls);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this JDK lacks TLS", e);
    }
  }

  /** Starts to set up HTTP and JSON on other threads, for a short program that will need both. */
  public static void prepare() {
    Thread.ofPlatform().daemon().start(() -> plain().shutdownNow());
    Thread.ofPlatform().daemon().start(Json::prepare);
  }

  /** Trusts whom the context does. */
  public static HttpClient with(SSLContext tls) {
    return builder().sslContext(tls).build();
  }

  private static HttpClient.Builder builder() {
    return HttpClient.newBuilder()
        .version(HttpClient.Version.HTTP_1_1)
        .connectTimeout(CONNECT_TIMEOUT);
  }

  /** A token may travel in the clear only within one machine. */
  static boolean isPrivate(URI url) {
    String host = String.valueOf(url.getHost());
    return "https".equals(url.getScheme())
        || ("http".equals(url.getScheme())
            && host.matches("localhost|127(\\.\\d{1,3}){3}|\\[::1]"));
  }

  static RefusedException refusal(int status, HttpHeaders headers, byte[] body) throws IOException {
    JsonNode error;
    try {
      error = Json.MAPPER.readTree(body).path("error");
    } catch (JsonProcessingException _) {
      error = MissingNode.getInstance();
    }
    long seconds =
        headers
            .firstValue("Retry-After")
            .filter(value -> value.matches("\\d{1,9}"))
            .map(Long::parseLong)
            .orElse(1L);
    return new RefusedException(status, error, Duration.ofSeconds(seconds));
  }

  /** The JDK's exceptions often have no message at all. */
  static String describe(URI node, IOException failure) {
    String problem =
        switch (failure) {
          case ConnectException _ -> "can't connect";
          case HttpConnectTimeoutException _ -> "can't connect in time";
          case SSLHandshakeException _ ->
              "no trusted TLS connection; check the authority's certificate and the host's name,"
                  + " and that the node has not been removed";
          case JsonProcessingException _ -> "the reply was cut short or is not JSON";
          default -> failure.getMessage() == null ? failure.toString() : failure.getMessage();
        };
    return node.getScheme() + "://" + node.getAuthority() + ": " + problem;
  }

  /** Of a lost connection, the JDK says only that its "header parser received no bytes". */
  static String describeWrite(URI node, IOException failure) {
    if (failure.getClass() != IOException.class && failure.getClass() != SocketException.class) {
      return describe(node, failure);
    }
    String problem =
        "the connection ended with no reply, so the write may or may not have been saved. If the node ended it, its log says why; a proxy may end an upload that pauses (%s)"
            .formatted(failure.getMessage());
    return describe(node, new IOException(problem));
  }
}
