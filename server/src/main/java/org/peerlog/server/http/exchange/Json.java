package org.peerlog.server.http.exchange;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.vertx.core.Future;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerResponse;

/** Small replies. An answer's rows take a faster way. */
public final class Json {
  private Json() {}

  public static ObjectNode object() {
    return JsonNodeFactory.instance.objectNode();
  }

  public static Future<Void> send(HttpServerResponse response, JsonNode body) {
    return send(response, body.toString());
  }

  public static Future<Void> send(HttpServerResponse response, String body) {
    return response.putHeader(HttpHeaders.CONTENT_TYPE, "application/json").end(body + '\n');
  }
}
