package org.peerlog.server.http.format;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.language.error.Diagnostic;
import org.peerlog.datalog.language.error.InvalidException;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.datalog.value.Date;
import org.peerlog.datalog.value.Numeric;
import org.peerlog.datalog.value.SizeLimits;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Type;
import org.peerlog.datalog.value.Value;
import org.peerlog.supply.feed.text.Utf8;

/**
 * A cursor over a JSON body, which stands on the value to be read. Readers say what they expect
 * next, so nothing nests deeper than a request's own shape, and no tree is built.
 */
final class JsonInput {
  private static final int MAX_QUOTED_CHARS = 60;

  /** An entry in a map, and another in the parser's set of names that it has seen. */
  private static final int KEY_BYTES = 160;

  private static final String A_DATE = "a date such as {\"date\": \"2027-04-04\"}";

  // Names are not pooled: the pool is shared between requests, and its keys would be a client's.
  private static final JsonFactory JSON =
      JsonFactory.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
          .build();

  /** A stream has no limit on its length, so each string needs one. */
  private static final JsonFactory STREAMS =
      JSON.rebuild()
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxStringLength(SizeLimits.ROW_TEXT_BYTES)
                  .maxNameLength(SizeLimits.TEXT_BYTES)
                  .build())
          .build();

  private final JsonParser parser;
  private final String example;

  interface Shape<T> {
    T read(JsonInput in) throws IOException;
  }

  private JsonInput(JsonParser parser, String example) {
    this.parser = parser;
    this.example = example;
  }

  /**
   * @param example a good body, for error messages
   */
  static <T> T read(byte[] body, String example, Shape<T> shape) {
    try (JsonParser parser = JSON.createParser(Utf8.decode(body))) {
      var in = new JsonInput(parser, example);
      parser.nextToken();
      in.expect(JsonToken.START_OBJECT, "a JSON object");
      T result = shape.read(in);
      if (parser.nextToken() != null) {
        throw in.invalid("there is more after the body's object");
      }
      return result;
    } catch (JsonProcessingException e) {
      throw notJson(e, example);
    } catch (IOException e) {
      throw new UncheckedIOException("a string can always be read", e);
    }
  }

  /** For a body that is a sequence of values. Read it in {@link #explaining}. */
  static JsonInput ofStream(InputStream body, String example) throws IOException {
    var text = new InputStreamReader(body, StandardCharsets.UTF_8.newDecoder());
    return new JsonInput(STREAMS.createParser(text), example);
  }

  /** Reads some of a stream, and turns the parser's complaints into the API's. */
  <T> T explaining(Shape<T> shape) throws IOException {
    try {
      return shape.read(this);
    } catch (StreamConstraintsException _) {
      throw tooLong(SizeLimits.LONG_TEXT);
    } catch (JsonProcessingException e) {
      throw notJson(e, example);
    } catch (CharacterCodingException _) {
      throw invalid("the body is not UTF-8");
    }
  }

  /** Moves to a stream's next value; gives null at the end. */
  @Nullable JsonToken nextInStream() throws IOException {
    return parser.nextToken();
  }

  private static InvalidException notJson(JsonProcessingException e, String example) {
    JsonLocation at = e.getLocation();
    String where = at == null ? "" : " at " + at.getLineNr() + ":" + at.getColumnNr();
    String why = e.getOriginalMessage().split("[:(\n]", 2)[0].strip();
    return invalid("the body is not JSON" + where + " (" + brief(why) + ")", example);
  }

  /** Moves to the value of the object's next field that is not null; gives null at the end. */
  @Nullable String nextField() throws IOException {
    String name = parser.nextFieldName();
    while (name != null && parser.nextToken() == JsonToken.VALUE_NULL) {
      name = parser.nextFieldName();
    }
    return name;
  }

  /** As {@link #nextField}, for an object in which null may be a mistake. */
  @Nullable String nextKey() throws IOException {
    Fuel.spend(4, KEY_BYTES);
    return nextName();
  }

  private @Nullable String nextName() throws IOException {
    String name = parser.nextFieldName();
    if (name != null) {
      parser.nextToken();
    }
    return name;
  }

  boolean isNull() {
    return parser.currentToken() == JsonToken.VALUE_NULL;
  }

  boolean nextElement() throws IOException {
    return parser.nextToken() != JsonToken.END_ARRAY;
  }

  void expect(JsonToken token, String what) {
    if (parser.currentToken() != token) {
      throw mustBe(what);
    }
  }

  String text() throws IOException {
    expect(JsonToken.VALUE_STRING, "text in quotes");
    String text = parser.getText();
    if (!Utf8.isWhole(text)) {
      throw mustBe("Unicode text, but it escapes half of a surrogate pair");
    }
    return text;
  }

  long number(long min, long max) throws IOException {
    if (!isLong() || parser.getLongValue() < min || parser.getLongValue() > max) {
      throw mustBe("a whole number from " + min + (max == Long.MAX_VALUE ? " up" : " to " + max));
    }
    return parser.getLongValue();
  }

  boolean flag() throws IOException {
    if (!parser.currentToken().isBoolean()) {
      throw mustBe("true or false");
    }
    return parser.getBooleanValue();
  }

  /** A date as a bare string, or as answers give it. */
  Date date() throws IOException {
    boolean isWrapped = parser.currentToken() == JsonToken.START_OBJECT;
    if (isWrapped && !"date".equals(nextName())) {
      throw mustBe(A_DATE);
    }
    Date date =
        parser.currentToken() == JsonToken.VALUE_STRING ? Date.parse(parser.getText()) : null;
    if (date == null) {
      throw mustBe(Type.DATE.description());
    }
    if (isWrapped && nextName() != null) {
      throw unknownField();
    }
    return date;
  }

  Value[] row() throws IOException {
    return row(Integer.MAX_VALUE);
  }

  Value[] row(int mostValues) throws IOException {
    expect(JsonToken.START_ARRAY, "a row, which is an array of values");
    Fuel.spend(1, JsonValues.ROW_BYTES);
    var row = new ArrayList<Value>(4);
    while (nextElement()) {
      if (row.size() == mostValues) {
        throw invalid("the row has over %d values".formatted(mostValues));
      }
      Fuel.spend(1, JsonValues.VALUE_BYTES);
      row.add(value());
    }
    Value[] values = row.toArray(Value.NONE);
    if (SizeLimits.textBytes(values, values.length) > SizeLimits.ROW_TEXT_BYTES) {
      throw tooLong(SizeLimits.LONG_ROW);
    }
    return values;
  }

  InvalidException unknownField() {
    return invalid(path() + " is not a field of this request");
  }

  InvalidException mustBe(String what) {
    return invalid(path() + " must be " + what);
  }

  InvalidException invalid(String problem) {
    return invalid(problem, example);
  }

  Value value() throws IOException {
    if (isLong()) {
      return Value.of(parser.getLongValue());
    }
    if (parser.currentToken().isNumeric()) {
      return decimal();
    }
    if (parser.currentToken() == JsonToken.START_OBJECT) {
      return date();
    }
    expect(JsonToken.VALUE_STRING, "text, a number, or " + A_DATE);
    Text text = Value.of(text());
    if (!SizeLimits.fits(text)) {
      throw tooLong(SizeLimits.LONG_TEXT);
    }
    return text;
  }

  /** Read from the digits themselves, so that 0.1 is exact. */
  private Value decimal() throws IOException {
    Value number = Numeric.parse(parser.getText());
    if (number == null) {
      throw mustBe("a number with " + Numeric.RANGE);
    }
    return number;
  }

  private boolean isLong() throws IOException {
    return parser.currentToken() == JsonToken.VALUE_NUMBER_INT
        && parser.getNumberType() != JsonParser.NumberType.BIG_INTEGER;
  }

  private InvalidException tooLong(String limit) {
    return new InvalidException(new Diagnostic("too_large", null, path() + " is too long", limit));
  }

  private String path() {
    String pointer = parser.getParsingContext().pathAsPointer().toString();
    return pointer.isEmpty() ? "the body" : brief(pointer);
  }

  // The place goes in the message: line and column would be taken for a place in the query.
  private static InvalidException invalid(String problem, String example) {
    return new InvalidException(
        new Diagnostic("bad_json", null, problem, "send one like " + example));
  }

  /** Input that an error quotes, cut to a sensible length. */
  static String brief(String text) {
    return text.length() <= MAX_QUOTED_CHARS ? text : text.substring(0, MAX_QUOTED_CHARS) + "...";
  }
}
