package org.peerlog.client;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.SerializedString;
import com.fasterxml.jackson.databind.SerializationFeature;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Map;

/** Takes a {@link Load}'s sections and rows. A call blocks while the node is behind. */
public final class LoadWriter {
  private final JsonGenerator json;
  private long nextLine;

  LoadWriter(OutputStream out) throws IOException {
    json =
        Json.MAPPER
            .copy()
            .disable(SerializationFeature.FLUSH_AFTER_WRITE_VALUE)
            .createGenerator(out);
    json.setRootValueSeparator(new SerializedString("\n"));
  }

  /** The rows that follow belong to this section. */
  public void section(Section section) throws IOException {
    json.writeObject(section.header());
    nextLine = 1;
  }

  /**
   * @param line in the section's source, from 1
   * @param values {@link Values} in declared order; they may stop short of columns with defaults
   */
  public void row(long line, Object... values) throws IOException {
    if (line != nextLine) {
      json.writeNumber(line);
    }
    nextLine = line + 1;
    json.writeStartArray();
    for (Object value : values) {
      switch (value) {
        case String text -> json.writeString(text);
        case Long number -> json.writeNumber(number);
        default -> json.writeObject(value);
      }
    }
    json.writeEndArray();
  }

  void end() throws IOException {
    json.writeObject(Map.of("end", true));
    json.flush();
  }
}
