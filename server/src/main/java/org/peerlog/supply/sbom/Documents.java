package org.peerlog.supply.sbom;

import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import org.peerlog.supply.bills.Edition;
import org.xml.sax.SAXException;
import org.xml.sax.SAXParseException;

/** Hands a file's bytes to the parser for its format. The parsers decode them. */
final class Documents {
  private static final JsonMapper EXACT_JSON =
      JsonMapper.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
          .build();

  private Documents() {}

  static Document read(String name, byte[] bytes, PropertyContract contract) {
    Document document = parse(name, bytes, contract);
    return document.edition().equals(Edition.UNKNOWN)
        ? document.with(new Edition(Edition.Serial.ofBytes(bytes), null))
        : document;
  }

  private static Document parse(String name, byte[] bytes, PropertyContract contract) {
    int start = 0;
    while (start < bytes.length && (bytes[start] <= ' ')) {
      start++; // White space, or a byte that is no ASCII character.
    }
    int first = start < bytes.length ? bytes[start] : 0;
    if (first == '<') {
      return CycloneDxDocument.read(name, xml(name, bytes), contract);
    }
    if (first == 0) {
      throw new BadDocumentException(name + " is empty");
    }
    if (first != '{') {
      throw new BadDocumentException(
          name
              + " does not start with { or <, so it is not CycloneDX (JSON or XML) or SPDX 2"
              + " (JSON). Export it in one of those forms, or use `peerlog load` for CSV");
    }
    JsonNode json = json(name, bytes);
    if (json.path("@context").toString().contains("spdx.org")) {
      throw new BadDocumentException(name + " is SPDX 3; export it as SPDX 2.3 JSON");
    }
    if (json.has("@context")) {
      throw new BadDocumentException(
          "%s is %s, and not a bill in CycloneDX or SPDX 2; use `peerlog load` for CSV"
              .formatted(name, json.path("type").asText("JSON-LD")));
    }
    return json.has("spdxVersion") || json.has("SPDXID")
        ? SpdxBill.read(name, (ObjectNode) json)
        : CycloneDxDocument.read(name, json, contract);
  }

  private static JsonNode json(String name, byte[] bytes) {
    try {
      return EXACT_JSON.readTree(bytes);
    } catch (JsonProcessingException e) {
      String problem = e.getOriginalMessage().replaceFirst("(?s)\\s*(\\(start marker|\\n).*", "");
      throw new BadDocumentException(
          "%s: this is not valid JSON: %s"
              .formatted(
                  e.getLocation() instanceof JsonLocation at
                      ? place(name, at.getLineNr(), at.getColumnNr())
                      : name,
                  problem));
    } catch (IOException e) {
      throw new BadDocumentException(
          "%s: this is not valid JSON: %s".formatted(name, e.getMessage()));
    }
  }

  private static JsonNode xml(String name, byte[] bytes) {
    try {
      return CycloneDxXml.read(new ByteArrayInputStream(bytes));
    } catch (SAXParseException e) {
      throw new BadDocumentException(
          "%s: this is not valid XML: %s%s"
              .formatted(
                  place(name, e.getLineNumber(), e.getColumnNumber()),
                  e.getMessage(),
                  e.getLineNumber() == 1
                      ? " Check that the file is saved in the encoding that it declares."
                      : ""));
    } catch (SAXException | IOException e) {
      throw new BadDocumentException("%s is not CycloneDX: %s".formatted(name, e.getMessage()));
    }
  }

  private static String place(String name, int line, int column) {
    return "%s, line %d, column %d".formatted(name, line, column);
  }
}
