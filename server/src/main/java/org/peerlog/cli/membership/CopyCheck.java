package org.peerlog.cli.membership;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.net.Socket;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509ExtendedTrustManager;
import org.peerlog.trust.History.CompleteCopy;
import org.peerlog.trust.Keys;
import org.peerlog.trust.Placement;

/**
 * Asks nodes whether they have a peer's facts and tokens. It uses {@code /healthz}, which needs no
 * token: a replica's host must not be shown anything that stands for the owner.
 */
final class CopyCheck {
  private static final int PATIENCE_SECONDS = 5;
  private static final long MOST_BYTES = 4096;

  private CopyCheck() {}

  /** Leaves out the nodes that do not answer. */
  static List<CompleteCopy> ask(String peer, Collection<Placement.Host> hosts) {
    var replies = hosts.stream().distinct().map(host -> ask(peer, host)).toList();
    return replies.stream().flatMap(reply -> reply.join().stream()).toList();
  }

  private static CompletableFuture<Optional<CompleteCopy>> ask(String peer, Placement.Host host) {
    HttpClient http =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .sslContext(trusting(host.key()))
            .build();
    return http.sendAsync(
            HttpRequest.newBuilder(
                    URI.create(host.url() + "/healthz?peer=" + URLEncoder.encode(peer, UTF_8)))
                .build(),
            BodyHandlers.limiting(BodyHandlers.ofString(UTF_8), MOST_BYTES))
        .thenApply(reply -> read(reply.body(), host.key()))
        .orTimeout(PATIENCE_SECONDS, TimeUnit.SECONDS)
        .exceptionally(_ -> Optional.empty())
        .whenComplete((_, _) -> http.shutdownNow());
  }

  /** The key is in the reply too, since plain HTTP does not show who has answered. */
  private static Optional<CompleteCopy> read(String reply, String key) {
    try {
      JsonNode copy = new JsonMapper().readTree(reply).path("complete_copy");
      return copy.path("key").asText().equals(key)
          ? Optional.of(new CompleteCopy(key, copy.path("placed_at_ms").asLong()))
          : Optional.empty();
    } catch (JsonProcessingException _) {
      return Optional.empty();
    }
  }

  private static SSLContext trusting(String key) {
    try {
      SSLContext tls = SSLContext.getInstance("TLS");
      tls.init(null, new TrustManager[] {new OneKey(key)}, null);
      return tls;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this JDK lacks TLS", e);
    }
  }

  /** The owner is signing for this very key, so it needs no authority to vouch for it. */
  private static final class OneKey extends X509ExtendedTrustManager {
    private final String key;

    OneKey(String key) {
      this.key = key;
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String type)
        throws CertificateException {
      if (!Keys.fingerprint(chain[0].getPublicKey()).equals(key)) {
        throw new CertificateException("another node answered at its address");
      }
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String type, Socket socket)
        throws CertificateException {
      checkServerTrusted(chain, type);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String type, SSLEngine engine)
        throws CertificateException {
      checkServerTrusted(chain, type);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String type)
        throws CertificateException {
      throw new CertificateException("this is no server");
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String type, Socket socket)
        throws CertificateException {
      checkClientTrusted(chain, type);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String type, SSLEngine engine)
        throws CertificateException {
      checkClientTrusted(chain, type);
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
      return new X509Certificate[0];
    }
  }
}
