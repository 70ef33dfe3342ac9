package org.peerlog.supply.feed;

import java.util.Locale;
import java.util.regex.Pattern;

/** The forms in which the names of a file's columns are compared. */
public final class ColumnNames {
  private static final Pattern GAP = Pattern.compile("(?U)[\\s_-]+");
  private static final Pattern REMARK_OR_MARK = Pattern.compile("(?<=\\S)\\s?\\([^()]*\\)|\\P{L}");

  private ColumnNames() {}

  /** To find a column: without its case, and with one underscore for each run of spaces. */
  public static String canonical(String name) {
    return GAP.matcher(Identifiers.normalized(name).replace("\uFEFF", ""))
        .replaceAll(" ")
        .strip()
        .replace(' ', '_')
        .toLowerCase(Locale.ROOT);
  }

  /** To tell what a column is about: its letters alone, less any remark in brackets. */
  public static String letters(String name) {
    return REMARK_OR_MARK.matcher(name).replaceAll("").toLowerCase(Locale.ROOT);
  }
}
