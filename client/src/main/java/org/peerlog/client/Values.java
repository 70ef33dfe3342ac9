package org.peerlog.client;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamWriteFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.format.DateTimeParseException;

/**
 * How Peerlog's values look in Java. Text is a {@link String}, a whole number is a {@link Long},
 * any other number is a {@link BigDecimal} without trailing zeros, and a date is a {@link
 * LocalDate}. So equal values are equal objects. The same classes can be given in writes and as
 * parameters.
 */
public final class Values {
  private Values() {}

  /** Sets up a mapper to write values as the API does, and to read numbers without rounding. */
  public static JsonMapper.Builder configure(JsonMapper.Builder mapper) {
    return mapper
        .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
        .enable(StreamWriteFeature.WRITE_BIGDECIMAL_AS_PLAIN)
        .addModule(new SimpleModule().addSerializer(LocalDate.class, new DateWriter()));
  }

  /** It reads strings of any length: a screen's signature is one, with all the declared values. */
  public static JsonFactory factory() {
    return JsonFactory.builder()
        .streamReadConstraints(
            StreamReadConstraints.builder().maxStringLength(Integer.MAX_VALUE).build())
        .build();
  }

  /**
   * @param json read by a mapper from {@link #configure}
   * @throws IllegalArgumentException if it is not a value
   */
  public static Object of(JsonNode json) {
    try {
      if (json.isTextual()) {
        return json.asText();
      }
      if (json.isNumber()) {
        BigDecimal number = json.decimalValue().stripTrailingZeros();
        return number.scale() <= 0 ? (Object) number.longValueExact() : number;
      }
      if (json.size() == 1 && json.has("date")) {
        return LocalDate.parse(json.path("date").asText());
      }
    } catch (ArithmeticException | DateTimeParseException e) {
      throw new IllegalArgumentException(json + " is out of range", e);
    }
    throw new IllegalArgumentException(json + " is not text, a number or a date");
  }

  /** The value as it stands in CSV. Unlike {@link BigDecimal#toString}, it has no exponent. */
  public static String format(Object value) {
    return value instanceof BigDecimal number ? number.toPlainString() : value.toString();
  }

  private static final class DateWriter extends JsonSerializer<LocalDate> {
    @Override
    public void serialize(LocalDate date, JsonGenerator json, SerializerProvider provider)
        throws IOException {
      json.writeStartObject();
      json.writeStringField("date", date.toString());
      json.writeEndObject();
    }
  }
}
