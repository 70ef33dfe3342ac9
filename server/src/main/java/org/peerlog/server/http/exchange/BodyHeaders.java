package org.peerlog.server.http.exchange;

import io.vertx.core.MultiMap;
import io.vertx.core.http.HttpHeaders;
import java.util.stream.Stream;

/** The headers by which a body, or a part of one, says that its bytes are not the whole content. */
public final class BodyHeaders {
  private BodyHeaders() {}

  public static void check(MultiMap headers) {
    if (headers.contains(HttpHeaders.CONTENT_RANGE)) {
      throw Refusal.invalid("a body can't be sent in pieces; send it whole, with no Content-Range");
    }
    if (hasOtherThan(headers, HttpHeaders.CONTENT_ENCODING, "identity")) {
      throw Refusal.compressed();
    }
    if (hasOtherThan(headers, "Content-Transfer-Encoding", "7bit", "8bit", "binary")) {
      throw Refusal.unsupported(
          "send a file's own bytes, with no Content-Transfer-Encoding such as base64 or"
              + " quoted-printable");
    }
  }

  public static boolean hasOtherThan(MultiMap headers, CharSequence name, String... harmless) {
    return headers.contains(name)
        && headers.getAll(name).stream()
            .anyMatch(value -> Stream.of(harmless).noneMatch(value::equalsIgnoreCase));
  }
}
