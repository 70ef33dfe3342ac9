package org.peerlog.feed.csv;

import java.text.Normalizer;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * One column of the mapping file's {@code skip} or {@code only}. A field that nearly matches is
 * refused, since it might drop a bill's line, or keep a withdrawn certificate.
 */
final class RowFilter {
  private static final Pattern IDLE_ZEROS = Pattern.compile("^0+(?=\\d)|(?<=\\d)[.,]0+$");

  final int place;
  final boolean keeps;
  private final Set<String> values;
  private final Set<String> opposites;
  private final Map<String, String> byFoldedForm = new HashMap<>();
  private final boolean isAscii;

  /**
   * @param opposites the values of which the mapping file says the opposite, so that they are no
   *     slips
   */
  RowFilter(int place, Set<String> values, boolean keeps, Set<String> opposites) {
    this.place = place;
    this.values = values;
    this.keeps = keeps;
    this.opposites = opposites;
    this.isAscii = String.join("", values).chars().allMatch(letter -> letter < 0x80);
    values.forEach(value -> byFoldedForm.put(fold(value), value));
  }

  boolean leavesOut(CsvFile csv) {
    String field = csv.text(place);
    if (values.contains(field)) {
      return !keeps;
    }
    String column = csv.header().get(place);
    if (!isAscii && field.indexOf('\uFFFD') >= 0) {
      throw BadFieldException.notUtf8(column);
    }
    if (!opposites.contains(field) && byFoldedForm.get(fold(field)) instanceof String near) {
      throw new BadFieldException(
          ("%s is \"%s\", but the mapping file has \"%s\"; list this spelling too, in only to take"
                  + " such lines, or in skip to leave them out")
              .formatted(column, field, near));
    }
    return keeps;
  }

  /** Without its case, padding, and the zeros that a spreadsheet adds or drops. */
  private static String fold(String text) {
    String plain = Normalizer.normalize(text, Normalizer.Form.NFKC).strip();
    return IDLE_ZEROS.matcher(plain).replaceAll("").toLowerCase(Locale.ROOT);
  }
}
