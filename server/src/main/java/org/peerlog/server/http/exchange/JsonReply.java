package org.peerlog.server.http.exchange;

import com.fasterxml.jackson.databind.JsonNode;
import io.vertx.core.buffer.Buffer;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.memory.MemoryAccount;

/** Encodes a reply. A tree may repeat one long string, so its text can be far larger than it is. */
final class JsonReply {
  /** A number, or the punctuation around a value. */
  private static final int NODE_CHARS = 8;

  /** As the writer's pieces, as two strings, and as bytes. */
  private static final int BYTES_PER_CHAR = 9;

  private static final int ESCAPE_CHARS = 6;
  private static final int SMALL_CHARS = 256 << 10;

  private JsonReply() {}

  /** Returns null if it is too large to encode on an event loop. */
  static @Nullable Buffer ifSmall(JsonNode body) {
    return length(body, SMALL_CHARS) > SMALL_CHARS ? null : encode(body);
  }

  /** Pays for the passing copies. Whoever keeps the result pays for that. */
  static Buffer charged(JsonNode body, MemoryAccount memory) {
    long bytes = BYTES_PER_CHAR * length(body, Integer.MAX_VALUE);
    memory.reserve(bytes);
    Buffer encoded = encode(body);
    memory.release(bytes);
    return encoded;
  }

  private static Buffer encode(JsonNode body) {
    return Buffer.buffer(body.toString() + '\n');
  }

  /** Roughly, in characters. It stops counting beyond the most. */
  private static long length(JsonNode node, long most) {
    long length = NODE_CHARS + (node.isContainerNode() ? 0 : length(node.asText()));
    for (var names = node.fieldNames(); length <= most && names.hasNext(); ) {
      length += length(names.next());
    }
    for (var values = node.elements(); length <= most && values.hasNext(); ) {
      length += length(values.next(), most - length);
    }
    return length;
  }

  private static long length(String text) {
    return text.chars()
        .mapToLong(c -> c < ' ' ? ESCAPE_CHARS : c == '"' || c == '\\' ? 2 : 1)
        .sum();
  }
}
