package org.peerlog.supply.feed.csv;

import java.text.Normalizer;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What the mapping file's {@code skip} and {@code only} say of one column.
 *
 * <p>Invariant: a line is left out only by a value that is listed in {@code skip}, or that clearly
 * is none of those in {@code only}. A blank or a near miss might drop a bill's line, or keep a
 * withdrawn certificate.
 */
final class RowFilter {
  private static final Pattern IDLE_ZEROS = Pattern.compile("^0+(?=\\d)|(?<=\\d)[.,]0+$");
  private static final Pattern IDLE_MARKS =
      Pattern.compile("[\\p{Z}\\p{C}\\p{M}\\p{Pd}\\p{Pi}\\p{Pf}_\"']");

  final int place;
  private final String column;
  private final Set<String> skipped;
  private final @Nullable Set<String> kept;
  private final Map<String, String> byFoldedForm = new HashMap<>();
  private final boolean isAscii;

  /**
   * @param kept null if {@code only} does not name the column
   */
  RowFilter(int place, String column, Set<String> skipped, @Nullable Set<String> kept) {
    this.place = place;
    this.column = column;
    this.skipped = skipped;
    this.kept = kept;
    Set<String> deciding = kept == null ? skipped : kept;
    this.isAscii = String.join("", deciding).chars().allMatch(letter -> letter < 0x80);
    deciding.forEach(value -> byFoldedForm.put(fold(value), value));
  }

  boolean listsAllThatItTakes() {
    return kept != null;
  }

  boolean skips(String field) {
    return skipped.contains(field);
  }

  boolean leavesOut(String field) {
    return skips(field) || (kept != null && !kept.contains(field) && doubt(field) == null);
  }

  /** Why the mapping file can't be said to take or leave out a line with this field, if so. */
  @Nullable BadFieldException doubt(String field) {
    if (skips(field) || (kept != null && kept.contains(field))) {
      return null;
    }
    if (!isAscii && field.indexOf('\uFFFD') >= 0) {
      return BadFieldException.notUtf8(column);
    }
    if (field.isEmpty() && kept != null) {
      return new BadFieldException(
          ("%s is blank; if the line goes with the one above, export it with every field filled in."
                  + " Otherwise list \"\" in only to take such lines, or in skip to leave them out")
              .formatted(column));
    }
    if (!field.isEmpty() && byFoldedForm.get(fold(field)) instanceof String near) {
      return new BadFieldException(
          "%s is \"%s\", but the mapping file has \"%s\"; list this spelling too, in skip to leave such lines out, or %s"
              .formatted(
                  column,
                  field,
                  near,
                  kept == null
                      ? "take them by listing it in only with every other value that you take"
                      : "in only to take them"));
    }
    return null;
  }

  /** Without what a typist or a spreadsheet adds or drops, and with one word for each flag. */
  private static String fold(String text) {
    String bare =
        IDLE_MARKS.matcher(Normalizer.normalize(text, Normalizer.Form.NFKD)).replaceAll("");
    String plain = IDLE_ZEROS.matcher(bare).replaceAll("").toLowerCase(Locale.ROOT);
    return StateWords.YES.test(plain) ? "1" : StateWords.NO.test(plain) ? "0" : plain;
  }
}
