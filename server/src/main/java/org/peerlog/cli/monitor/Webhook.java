package org.peerlog.cli.monitor;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;
import org.peerlog.cli.output.Failure;
import org.peerlog.client.Http;
import org.peerlog.peer.trust.Endpoint;

/**
 * Posts a digest, signed as the Standard Webhooks specification says. An address often has a secret
 * in its path, so messages name only its host.
 */
final class Webhook implements Delivery {
  static final String SECRET_VARIABLE = "PEERLOG_WEBHOOK_SECRET";

  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final int LEAST_SECRET_BYTES = 24;
  private static final int CHUNK_BYTES = 1 << 16;

  private final URI address;
  private final SecretKeySpec key;

  Webhook(String address, @Nullable String secret) {
    this.address = parse(address);
    this.key = new SecretKeySpec(decode(secret == null ? "" : secret), "HmacSHA256");
  }

  private static URI parse(String text) {
    try {
      URI url = URI.create(text);
      if (url.getHost() instanceof String host
          && url.getPort() <= 0xffff
          && ("https".equals(url.getScheme())
              || ("http".equals(url.getScheme()) && Endpoint.isLoopback(host)))) {
        return url;
      }
    } catch (IllegalArgumentException _) {
      // It is refused below.
    }
    throw Failure.badInput("--webhook needs an https:// address, or http:// on this machine");
  }

  private static byte[] decode(String secret) {
    try {
      byte[] bytes = Base64.getDecoder().decode(secret.strip().replaceFirst("^whsec_", ""));
      if (bytes.length >= LEAST_SECRET_BYTES) {
        return bytes;
      }
    } catch (IllegalArgumentException _) {
      // It is refused below.
    }
    throw Failure.badInput(
        "set "
            + SECRET_VARIABLE
            + " to 24 or more bytes in Base64, such as whsec_$(openssl rand -base64 32)");
  }

  @Override
  public void send(JsonNode digest, Path file) throws IOException, InterruptedException {
    String id = digest.path("id").asText();
    String time = String.valueOf(Instant.now().getEpochSecond());
    HttpRequest request =
        HttpRequest.newBuilder(address)
            .timeout(PATIENCE)
            .header("Content-Type", "application/json")
            .header("webhook-id", id)
            .header("webhook-timestamp", time)
            .header("webhook-signature", "v1," + sign(id + "." + time + ".", file))
            .POST(HttpRequest.BodyPublishers.ofFile(file))
            .build();
    int status = post(request);
    if (status / 100 != 2) {
      throw new IOException(address.getHost() + " answered with the status " + status);
    }
  }

  /** The reply's body is not read, since it might never end. */
  private int post(HttpRequest request) throws IOException, InterruptedException {
    try (HttpClient http = Http.standard()) {
      HttpResponse<InputStream> reply =
          http.send(request, HttpResponse.BodyHandlers.ofInputStream());
      reply.body().close();
      return reply.statusCode();
    } catch (IOException e) {
      throw new IOException(
          "no answer from "
              + address.getHost()
              + (e.getMessage() == null ? "" : " (" + e.getMessage() + ")"),
          e);
    }
  }

  private String sign(String prefix, Path body) throws IOException {
    try (InputStream in = Files.newInputStream(body)) {
      Mac mac = Mac.getInstance(key.getAlgorithm());
      mac.init(key);
      mac.update(prefix.getBytes(UTF_8));
      byte[] chunk = new byte[CHUNK_BYTES];
      for (int length = in.read(chunk); length >= 0; length = in.read(chunk)) {
        mac.update(chunk, 0, length);
      }
      return Base64.getEncoder().encodeToString(mac.doFinal());
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has HMAC with SHA-256", e);
    }
  }
}
