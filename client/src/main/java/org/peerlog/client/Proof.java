package org.peerlog.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Why a row is in an answer. The root has no relation, and nor has a withheld step.
 *
 * @param by one of query, rule, fact, absence, aggregate, withheld and repeated (a rule's step
 *     whose premises are given where it first appears)
 * @param args {@link Values}, and {@link #ANY} where an absence holds for every value
 */
public record Proof(String peer, String relation, List<Object> args, String by, List<Proof> from) {
  /** The argument {@code _}. */
  public static final Object ANY = Wildcard.ANY;

  private enum Wildcard {
    ANY
  }

  /** Uses no recursion, since a chain may be thousands of steps long. */
  static Proof of(JsonNode root) {
    record Unread(JsonNode step, List<Proof> siblings) {}
    var top = new ArrayList<Proof>();
    var unread = new ArrayDeque<>(List.of(new Unread(root, top)));
    while (unread.poll() instanceof Unread(JsonNode step, List<Proof> siblings)) {
      var premises = new ArrayList<Proof>();
      step.path("from").forEach(premise -> unread.add(new Unread(premise, premises)));
      siblings.add(
          new Proof(
              step.path("peer").asText(""),
              step.path("relation").asText(""),
              step.path("args").valueStream().map(Proof::argument).toList(),
              step.path("by").asText(),
              Collections.unmodifiableList(premises)));
    }
    return top.getFirst();
  }

  private static Object argument(JsonNode value) {
    return value.isNull() ? ANY : Values.of(value);
  }
}
