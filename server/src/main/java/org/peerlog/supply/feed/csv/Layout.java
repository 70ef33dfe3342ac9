package org.peerlog.supply.feed.csv;

import java.nio.charset.Charset;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What the mapping file says of one relation's files.
 *
 * @param separators those to try on the header
 * @param closingLine the last line, which has the number of rows
 * @param isMultiline whether a quoted field of several lines is never a pair of stray quotes
 * @param header the columns' names, for a file that has none; otherwise empty
 * @param columns the file's name for each column that it calls otherwise, or that has a role
 * @param defaults the values of columns that are absent or blank
 * @param blanks the fields that count as blank, such as NULL
 * @param skips by the file's column, the values whose rows are left out
 * @param kept by the file's column, the only values whose rows are taken
 * @param made by the file's column, the values of the lines whose parts the peer makes
 * @param notWithdrawn by the file's column, the values whose lines, if left out, withdraw nothing
 * @param ignored the file's columns that are known not to matter
 * @param conversions by the canonical name of a unit
 * @param repeated {@code sum}, {@code one}, or empty if repeated lines are a mistake
 * @param productLevel the level of the lines that name a product, in an indented bill
 * @param isCumulative whether an indented bill's quantities are for the whole product
 */
record Layout(
    Charset encoding,
    String separators,
    NumberStyle numbers,
    DateStyle dates,
    ClosingLine closingLine,
    boolean trims,
    boolean isRagged,
    boolean isMultiline,
    List<String> header,
    Map<String, String> columns,
    Map<String, String> defaults,
    Set<String> blanks,
    Map<String, Set<String>> skips,
    Map<String, Set<String>> kept,
    Map<String, Set<String>> made,
    Map<String, Set<String>> notWithdrawn,
    Set<String> ignored,
    Map<String, Conversion> conversions,
    String repeated,
    int productLevel,
    boolean isCumulative,
    boolean skipsInsideMembersParts) {

  /** In {@code ignore}, every column. Only a member's own relations may say that. */
  static final String ALL = "*";

  /** Depth as a number: 1, 2, or .1, ..2. */
  static final String LEVEL = "level";

  /** Depth as an outline number: 1, 1.1, 1.1.2. */
  static final String OUTLINE = "outline";

  static final String VALID_FROM = "valid_from";

  /** The last day on which a row is valid. */
  static final String VALID_TO = "valid_to";

  /** The first day on which a row is not valid. */
  static final String VALID_BEFORE = "valid_before";

  /** How many of the assembly a line's quantity is for. */
  static final String PER = "per";

  /** The unit of a line's quantity. */
  static final String UNIT = "unit";

  /** The columns that say something about a row, and are not stored. */
  static final List<String> ROLES =
      List.of(LEVEL, OUTLINE, VALID_FROM, VALID_TO, VALID_BEFORE, PER, UNIT);

  boolean isIndented() {
    return columns.containsKey(LEVEL) || columns.containsKey(OUTLINE);
  }
}
