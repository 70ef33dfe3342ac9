package org.peerlog.server.http;

import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.core.http.MimeMapping;
import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.peerlog.server.http.exchange.Exchange;
import org.peerlog.server.http.exchange.FairSemaphore;
import org.peerlog.server.http.exchange.Refusal;

/**
 * The console and the API's description, from the class path and then from memory. Vert.x's own
 * handler unpacks them into a temporary folder, which a killed node would leave behind.
 */
final class StaticFiles {
  /** Facts are other companies' text. Even if some got into a page as markup, it could not run. */
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self' data:;"
          + " connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

  /** No part starts with a dot, so a path can't climb; and the last has one, so it is no folder. */
  private static final Pattern FILE =
      Pattern.compile("([\\w@][\\w@.-]*+/){0,12}\\w[\\w.-]*\\.[a-z]\\w*");

  private final Map<String, Resource> loaded = new ConcurrentHashMap<>();
  private final FairSemaphore loads = new FairSemaphore(1);

  private record Resource(Buffer bytes, String contentType, String tag) {}

  Future<?> serve(Exchange exchange, String name) {
    Resource known = loaded.get(name);
    Future<Resource> resource =
        known != null
            ? Future.succeededFuture(known)
            : exchange.inBackground(loads, () -> load(name));
    return resource.compose(found -> send(exchange, found));
  }

  private Resource load(String name) throws IOException {
    try (InputStream in =
        FILE.matcher(name).matches() ? StaticFiles.class.getResourceAsStream("/" + name) : null) {
      if (in == null) {
        throw Refusal.notFound("there is no such file");
      }
      byte[] bytes = in.readAllBytes();
      var checksum = new CRC32C();
      checksum.update(bytes);
      var resource =
          new Resource(Buffer.buffer(bytes), contentType(name), "\"" + checksum.getValue() + '"');
      loaded.put(name, resource);
      return resource;
    }
  }

  private static Future<?> send(Exchange exchange, Resource resource) {
    HttpServerResponse response = exchange.response();
    response.putHeader("Content-Security-Policy", CONTENT_SECURITY_POLICY);
    response
        .putHeader("X-Content-Type-Options", "nosniff")
        .putHeader("Referrer-Policy", "no-referrer");
    response
        .putHeader(HttpHeaders.CACHE_CONTROL, "no-cache")
        .putHeader(HttpHeaders.ETAG, resource.tag());
    if (resource.tag().equals(exchange.request().getHeader(HttpHeaders.IF_NONE_MATCH))) {
      return exchange.sent(response.setStatusCode(304).end());
    }
    return exchange.reply(resource.contentType(), resource.bytes());
  }

  private static String contentType(String name) {
    String type =
        name.endsWith(".js") || name.endsWith(".mjs")
            ? "text/javascript"
            : Objects.requireNonNullElse(
                MimeMapping.mimeTypeForFilename(name), "application/octet-stream");
    return type.startsWith("text/") ? type + "; charset=utf-8" : type;
  }
}
