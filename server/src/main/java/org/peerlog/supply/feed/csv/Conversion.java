package org.peerlog.supply.feed.csv;

import java.math.BigDecimal;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What one of some unit is in another, as a gram is {@code 0.001 kg}. */
record Conversion(BigDecimal factor, String unit) {
  private static final Pattern SYNTAX = Pattern.compile("(\\d{1,18}(?:\\.\\d{1,18})?) +(\\D.*)");

  static @Nullable Conversion parse(String text) {
    Matcher parts = SYNTAX.matcher(text.strip());
    return parts.matches() && new BigDecimal(parts.group(1)).signum() > 0
        ? new Conversion(new BigDecimal(parts.group(1)), parts.group(2))
        : null;
  }
}
