package org.peerlog.server.http.format;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import org.peerlog.datalog.value.Value;

/** How the API writes a value. A date is an object, so that it can't be mistaken for text. */
public final class JsonValues {
  /** The memory of a row that has been read, and of each of its values apart from any text. */
  static final int ROW_BYTES = 24;

  static final int VALUE_BYTES = 48;

  private JsonValues() {}

  public static String of(Value value) {
    return switch (value.kind()) {
      case NUMBER -> value.toString();
      case DATE -> "{\"date\":\"" + value + "\"}";
      case TEXT ->
          '"' + new String(JsonStringEncoder.getInstance().quoteAsString(value.toString())) + '"';
    };
  }
}
