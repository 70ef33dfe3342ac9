package org.peerlog.cli.membership;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.net.Socket;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509ExtendedTrustManager;
import org.peerlog.datalog.directory.LastWriter;
import org.peerlog.peer.trust.History.CompleteCopy;
import org.peerlog.peer.trust.Keys;
import org.peerlog.peer.trust.Placement;

/**
 * Asks nodes whether they have a peer's facts and tokens. It uses {@code /healthz}, which needs no
 * token: a replica's host must not be shown anything that stands for the owner.
 */
final class CopyCheck {
  private static final int PATIENCE_SECONDS = 5;
  private static final long MOST_BYTES = 4096;

  private CopyCheck() {}

  /**
   * @param awaitingTakeover the keys of the replicas whose primary has not taken the tokens over
   * @param lastWriters by the key of each complete copy
   */
  record Findings(
      List<CompleteCopy> complete,
      List<String> awaitingTakeover,
      Map<String, LastWriter> lastWriters) {}

  /** Leaves out the nodes that do not answer. */
  static Findings ask(String peer, Collection<Placement.Host> hosts) {
    var replies = new LinkedHashMap<Placement.Host, CompletableFuture<JsonNode>>();
    hosts.forEach(host -> replies.computeIfAbsent(host, _ -> ask(peer, host)));
    var complete = new ArrayList<CompleteCopy>();
    var awaiting = new ArrayList<String>();
    var lastWriters = new HashMap<String, LastWriter>();
    replies.forEach(
        (host, reply) -> {
          // The key is in the reply too, since plain HTTP does not show who has answered.
          JsonNode copy = reply.join().path("complete_copy");
          if (copy.path("key").asText().equals(host.key())) {
            complete.add(new CompleteCopy(host.key(), copy.path("placed_at_ms").asLong()));
            lastWriters.put(host.key(), LastWriter.labelled(copy.path("last_writer").asText()));
          }
          if (reply.join().path("awaits_takeover").asBoolean()) {
            awaiting.add(host.key());
          }
        });
    return new Findings(complete, awaiting, lastWriters);
  }

  private static CompletableFuture<JsonNode> ask(String peer, Placement.Host host) {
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
        .thenApply(reply -> read(reply.body()))
        .orTimeout(PATIENCE_SECONDS, TimeUnit.SECONDS)
        .exceptionally(_ -> MissingNode.getInstance())
        .whenComplete((_, _) -> http.shutdownNow());
  }

  private static JsonNode read(String reply) {
    try {
      return new JsonMapper().readTree(reply);
    } catch (JsonProcessingException _) {
      return MissingNode.getInstance();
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
