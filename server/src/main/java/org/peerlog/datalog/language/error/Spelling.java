package org.peerlog.datalog.language.error;

import java.util.Comparator;
import java.util.stream.Stream;

/** Guesses what a misspelt name was meant to be. */
public final class Spelling {
  private static final int MOST_EDITS = 2;

  private Spelling() {}

  /** "did you mean …?" if one of the known names is near, and otherwise the given advice. */
  public static String suggest(String name, Stream<String> known, String otherwise) {
    int allowed = Math.min(MOST_EDITS, name.length() / 3);
    return known
        .filter(other -> Math.abs(other.length() - name.length()) <= allowed)
        .filter(other -> edits(name, 0, other, 0, allowed) <= allowed)
        .min(Comparator.comparingInt(other -> edits(name, 0, other, 0, allowed)))
        .map(other -> "did you mean `" + other + "`?")
        .orElse(otherwise);
  }

  /** Insertions, deletions, replacements and swaps, case aside; or some number above the budget. */
  private static int edits(String a, int fromA, String b, int fromB, int budget) {
    int i = fromA;
    int j = fromB;
    while (a.regionMatches(true, i, b, j, 1)) {
      i++;
      j++;
    }
    if (i == a.length() || j == b.length()) {
      return a.length() - i + b.length() - j;
    }
    if (budget == 0) {
      return 1;
    }
    int rest = Math.min(edits(a, i + 1, b, j, budget - 1), edits(a, i, b, j + 1, budget - 1));
    rest = Math.min(rest, edits(a, i + 1, b, j + 1, budget - 1));
    if (a.regionMatches(true, i, b, j + 1, 1) && a.regionMatches(true, i + 1, b, j, 1)) {
      rest = Math.min(rest, edits(a, i + 2, b, j + 2, budget - 1));
    }
    return 1 + rest;
  }
}
