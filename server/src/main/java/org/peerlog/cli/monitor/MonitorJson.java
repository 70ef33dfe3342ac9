package org.peerlog.cli.monitor;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.StreamWriteFeature;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.peerlog.client.Values;

/** How the monitor's records are written in its files. */
final class MonitorJson {
  static final JsonMapper MAPPER =
      JsonMapper.builder(Values.factory())
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .enable(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
          .disable(StreamWriteFeature.AUTO_CLOSE_TARGET)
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

  /** Likewise, and with no tree between the file and the value. */
  static <T> T read(Path file, Class<T> type) throws IOException {
    Map<String, String> texts = new HashMap<>();
    try (JsonParser parser =
        new JsonParserDelegate(MAPPER.createParser(file.toFile())) {
          @Override
          public String getText() throws IOException {
            return texts.computeIfAbsent(super.getText(), text -> text);
          }
        }) {
      return MAPPER.readValue(parser, type);
    }
  }

  /** Some fields of the file's object. The others take no memory. */
  static ObjectNode fieldsOf(Path file, Predicate<String> isWanted) throws IOException {
    ObjectNode fields = MAPPER.createObjectNode();
    try (JsonParser parser = MAPPER.createParser(file.toFile())) {
      parser.nextToken();
      while (parser.nextFieldName() instanceof String name) {
        parser.nextToken();
        if (isWanted.test(name)) {
          fields.set(name, parser.readValueAsTree());
        } else {
          parser.skipChildren();
        }
      }
    }
    return fields;
  }
}
