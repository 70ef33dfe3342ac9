package org.peerlog.acceptance.abuse;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * One costly request.
 *
 * @param line its method, and its path below the peer
 * @param deadline null if it has none
 */
@SuppressWarnings("ArrayRecordComponent") // Large, and never compared.
record Request(String line, boolean needsOwner, byte[] body, @Nullable Duration deadline) {
  static Request ofOwner(String line, String body) {
    return new Request(line, true, body.getBytes(StandardCharsets.UTF_8), null);
  }

  static Request ofAuditor(String line, String query, ObjectNode fields, Duration deadline) {
    fields.put("query", query).put("deadline_ms", deadline.toMillis());
    return new Request(line, false, fields.toString().getBytes(StandardCharsets.UTF_8), deadline);
  }

  @Override
  public String toString() {
    String start = new String(body, 0, Math.min(body.length, 120), StandardCharsets.UTF_8);
    return "%s with %d bytes and the deadline %s: %s"
        .formatted(line, body.length, deadline, start.replace('\n', ' '));
  }

  static ObjectNode fields() {
    return JsonNodeFactory.instance.objectNode();
  }
}
