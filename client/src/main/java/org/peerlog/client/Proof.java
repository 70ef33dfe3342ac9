package org.peerlog.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;

/**
 * Why a row is in an answer. The root has no relation, and nor has a withheld step.
 *
 * @param by one of query, rule, fact, absence, aggregate and withheld
 * @param args text, integers, and {@link #ANY} where an absence holds for every value
 */
public record Proof(String peer, String relation, List<Object> args, String by, List<Proof> from) {
  /** The argument {@code _}. */
  public static final Object ANY = Wildcard.ANY;

  private enum Wildcard {
    ANY
  }

  static Proof of(JsonNode step) {
    return new Proof(
        step.path("peer").asText(""),
        step.path("relation").asText(""),
        step.path("args").valueStream().map(Proof::argument).toList(),
        step.path("by").asText(),
        step.path("from").valueStream().map(Proof::of).toList());
  }

  private static Object argument(JsonNode value) {
    if (value.isNull()) {
      return ANY;
    }
    return value.isNumber() ? Long.valueOf(value.asLong()) : value.asText();
  }
}
