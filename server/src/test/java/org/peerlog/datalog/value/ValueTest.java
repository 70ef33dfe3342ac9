package org.peerlog.datalog.value;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ValueTest {
  private static final List<Value> ASCENDING =
      List.of(
          number("-9223372036854775808.999999999999999999"),
          Value.of(Long.MIN_VALUE),
          number("-0.5"),
          Value.of(0),
          number("0.000000000000000001"),
          Value.of(1),
          Value.of(Long.MAX_VALUE),
          number("9223372036854775807.999999999999999999"),
          Dates.of("0001-01-01"),
          Dates.of("1970-01-01"),
          Dates.of("1970-01-02"),
          Dates.of("9999-12-31"),
          Value.of(""),
          Value.of("1"),
          Value.of("1970-01-01"),
          Value.of("x".repeat(200)));

  @Test
  void numbersSortBeforeDatesAndDatesBeforeText() {
    for (int i = 0; i < ASCENDING.size(); i++) {
      for (int j = 0; j < ASCENDING.size(); j++) {
        Value a = ASCENDING.get(i);
        Value b = ASCENDING.get(j);
        assertThat(Integer.signum(a.compareTo(b))).isEqualTo(Integer.compare(i, j));
        assertThat(a.equals(b)).isEqualTo(i == j);
      }
    }
  }

  @Test
  void theBytesOnDiskAreAsDocumented() {
    assertThat(List.of(Value.of("ab"), Value.of(3), Dates.of("1970-01-04"), number("0.250")))
        .map(value -> HexFormat.of().formatHex(bytes(value)))
        .containsExactly("036162", "0006", "00808600", "0082b200");
  }

  @Test
  void everyValueIsReadBackAndSkippedToItsEnd() {
    ASCENDING.forEach(ValueTest::assertRoundTrip);
    var random = new Random(1);
    for (int i = 0; i < 20_000; i++) {
      var digits = new BigInteger(random.nextInt(124), random);
      var number = new BigDecimal(i % 2 == 0 ? digits : digits.negate(), random.nextInt(19));
      if (Numeric.exactly(number) instanceof Numeric value) {
        assertThat(value.toBigDecimal()).isEqualByComparingTo(number);
        assertRoundTrip(value);
      }
    }
  }

  @Test
  void noNumberOrDateHasASecondForm() {
    var random = new Random(2);
    int accepted = 0;
    for (int i = 0; i < 200_000; i++) {
      var bytes = new byte[2 + random.nextInt(22)];
      for (int at = 1; at < bytes.length; at++) {
        bytes[at] = (byte) (0x80 | (random.nextBoolean() ? random.nextInt(20) : random.nextInt()));
      }
      bytes[bytes.length - 1] = (byte) random.nextInt(3);
      try {
        assertThat(bytes(new ByteReader(bytes).getValue())).isEqualTo(bytes);
        accepted++;
      } catch (MalformedException _) {
        // Most of these are not values at all.
      }
    }
    assertThat(accepted).isBetween(10_000, 190_000);
  }

  @ParameterizedTest
  @CsvSource({"1.0, 1", "0.250, 0.25", "-0.0, 0", "+.5, 0.5", "1e-05, 0.00001", "12E2, 1200"})
  void aNumberHasOneWrittenForm(String given, String written) {
    assertThat(number(given)).hasToString(written).isEqualTo(number(written));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        ".",
        " 1",
        "1,5",
        "NaN",
        "١",
        "1e999",
        "1e-19",
        "0.1234567890123456789",
        "9223372036854775808",
        "-9223372036854775809.5"
      })
  void aNumberOutOfRangeIsRefusedAndNeverRounded(String text) {
    assertThat(Numeric.parse(text)).isNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "2027-02-29", "2027-4-4", "0000-01-01", "20270404", "2027-04-04 "})
  void onlyADayThatExistsIsADate(String text) {
    assertThat(Date.parse(text)).isNull();
  }

  private static void assertRoundTrip(Value value) {
    byte[] padded = Arrays.copyOf(bytes(value), bytes(value).length + 1);
    var reading = new ByteReader(padded);
    assertThat(reading.getValue()).isEqualTo(value).hasSameHashCodeAs(value);
    var skipping = new ByteReader(padded);
    skipping.skipValue();
    assertThat(List.of(reading.remaining(), skipping.remaining())).containsOnly(1);
  }

  private static byte[] bytes(Value value) {
    return new ByteWriter(0).putValue(value).toArray();
  }

  private static Value number(String text) {
    return requireNonNull(Numeric.parse(text));
  }
}
