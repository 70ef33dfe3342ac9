package org.peerlog.server.http.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.List;
import java.util.Map;
import org.peerlog.server.http.exchange.Json;
import org.peerlog.server.http.exchange.Refusal;

/** Forms that are asked with GET, as a spreadsheet asks: {@code /forms/upstream?part=K-7731}. */
public final class FormAddress {
  private FormAddress() {}

  /** What a client needs to ask each form. */
  public static ObjectNode list(JsonNode savedQueries) {
    ObjectNode reply = Json.object();
    ArrayNode forms = reply.putArray("forms");
    for (JsonNode saved : savedQueries.path("queries")) {
      ArrayNode parameters =
          forms
              .addObject()
              .put("name", saved.path("id").asText())
              .put("title", saved.path("title").asText())
              .put("description", saved.path("description").asText())
              .putArray("parameters");
      for (JsonNode each : saved.path("parameters")) {
        ObjectNode parameter = parameters.addObject().put("name", each.path("name").asText());
        parameter.put("type", each.path("type").asText("text"));
        if (each.path("optional").asBoolean()) {
          parameter.put("optional", true);
        }
      }
    }
    return reply;
  }

  /** The body that a POST of the same question would have. */
  static byte[] asBody(String form, String uri) {
    ObjectNode body = Json.object().put("form", form);
    ObjectNode values = body.putObject("parameters");
    parameters(uri)
        .forEach(
            (name, given) -> {
              String value = given.getFirst();
              if (given.size() > 1) {
                throw Refusal.invalid("the address gives %.80s twice".formatted(name));
              }
              if (value.contains("\uFFFD")) {
                throw notUtf8();
              }
              switch (name) {
                case "today" -> body.put(name, value);
                case "deadline_ms" -> body.put(name, milliseconds(value));
                default -> values.put(name, value);
              }
            });
    return body.toString().getBytes(UTF_8);
  }

  /** A part's number may have a semicolon, which the router would take for a separator. */
  private static Map<String, List<String>> parameters(String uri) {
    if (!uri.chars().allMatch(each -> each < 0x80)) {
      throw notUtf8();
    }
    try {
      return new QueryStringDecoder(
              uri, UTF_8, /* hasPath= */ true, uri.length(), /* semicolonIsNormalChar= */ true)
          .parameters();
    } catch (IllegalArgumentException _) {
      throw notUtf8();
    }
  }

  private static long milliseconds(String value) {
    if (!value.matches("\\d{1,18}")) {
      throw Refusal.invalid("deadline_ms must be a whole number");
    }
    return Long.parseLong(value);
  }

  private static Refusal notUtf8() {
    return Refusal.invalid("the values in an address must be percent-encoded UTF-8");
  }
}
