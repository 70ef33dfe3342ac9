package org.peerlog.supply.feed.csv;

import static java.util.stream.Collectors.joining;

import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.memory.Fuel;

/**
 * The last line of a file as the mapping file describes it, such as {@code ({rows} row* affected)}.
 */
final class ClosingLine {
  /** For files that have none. */
  static final ClosingLine NONE = new ClosingLine("", Pattern.compile("(?!)"));

  private static final String COUNT = "{rows}";

  /** These two bound the time of a match. */
  private static final int MOST_WILDCARDS = 2;

  private static final int LONGEST_LINE = 200;

  private final String written;
  private final Pattern pattern;

  private ClosingLine(String written, Pattern pattern) {
    this.written = written;
    this.pattern = pattern;
  }

  /** Null unless it has the count once, and at most two wildcards. */
  static @Nullable ClosingLine like(String written) {
    String[] sides = written.strip().split(Pattern.quote(COUNT), -1);
    if (sides.length != 2 || written.chars().filter(c -> c == '*').count() > MOST_WILDCARDS) {
      return null;
    }
    String regex = wildcards(sides[0]) + "(?<!\\d)(\\d{1,18}+)(?!\\d)" + wildcards(sides[1]);
    return new ClosingLine(written, Pattern.compile(regex, Pattern.CASE_INSENSITIVE));
  }

  private static String wildcards(String text) {
    return Stream.of(text.split("\\*", -1)).map(Pattern::quote).collect(joining(".*"));
  }

  boolean isExpected() {
    return !written.isEmpty();
  }

  /** The count, if the file's current line is this one. Empty fields at its end are no part. */
  OptionalLong countIn(CsvFile csv) {
    int width = csv.width();
    while (CsvFile.isBlank(csv.field(width - 1)) && width > 1) {
      width--;
    }
    var line = new StringBuilder(csv.text(0));
    for (int place = 1; place < width && line.length() <= LONGEST_LINE; place++) {
      line.append(csv.separator()).append(csv.text(place));
    }
    if (line.length() > LONGEST_LINE) {
      return OptionalLong.empty();
    }
    Fuel.spend(line.length(), 0);
    Matcher match = pattern.matcher(line);
    return match.matches() ? OptionalLong.of(Long.parseLong(match.group(1))) : OptionalLong.empty();
  }

  @Override
  public String toString() {
    return written;
  }
}
