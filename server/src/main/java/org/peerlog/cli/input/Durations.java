package org.peerlog.cli.input;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.TypeConversionException;

/** Lengths of time as people write them. */
public final class Durations {
  private static final Pattern FORM = Pattern.compile("(\\d{1,9}(?:\\.\\d+)?)(ms|s|m|h|d)");
  private static final Map<String, Long> MILLIS =
      Map.of("ms", 1L, "s", 1_000L, "m", 60_000L, "h", 3_600_000L, "d", 86_400_000L);

  private Durations() {}

  public static Duration parse(String text) {
    Matcher parts = FORM.matcher(text);
    if (parts.matches()) {
      var unit = BigDecimal.valueOf(MILLIS.getOrDefault(parts.group(2), 0L));
      long millis = new BigDecimal(parts.group(1)).multiply(unit).longValue();
      if (millis > 0) {
        return Duration.ofMillis(millis);
      }
    }
    throw new TypeConversionException(
        "'" + text + "' is not a length of time; write it like 500ms, 10s, 2m, 1h or 30d");
  }
}
