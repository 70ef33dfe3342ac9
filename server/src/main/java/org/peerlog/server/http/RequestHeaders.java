package org.peerlog.server.http;

import static org.peerlog.server.http.exchange.BodyHeaders.hasOtherThan;

import io.vertx.core.MultiMap;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import org.peerlog.server.http.exchange.BodyHeaders;
import org.peerlog.server.http.exchange.Refusal;

/**
 * The headers that change what a request means, and that no route acts on (RFC 9110).
 *
 * <p>Invariant: none is passed over. A part of a file would be saved as the whole, and a write with
 * a condition as one without.
 */
final class RequestHeaders {
  private static final String NO_VALIDATORS =
      "nothing here has an ETag or a time of change, so %s can't hold; to write only on top of a"
          + " known version, give if_version";

  private RequestHeaders() {}

  static void check(HttpMethod method, MultiMap headers) {
    if (hasOtherThan(headers, "If-Match", "*")) {
      throw Refusal.preconditionFailed(NO_VALIDATORS.formatted("If-Match"));
    }
    if (method.equals(HttpMethod.GET)) {
      return;
    }
    BodyHeaders.check(headers);
    if (hasOtherThan(headers, HttpHeaders.TRANSFER_ENCODING, "chunked")) {
      throw Refusal.invalid("the only Transfer-Encoding here is chunked");
    }
    if (headers.contains("If-Unmodified-Since")) {
      throw Refusal.preconditionFailed(NO_VALIDATORS.formatted("If-Unmodified-Since"));
    }
    if (headers.contains(HttpHeaders.IF_NONE_MATCH, "*", true)) {
      throw Refusal.preconditionFailed(
          "it exists already, so If-None-Match: * does not hold; to write only to a peer that is"
              + " new, give if_version");
    }
  }
}
