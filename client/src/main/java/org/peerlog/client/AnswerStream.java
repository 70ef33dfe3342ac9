package org.peerlog.client;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;

/** Reads one answer's lines: columns, batches of rows, and the verdict without which it is none. */
final class AnswerStream {
  private final RowListener listener;
  private boolean gaveRows;

  AnswerStream(RowListener listener) {
    this.listener = listener;
  }

  boolean gaveRows() {
    return gaveRows;
  }

  Outcome read(InputStream body) throws IOException {
    try (JsonParser json = Json.MAPPER.createParser(body)) {
      json.disable(StreamReadFeature.AUTO_CLOSE_SOURCE.mappedFeature());
      while (json.nextToken() == JsonToken.START_OBJECT) {
        JsonNode line = readLine(json);
        if (line.has("status")) {
          drain(body);
          return Verdict.outcomeOf(line);
        }
        if (line.has("progress")) {
          listener.progress(line.at("/progress/parts").asLong());
        }
        if (line.has("waiting")) {
          listener.waiting(
              line.get("waiting")
                  .valueStream()
                  .map(each -> new Wait(each.path("peer").asText(), each.path("reason").asText()))
                  .toList());
        }
      }
    }
    throw new EOFException("the answer ended without a verdict");
  }

  /** Hands columns and rows to the listener, and returns the line's other fields. */
  private JsonNode readLine(JsonParser json) throws IOException {
    ObjectNode others = Json.MAPPER.createObjectNode();
    for (String field = json.nextFieldName(); field != null; field = json.nextFieldName()) {
      boolean isArray = json.nextToken() == JsonToken.START_ARRAY;
      if (isArray && field.equals("rows")) {
        List<List<Object>> batch = readRows(json);
        gaveRows |= !batch.isEmpty();
        listener.rows(batch);
      } else if (isArray && field.equals("columns")) {
        listener.columns(List.of(Json.MAPPER.readValue(json, String[].class)));
      } else {
        others.set(field, Json.MAPPER.readTree(json));
      }
    }
    return others;
  }

  private static List<List<Object>> readRows(JsonParser json) throws IOException {
    var batch = new ArrayList<List<Object>>();
    var row = new ArrayList<Object>();
    while (json.nextToken() == JsonToken.START_ARRAY) {
      row.clear();
      for (JsonToken t = json.nextToken(); t != JsonToken.END_ARRAY; t = json.nextToken()) {
        row.add(t == JsonToken.VALUE_STRING ? json.getText() : readNumberOrDate(json));
      }
      batch.add(List.copyOf(row));
    }
    if (!json.hasToken(JsonToken.END_ARRAY)) {
      throw new IOException("a row that is not an array");
    }
    return batch;
  }

  private static Object readNumberOrDate(JsonParser json) throws IOException {
    if (json.hasToken(JsonToken.VALUE_NUMBER_INT)) {
      return json.getLongValue();
    }
    try {
      return Values.of(Json.MAPPER.readTree(json));
    } catch (IllegalArgumentException e) {
      throw new IOException("in a row, " + e.getMessage(), e);
    }
  }

  /** Only a connection that was read to the end is used again. */
  private static void drain(InputStream body) {
    try {
      body.transferTo(OutputStream.nullOutputStream());
    } catch (IOException _) {
      // The verdict has arrived, so the answer stands.
    }
  }
}
