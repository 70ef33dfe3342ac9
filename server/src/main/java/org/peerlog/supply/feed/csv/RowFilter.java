package org.peerlog.supply.feed.csv;

import com.typesafe.config.ConfigUtil;
import java.text.Normalizer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What the mapping file's {@code skip} and {@code only} say of one column.
 *
 * <p>Invariant: together they list the column's values, and any other is refused. One alone may
 * speak for the other values only if the column is <i>open</i>, and never for a near miss.
 */
final class RowFilter {
  private static final Pattern IDLE_ZEROS = Pattern.compile("^0+(?=\\d)|(?<=\\d)[.,]0+$");
  private static final Pattern IDLE_MARKS =
      Pattern.compile("[\\p{Z}\\p{C}\\p{M}\\p{Pd}\\p{Pi}\\p{Pf}_\"']");
  private static final int MOST_REFUSED_VALUES = 20;

  final int place;
  private final String column;
  private final Set<String> skipped;
  private final @Nullable Set<String> kept;
  private final boolean isOpen;
  private final Map<String, String> byFoldedForm = new HashMap<>();
  private final Set<String> refused = new HashSet<>();
  private final boolean isAscii;

  /**
   * @param kept null if {@code only} does not name the column
   * @param isOpen whether a value that is not listed is taken by {@code skip} alone, or left out by
   *     {@code only} alone
   */
  RowFilter(
      int place, String column, Set<String> skipped, @Nullable Set<String> kept, boolean isOpen) {
    this.place = place;
    this.column = column;
    this.skipped = skipped;
    this.kept = kept;
    this.isOpen = isOpen;
    Set<String> deciding = kept == null ? skipped : kept;
    this.isAscii = String.join("", deciding).chars().allMatch(letter -> letter < 0x80);
    deciding.forEach(value -> byFoldedForm.put(fold(value), value));
  }

  boolean takesSeveralValues() {
    return kept != null && kept.size() > 1;
  }

  boolean skips(String field) {
    return skipped.contains(field);
  }

  boolean leavesOut(String field) {
    return skips(field) || (kept != null && !kept.contains(field) && doubt(field) == null);
  }

  /**
   * For a line that no filter leaves out: whether its field is one to take.
   *
   * @throws BadFieldException if it is not, for the first line with that value
   */
  boolean takes(String field) {
    BadFieldException doubt = doubt(field);
    if (doubt != null && refused.size() < MOST_REFUSED_VALUES && refused.add(field)) {
      throw doubt;
    }
    return doubt == null;
  }

  private @Nullable BadFieldException doubt(String field) {
    if (skips(field) || (kept == null ? field.isEmpty() : kept.contains(field))) {
      return null;
    }
    if (!isAscii && field.indexOf('\uFFFD') >= 0) {
      return BadFieldException.notUtf8(column);
    }
    if (field.isEmpty()) {
      return new BadFieldException(
          ("%s is blank; if the line goes with the one above, export it with every field filled in."
                  + " Otherwise list \"\" in only to take such lines, or in skip to leave them out")
              .formatted(column));
    }
    if (byFoldedForm.get(fold(field)) instanceof String near) {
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
    return isOpen && (kept != null || !ColumnContract.isWithdrawal(field))
        ? null
        : new BadFieldException(
            ("%s is \"%s\", which the mapping file does not list; add it to only.%s to take such"
                    + " lines, or to skip.%3$s to leave them out")
                .formatted(column, field, ConfigUtil.joinPath(column)));
  }

  /** Without what a typist or a spreadsheet adds or drops. */
  private static String fold(String text) {
    String bare =
        IDLE_MARKS.matcher(Normalizer.normalize(text, Normalizer.Form.NFKD)).replaceAll("");
    return IDLE_ZEROS.matcher(bare).replaceAll("").toLowerCase(Locale.ROOT);
  }
}
