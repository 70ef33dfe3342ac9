package org.peerlog.supply.feed;

import java.text.Normalizer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.peerlog.datalog.memory.Fuel;

/** Says when two different names were probably meant to be one. */
public final class Spelling {
  /** Latin, Cyrillic and Greek capitals, each above the letter or digit that it looks like. */
  private static final String LOOK_ALIKES = "OILАВЕКМНОРСТХУІΑΒΕΖΗΙΚΜΝΟΡΤΥΧ";

  private static final String LOOK_LIKE = "011ABEKMH0PCTXY1ABEZH1KMN0PTYX";

  private static final Pattern STANDARDS_NUMBER = Pattern.compile("\\d{4,}");

  private static final Pattern REVISION =
      Pattern.compile("(?i)[ ./_@-]+(rev\\.? ?|r|v)?[a-z0-9]{1,2}");
  static final int LONGEST_REVISION = " rev. A".length();
  private static final int LONG_NAME = 64;

  private Spelling() {}

  /**
   * What is left of a name without its case, accents, spaces, punctuation, and the zeros that lead
   * a number or follow its decimal point, and with one character for all that look alike. Two
   * numbers stay apart, since 1-23 is not 12-3.
   */
  public static String skeleton(String name) {
    return skeleton(name, _ -> {});
  }

  /**
   * @param onLeadingZero is told the place in the skeleton at which each was left out
   */
  private static String skeleton(String name, IntConsumer onLeadingZero) {
    String whole = name.endsWith(".0") ? name.substring(0, name.length() - 2) : name;
    String letters = Normalizer.normalize(whole, Normalizer.Form.NFKD).toUpperCase(Locale.ROOT);
    Fuel.spend(1 + letters.length() / 4, 0);
    var skeleton = new StringBuilder(letters.length());
    int zerosEnd = 0;
    boolean isAfterDigit = false;
    boolean isInNumber = false;
    for (int at = 0; at < letters.length(); ) {
      int point = letters.codePointAt(at);
      at += Character.charCount(point);
      boolean isDigit = Character.isDigit(point);
      zerosEnd = point == '0' && zerosEnd < at ? endOfZeros(letters, at) : zerosEnd;
      // Zeros with no other digit after them may be the letter O.
      boolean isLeadingZero =
          point == '0' && !isInNumber && zerosEnd < letters.length() && isDigit(letters, zerosEnd);
      if (isLeadingZero) {
        onLeadingZero.accept(skeleton.length());
      }
      if (!Character.isLetterOrDigit(point) || isLeadingZero) {
        isInNumber &= Character.getType(point) == Character.FORMAT;
        continue;
      }
      if (isDigit && isAfterDigit && !isInNumber) {
        skeleton.append('-');
      }
      int alike = isDigit ? -1 : LOOK_ALIKES.indexOf(point);
      skeleton.appendCodePoint(alike < 0 ? point : LOOK_LIKE.charAt(alike));
      isAfterDigit = isDigit;
      isInNumber = isDigit;
    }
    return skeleton.toString();
  }

  /**
   * Of two names with one skeleton, whether each has a leading zero that the other lacks, as A4-B02
   * and A04-B2 do. Programs pad numbers or strip them, but none does both.
   */
  public static boolean differInZerosBothWays(String one, String other) {
    Map<Integer, Integer> surplus = new HashMap<>();
    var _ = skeleton(one, place -> surplus.merge(place, 1, Integer::sum));
    var _ = skeleton(other, place -> surplus.merge(place, -1, Integer::sum));
    return surplus.values().stream().anyMatch(zeros -> zeros > 0)
        && surplus.values().stream().anyMatch(zeros -> zeros < 0);
  }

  /**
   * Whether one slip of the hand turns a name into the other: a character added, dropped, changed,
   * or swapped with its neighbour, or a suffix such as a revision after a separator. A change to
   * digits alone does not count, since that is how the next part is numbered.
   */
  public static boolean isOneSlipApart(String one, String other) {
    String shorter = one.length() <= other.length() ? one : other;
    String longer = one.length() <= other.length() ? other : one;
    int at = 0;
    while (at < shorter.length() && shorter.charAt(at) == longer.charAt(at)) {
      at++;
    }
    int extra = longer.length() - shorter.length();
    if (shorter.length() < 3 || at == longer.length()) {
      return false;
    }
    if (extra > 0) {
      return extra == 1
          ? !isDigit(longer, at) && longer.startsWith(shorter.substring(at), at + 1)
          : at == shorter.length() && extra <= LONGEST_REVISION && isRevision(longer, at);
    }
    if (longer.startsWith(shorter.substring(at + 1), at + 1)) {
      return !isDigit(shorter, at) || !isDigit(longer, at);
    }
    return !(isDigit(shorter, at) && isDigit(longer, at))
        && shorter.charAt(at) == longer.charAt(at + 1)
        && shorter.charAt(at + 1) == longer.charAt(at)
        && longer.startsWith(shorter.substring(at + 2), at + 2);
  }

  /** Whether two names differ only in that two neighbouring characters have changed places. */
  public static boolean isOneSwapApart(String one, String other) {
    int at = Arrays.mismatch(one.toCharArray(), other.toCharArray());
    return one.length() == other.length()
        && at >= 0
        && at + 1 < one.length()
        && one.charAt(at) == other.charAt(at + 1)
        && one.charAt(at + 1) == other.charAt(at)
        && other.startsWith(one.substring(at + 2), at + 2);
  }

  /**
   * Keys by which to look a name up. Two names share one if they have one skeleton, or are one slip
   * or swap apart.
   */
  public static Set<String> keys(String name) {
    Set<String> keys = new HashSet<>(List.of(name, skeleton(name)));
    int length = name.length();
    Fuel.spend(2L * Math.min(length, LONG_NAME), 0);
    if (length >= LONG_NAME) { // A slip leaves one of its ends whole.
      keys.add(name.substring(0, LONG_NAME / 2 - 1));
      keys.add(name.substring(length - LONG_NAME / 2 + 1));
    }
    for (int at = 0; length <= LONG_NAME && at < length; at++) {
      keys.add(name.substring(0, at) + name.substring(at + 1));
    }
    for (int at = Math.max(0, length - LONGEST_REVISION); at < length; at++) {
      if (!Character.isLetterOrDigit(name.charAt(at)) && isRevision(name, at)) {
        keys.add(name.substring(0, at));
      }
    }
    return keys;
  }

  /** Whether one name holds the other, or both have one long number, as AS9100 and EN 9100 do. */
  public static boolean mayBeOneStandard(String one, String other) {
    Matcher number = STANDARDS_NUMBER.matcher(one);
    Matcher otherNumber = STANDARDS_NUMBER.matcher(other);
    String skeleton = skeleton(one);
    String otherSkeleton = skeleton(other);
    Fuel.spend((long) skeleton.length() * otherSkeleton.length() / 256, 0);
    return skeleton.contains(otherSkeleton)
        || otherSkeleton.contains(skeleton)
        || (number.find() && otherNumber.find() && number.group().equals(otherNumber.group()));
  }

  private static int endOfZeros(String name, int from) {
    int at = from;
    while (at < name.length() && name.charAt(at) == '0') {
      at++;
    }
    return at;
  }

  private static boolean isDigit(String name, int at) {
    return Character.isDigit(name.charAt(at));
  }

  private static boolean isRevision(String name, int from) {
    return REVISION.matcher(name).region(from, name.length()).matches();
  }
}
