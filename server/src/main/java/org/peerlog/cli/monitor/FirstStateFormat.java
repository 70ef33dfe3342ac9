package org.peerlog.cli.monitor;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Migrates a state of format 1, whose rows have no reasons, and name a supplier only in words. */
final class FirstStateFormat {
  private static final Pattern SUPPLIER =
      Pattern.compile(
          "(?s)bought from (?:non-)?member (.*?)(?:, which its buyer lists in outside, so nothing"
              + " inside it was audited)?");

  private FirstStateFormat() {}

  static void migrate(ObjectNode state) {
    state.put("format", 2);
    for (JsonNode each : state.at("/reported/expiring")) {
      if (each instanceof ObjectNode row) {
        widen(row);
      }
    }
    for (JsonNode each : state.at("/reported/open")) {
      if (each instanceof ObjectNode open) {
        ObjectNode row = open.deepCopy();
        widen(row);
        open.removeAll()
            .put("seen", state.path("made").asLong())
            .put("unknown_since", 0)
            .set("row", row);
        open.putArray("former_products");
      }
    }
  }

  private static void widen(ObjectNode row) {
    Matcher bought = SUPPLIER.matcher(row.path("status").asText());
    row.put("supplier", bought.matches() ? bought.group(1) : "").putArray("reasons");
  }
}
