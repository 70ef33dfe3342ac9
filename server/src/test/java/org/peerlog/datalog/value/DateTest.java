package org.peerlog.datalog.value;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.LocalDate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DateTest {
  @Test
  void aDateIsWrittenAsJavaWritesIt() {
    var out = new ByteWriter(0);
    assertThat(
            days()
                .filter(
                    day -> {
                      out.clear();
                      Date.of(day).writeTo(out);
                      return !new String(out.toArray(), US_ASCII).equals(day.toString());
                    }))
        .isEmpty();
  }

  @Test
  void aPackedDateIsReadBack() {
    assertThat(
            days()
                .filter(
                    day -> {
                      byte[] bytes = ((Text) Pack.of(1, _ -> new Value[] {Date.of(day)})).utf8();
                      var pack = new Row(bytes, 0, bytes.length);
                      return Pack.dropLastDate(pack) != day.toEpochDay() || pack.length() > 0;
                    }))
        .isEmpty();
  }

  /** Both ends of the range, and a whole cycle of the calendar. */
  private static Stream<LocalDate> days() {
    return Stream.of(new int[] {1, 5}, new int[] {1899, 2301}, new int[] {9995, 10_000})
        .flatMap(years -> LocalDate.of(years[0], 1, 1).datesUntil(LocalDate.of(years[1], 1, 1)));
  }
}
