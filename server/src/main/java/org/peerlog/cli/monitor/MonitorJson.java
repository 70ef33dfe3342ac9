package org.peerlog.cli.monitor;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.TextNode;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.peerlog.client.Values;

/** How the monitor's records are written in its files. */
final class MonitorJson {
  static final JsonMapper MAPPER =
      JsonMapper.builder(Values.factory())
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .enable(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
          .build();

  private MonitorJson() {}

  /** Keeps each text once, since every row may name the same thousands of products. */
  static JsonNode readLarge(Path file) throws IOException {
    Map<String, TextNode> texts = new HashMap<>();
    var sharing =
        new JsonNodeFactory() {
          @Override
          public TextNode textNode(String text) {
            return texts.computeIfAbsent(text, TextNode::valueOf);
          }
        };
    try (InputStream in = Files.newInputStream(file)) {
      return MAPPER.reader(sharing).readTree(in);
    }
  }
}
