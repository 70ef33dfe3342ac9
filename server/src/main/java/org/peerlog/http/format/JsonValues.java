package org.peerlog.http.format;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import org.peerlog.value.Value;

/** How the API writes a value. A date is an object, so that it can't be mistaken for text. */
final class JsonValues {
  private JsonValues() {}

  static String of(Value value) {
    return switch (value.kind()) {
      case NUMBER -> value.toString();
      case DATE -> "{\"date\":\"" + value + "\"}";
      case TEXT ->
          '"' + new String(JsonStringEncoder.getInstance().quoteAsString(value.toString())) + '"';
    };
  }
}
