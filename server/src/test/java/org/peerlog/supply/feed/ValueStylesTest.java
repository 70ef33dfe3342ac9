package org.peerlog.supply.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Days and numbers as ERPs write them. */
class ValueStylesTest {
  private final Path folder;

  ValueStylesTest(@TempDir Path folder) {
    this.folder = folder;
  }

  @Test
  void aShortYearIsReadRightlyOrRefused() throws IOException {
    var random = new Random(1);
    List<String> styles = List.of("d-MMM-yy", "M/d/yy", "dd.MM.yy", "yyMMdd", "ddMMyy", "yy-MM-dd");
    for (int round = 0; round < 300; round++) {
      String style = styles.get(random.nextInt(styles.size()));
      boolean givesFirstYear = random.nextBoolean();
      int first = random.nextInt(1950, 2001);
      LocalDate day = LocalDate.of(first + random.nextInt(100), 1, 1).plusDays(random.nextInt(365));
      String field = DateTimeFormatter.ofPattern(style, Locale.ENGLISH).format(day);
      String mapping = "dates = \"%s\"".formatted(style);
      Export.Reading reading =
          expiry(mapping + (givesFirstYear ? ", first_year = " + first : ""), field);
      if (givesFirstYear || day.getYear() / 50 == 2000 / 50) {
        assertThat(reading.rows()).as(field).containsExactly(certificate(day.toString()));
      } else {
        assertThat(reading.mistakes()).as(field).contains("century is in doubt", "first_year");
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "d-MMM-yy, 15-JAN-30, 2030-01-15",
    "M/d/yy, 1/15/30 4:00 PM, 2030-01-15",
    "M/d/yy, 12/31/2099, 2099-12-31",
    "M/d/yy, 9999-12-31, 9999-12-31",
    "ddMMyy, 15012030, 2030-01-15"
  })
  void aShortStyleTakesWholeYearsToo(String style, String field, String day) throws IOException {
    assertThat(expiry("dates = \"%s\"".formatted(style), field).rows())
        .containsExactly(certificate(day));
  }

  @Test
  void aShortYearNeedsItsStyleSinceItMayComeFirst() throws IOException {
    assertThat(expiry("", "15-JAN-30").mistakes()).contains("\"d-MMM-yy\"");
    assertThat(expiry("dates = \"M/d/yyyy\"", "1/15/30").mistakes()).contains("asks for M/d/yyyy");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          1.234,5 | 0,250- | -0.25
          1.234,5 | 1.200- | -1200
          '' | 3- | -3
          1.234,5 | −1,5 | -1.5
          '' | 0,5- | -0.5
          '' | 1.200- | the mark may stand
          1.234,5 | 12,- | quantity is "12,-"
          1.234,5 | -3- | quantity is "-3-"
          1.234,5 | 1-3 | quantity is "1-3"
          """)
  void aMinusMayFollowTheDigits(String style, String field, String outcome) throws IOException {
    Export.Reading reading =
        new Export(folder, "numbers = \"%s\"".formatted(style))
            .file("bom.csv", "assembly;part;supplier;quantity|A;P;acme;" + field)
            .sync();
    if (outcome.startsWith("-")) {
      assertThat(reading.rows()).containsExactly("bom A P acme " + outcome);
    } else {
      assertThat(reading.mistakes()).contains(outcome);
    }
  }

  private Export.Reading expiry(String mapping, String field) throws IOException {
    return new Export(folder, mapping)
        .file("certificate.csv", "part,standard,expires|A,AS9100," + field)
        .sync();
  }

  private static String certificate(String expires) {
    return "certificate A AS9100 " + expires + " 0001-01-01";
  }
}
