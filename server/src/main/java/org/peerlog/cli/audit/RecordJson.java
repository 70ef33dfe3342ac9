package org.peerlog.cli.audit;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.JsonNodeType;
import java.io.IOException;
import java.io.StringWriter;
import java.io.Writer;
import java.time.LocalDate;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.peerlog.cli.output.Exit;
import org.peerlog.cli.output.Failure;
import org.peerlog.cli.output.Rows;
import org.peerlog.client.Values;
import org.peerlog.client.Verdict;
import org.peerlog.peer.record.RecordHead;

/** An audit record as a file: one row a line, so that ordinary tools can search and compare it. */
final class RecordJson {
  private static final ObjectMapper JSON =
      Values.configure(JsonMapper.builder(Values.factory()))
          .enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .build();

  private RecordJson() {}

  static String print(AuditRecord record) throws IOException {
    var text = new StringWriter();
    write(record, text);
    return text.toString();
  }

  static void write(AuditRecord record, Writer out) throws IOException {
    var fields = new LinkedHashMap<String, Object>();
    fields.put("format", RecordHead.FORMAT);
    fields.put("peer", record.peer());
    fields.put("query", record.query());
    if (record.form() != null) {
      fields.put("form", record.form());
    }
    fields.put("asked_at", record.askedAt());
    fields.put("today", record.today().toString());
    fields.put("parameters", new TreeMap<>(record.parameters()));
    fields.put("status", record.status());
    fields.put("missing", record.missing());
    fields.put("versions", record.versions());
    if (!record.asOf().isEmpty()) {
      fields.put("as_of", new TreeMap<>(record.asOf()));
    }
    fields.put("digest", record.digest());
    if (record.signature() != null) {
      fields.put("signature", record.signature());
    }
    fields.put("columns", record.columns());

    out.write("{\n");
    for (var field : fields.entrySet()) {
      out.write(
          "  \"" + field.getKey() + "\": " + JSON.writeValueAsString(field.getValue()) + ",\n");
    }
    out.write("  \"rows\": [");
    String separator = "\n    ";
    for (List<Object> row : record.rows()) {
      out.write(separator + JSON.writeValueAsString(row));
      separator = ",\n    ";
    }
    out.write(record.rows().isEmpty() ? "]\n}\n" : "\n  ]\n}\n");
  }

  static AuditRecord parse(String name, String text) {
    JsonNode json;
    try {
      json = JSON.readTree(text);
    } catch (JsonProcessingException e) {
      throw Failure.badInput(name + " is not valid JSON: " + e.getOriginalMessage());
    }
    if (!json.path("format").asText().equals(RecordHead.FORMAT)) {
      throw Failure.badInput(
          name + " is not an audit record; `peerlog query --record FILE` makes one");
    }
    var parameters = new TreeMap<String, Object>();
    json.path("parameters").forEachEntry((key, value) -> parameters.put(key, value(name, value)));
    var today = (LocalDate) value(name, JSON.createObjectNode().set("date", json.path("today")));
    var record =
        new AuditRecord(
            json.path("peer").asText(),
            json.path("query").asText(),
            json.path("form").textValue(),
            parameters,
            json.path("asked_at").asText(),
            today,
            json.path("status").asText(),
            json.path("missing").valueStream().map(RecordJson::missing).toList(),
            versions(json.path("versions")),
            versions(json.path("as_of")),
            json.path("columns").valueStream().map(JsonNode::asText).toList(),
            json.path("rows")
                .valueStream()
                .map(row -> row(name, row, json.path("columns").size()))
                .toList(),
            json.path("signature").textValue());
    if (record.signature() != null && !hasOnlyWhatIsSigned(json)) {
      throw new Failure(
          Exit.DIFFERENT, name + " has a field that was added or changed after it was signed");
    }
    if (!record.digest().equals(json.path("digest").asText())) {
      throw new Failure(
          Exit.DIFFERENT,
          name + " does not match its digest: it has been changed since it was made");
    }
    if (hasRepeats(record.rows())) {
      throw new Failure(Exit.DIFFERENT, name + " has one row twice, which no answer does");
    }
    return record;
  }

  /** By sorting, since rows of small numbers have so few hash codes that a set takes minutes. */
  private static boolean hasRepeats(List<List<Object>> rows) {
    List<List<Object>> sorted = Rows.sorted(rows);
    return IntStream.range(1, sorted.size()).anyMatch(i -> sorted.get(i).equals(sorted.get(i - 1)));
  }

  /** Another reader might believe what this one passes over, such as {@code "findings": 0}. */
  private static boolean hasOnlyWhatIsSigned(JsonNode json) {
    return json.propertyStream()
            .allMatch(field -> field.getValue().getNodeType() == typeOf(field.getKey()))
        && json.path("missing")
            .valueStream()
            .allMatch(entry -> entry.equals(JSON.valueToTree(missing(entry))))
        && json.path("versions").valueStream().allMatch(RecordJson::isVersion)
        && json.path("as_of").valueStream().allMatch(RecordJson::isVersion);
  }

  private static JsonNodeType typeOf(String field) {
    return switch (field) {
      case "format",
          "peer",
          "query",
          "form",
          "asked_at",
          "today",
          "status",
          "digest",
          "signature" ->
          JsonNodeType.STRING;
      case "parameters", "versions", "as_of" -> JsonNodeType.OBJECT;
      case "missing", "columns", "rows" -> JsonNodeType.ARRAY;
      default -> JsonNodeType.MISSING;
    };
  }

  private static boolean isVersion(JsonNode number) {
    return number.canConvertToExactIntegral() && number.canConvertToLong();
  }

  private static Map<String, Long> versions(JsonNode byPeer) {
    var versions = new TreeMap<String, Long>();
    byPeer.forEachEntry((peer, version) -> versions.put(peer, version.asLong()));
    return versions;
  }

  private static Verdict.Missing missing(JsonNode entry) {
    return new Verdict.Missing(
        entry.path("peer").asText(), entry.path("reason").asText(), entry.path("detail").asText());
  }

  private static List<Object> row(String name, JsonNode row, int columns) {
    if (!row.isArray() || row.size() != columns) {
      throw Failure.badInput(name + " has a row that is not one value for each column: " + row);
    }
    return row.valueStream().map(value -> value(name, value)).toList();
  }

  private static Object value(String name, JsonNode value) {
    try {
      return Values.of(value);
    } catch (IllegalArgumentException e) {
      throw Failure.badInput("in " + name + ", " + e.getMessage());
    }
  }
}
