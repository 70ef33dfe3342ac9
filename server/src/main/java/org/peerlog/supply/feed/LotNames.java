package org.peerlog.supply.feed;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.value.Folding;
import org.peerlog.datalog.value.Value;

/**
 * Finds lots, topics and values that are damaged, or that do not name one thing. It goes by their
 * shape, and knows no words.
 */
public final class LotNames {
  /** A form that a lot seldom has. */
  public enum Doubt {
    WORD("is a word and no number, so no notice would match it", true),
    INITIALS("names no lot, so no notice would match it", false),
    SEVERAL("looks like several lots, and would match none of them", true);

    public final String words;

    /** Whether some makers do number their lots so. */
    public final boolean mayBeAHabit;

    Doubt(String words, boolean mayBeAHabit) {
      this.words = words;
      this.mayBeAHabit = mayBeAHabit;
    }
  }

  private static final int MOST_TOKENS = 12;

  private static final Pattern TOKEN = Pattern.compile("[\\p{L}\\p{M}\\p{N}]+");
  private static final Pattern PLAIN = Pattern.compile("[A-Za-z0-9-]*[1-9][A-Za-z0-9-]*");
  private static final Pattern NOUGHT_OR_INITIALS =
      Pattern.compile("0+([.,]0+)?|\\p{L}( ?[./] ?\\p{L}){1,5}\\.?");
  private static final Pattern WORDS = Pattern.compile("\\P{N}*");
  private static final Pattern CODE_OF_LETTERS = Pattern.compile("\\p{L}|.*[-_]\\p{L}{1,2}");
  private static final Pattern LIST_OR_PATTERN = Pattern.compile("[;|*?]|,(?!\\d{1,2}$)");
  private static final Pattern GAP = Pattern.compile("(?:[,/|&+~\\s\\p{Z}]|\\.\\.+)+");
  private static final Pattern SHORT_CODE = Pattern.compile("(?!.*AAAAA)[A9.-]{2,}");
  private static final Pattern DASH = Pattern.compile("\\p{Pd}+");

  /** What a spreadsheet makes of a registry number such as 7789-06-2. */
  private static final Pattern DAY =
      Pattern.compile(
          "([0-3]?\\d([/.])[0-3]?\\d\\2(\\d\\d|\\d{4})|\\d\\d?-\\d\\d?-\\d{4}|\\d{4}/\\d\\d?/\\d\\d?|\\d{4}-\\d\\d-0\\d)(["
              + " T]\\d\\d?:.*)?|\\d\\d?[- ]\\p{L}{3}[- ]\\d{4}");

  private LotNames() {}

  /** As {@link Identifiers#problem(String)}, though the ends of a key and a blank do not count. */
  public static @Nullable String damage(String text) {
    String visible = Identifiers.visible(text);
    return visible.isEmpty() ? null : Identifiers.problem(Value.of(visible));
  }

  public static @Nullable Doubt doubt(String lot) {
    String text = shown(lot);
    if (text.isEmpty() || text.equals("*") || isPlain(text)) {
      return null;
    }
    if (NOUGHT_OR_INITIALS.matcher(text).matches()) {
      return Doubt.INITIALS;
    }
    if (LIST_OR_PATTERN.matcher(text).find() || beginsAndEndsAlike(text)) {
      return Doubt.SEVERAL;
    }
    return WORDS.matcher(text).matches() && !CODE_OF_LETTERS.matcher(text).matches()
        ? Doubt.WORD
        : null;
  }

  /** As it is compared, so that all the ways of writing one key get one verdict. */
  private static String shown(String text) {
    return isPlain(text) ? text : Folding.keyOf(text);
  }

  private static boolean isPlain(String text) {
    return text.length() <= 64 && PLAIN.matcher(text).matches();
  }

  /** What is wrong with a topic or a value and how to mend it, to follow the column's name. */
  public static @Nullable String problemOfValue(String value) {
    String text = shown(value);
    String problem = null;
    if (text.equals("*")) {
      problem = "does not stand for any here, and would match nothing; give each a row of its own";
    } else if (text.indexOf(';') >= 0 || beginsAndEndsAlike(text)) {
      problem =
          "looks like several, and would match none of them; if so, give each a row of its own."
              + " If it is one name, keep it whole, and skip the check of names";
    } else if (DAY.matcher(text).matches()) {
      problem =
          "is a number that a spreadsheet has turned into a date; export the file again, with that"
              + " column as text";
    }
    return problem == null ? damage(value) : '"' + value + "\" " + problem;
  }

  public static boolean isDash(String value) {
    return DASH.matcher(Identifiers.visible(value)).matches();
  }

  /**
   * Whether it begins and ends with codes of one shape, as {@code H-70 to H-80} and {@code DE, CN}
   * do. Plain words or numbers count only on both sides of a comma, and letters around a slash. If
   * the second plain word has another shape, it is a name, such as {@code ABC Metals, Ltd}.
   */
  private static boolean beginsAndEndsAlike(String text) {
    String[] codes = GAP.split(text, -1);
    if (codes.length < 2 || codes[0].length() < 2) {
      return false;
    }
    String shape = shapeOf(codes[0]);
    boolean isPlain = shape.equals("9") || !shape.contains("9");
    return shape.equals(shapeOf(codes[codes.length - 1]))
        && (shape.contains("9") || shape.equals(shapeOf(codes[1])))
        && (shape.equals("9") || (shape.length() <= 64 && SHORT_CODE.matcher(shape).matches()))
        && (!isPlain || text.contains(", ") || (!shape.equals("9") && !text.contains(" ")));
  }

  private static String shapeOf(String code) {
    return code.replaceAll("\\p{L}", "A").replaceAll("\\p{N}+", "9");
  }

  /** The lot itself, and each run of its first words that has a digit, and could be a lot. */
  public static List<String> piecesOf(String lot) {
    List<String> pieces = new ArrayList<>(List.of(lot));
    List<MatchResult> tokens = TOKEN.matcher(lot).results().limit(MOST_TOKENS).toList();
    for (int first = 0; first < tokens.size(); first++) {
      for (MatchResult last : tokens.subList(first, tokens.size())) {
        String piece = lot.substring(tokens.get(first).start(), last.end());
        if (!piece.equals(lot) && piece.length() > 2 && !WORDS.matcher(piece).matches()) {
          pieces.add(piece);
        }
      }
    }
    return pieces;
  }
}
