package org.peerlog.supply.feed.csv;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.value.Int;
import org.peerlog.datalog.value.Numeric;
import org.peerlog.datalog.value.Type;
import org.peerlog.datalog.value.Value;

/** How a file writes numbers. With no style given, it reads only those that have one meaning. */
final class NumberStyle {
  static final NumberStyle UNSTATED = new NumberStyle(null, '.');

  private static final Pattern EXAMPLE = Pattern.compile("1([.,' ]?)234([.,])5");
  private static final Pattern ONE_OR_THOUSAND = Pattern.compile("[+-]?[1-9]\\d{0,2}[.,]\\d{3}");

  /**
   * As SAP writes a negative number. With no digit before it, as in {@code 12,-}, it means none.
   */
  private static final Pattern TRAILING_MINUS = Pattern.compile("^([^+-]*\\d)-$");

  private static final int LONGEST_SAFE_DIGITS = 18;

  private final @Nullable Pattern written;
  private final char decimalMark;

  private NumberStyle(@Nullable Pattern written, char decimalMark) {
    this.written = written;
    this.decimalMark = decimalMark;
  }

  /** The style in which 1234.5 is written like this; null if that is no such number. */
  static @Nullable NumberStyle like(String example) {
    Matcher parts = EXAMPLE.matcher(example);
    if (!parts.matches() || parts.group(1).equals(parts.group(2))) {
      return null;
    }
    String grouping =
        switch (parts.group(1)) {
          case "" -> "(?!)";
          case " " -> "\\h";
          case "'" -> "['’]";
          default -> Pattern.quote(parts.group(1));
        };
    String pattern =
        "[+-]?([1-9]\\d{0,2}(%s\\d{3}){1,6}|\\d*)(%s\\d*)?([eE][+-]?\\d+)?"
            .formatted(grouping, Pattern.quote(parts.group(2)));
    return new NumberStyle(Pattern.compile(pattern), parts.group(2).charAt(0));
  }

  /**
   * @param separator the file's. Where it is not a comma, the decimal mark may be one.
   */
  Value read(String column, String field, Type type, char separator) {
    if (isDigits(field)) {
      return Value.of(Long.parseLong(field));
    }
    String signed = field.replace('−', '-'); // Unicode's own minus sign.
    if (signed.endsWith("-")) {
      signed = TRAILING_MINUS.matcher(signed).replaceFirst("-$1");
    }
    String plain = signed;
    if (written != null) {
      plain =
          written.matcher(signed).matches()
              ? signed.replaceAll("[^-+eE0-9" + decimalMark + "]", "").replace(',', '.')
              : "";
    } else if (separator != ',') {
      if (ONE_OR_THOUSAND.matcher(signed).matches()) {
        throw new BadFieldException(
            ("%s is \"%s\", in which the mark may stand before decimals or between thousands; say"
                    + " which in the mapping file, with numbers = \"1,234.5\" or \"1.234,5\"")
                .formatted(column, field));
      }
      plain = signed.replace(',', '.');
    }
    Numeric number = Numeric.parse(plain);
    // In a whole number, an exponent means that a spreadsheet has rounded it.
    if (number == null
        || (type == Type.INT && (!(number instanceof Int) || plain.matches(".*[eE].*")))) {
      throw new BadFieldException(
          "%s is \"%s\"; write %s, or give the file's style in the mapping file, as in numbers = \"1.234,5\""
              .formatted(column, field, type.description()));
    }
    return number;
  }

  private static boolean isDigits(String field) {
    for (int i = 0; i < field.length(); i++) {
      if (field.charAt(i) < '0' || field.charAt(i) > '9') {
        return false;
      }
    }
    return !field.isEmpty() && field.length() <= LONGEST_SAFE_DIGITS;
  }
}
