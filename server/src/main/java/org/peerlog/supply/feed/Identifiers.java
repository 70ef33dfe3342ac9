package org.peerlog.supply.feed;

import java.text.Normalizer;
import java.time.Month;
import java.time.format.TextStyle;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.client.StandardRules;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Value;

/** Finds part numbers and other names that were damaged on their way into a file. */
public final class Identifiers {
  private static final Set<String> COLUMNS =
      Set.of(
          "id",
          "assembly",
          "part",
          "supplier",
          "standard",
          "name",
          "holder",
          "maker",
          "member",
          "input");

  /**
   * White space and what else can't be seen, such as a no-break space or a byte order mark. The
   * ranges are the rest of Unicode's default ignorable code points, and the blank Braille pattern.
   */
  private static final Pattern INVISIBLE =
      Pattern.compile(
          "[\\p{Z}\\p{Cc}\\p{Cf}\\x{34F}\\x{115F}\\x{1160}\\x{17B4}\\x{17B5}\\x{180B}-\\x{180F}"
              + "\\x{2065}\\x{2800}\\x{3164}\\x{FE00}-\\x{FE0F}\\x{FFA0}\\x{FFF0}-\\x{FFF8}"
              + "\\x{E0000}-\\x{E0FFF}]");

  /** What programs and people write for "none". A lone star means "any", where a table takes it. */
  private static final Pattern MARKS_ALONE = Pattern.compile("(?!\\*$)[\\p{Punct}\\p{Pd} ]+");

  private static final Pattern EXPONENT_FORM = Pattern.compile("\\d([.,]\\d+)?[Ee]\\+\\d{2,3}");

  private static final Pattern FORMULA_ERROR =
      Pattern.compile("#(N/[ADB]|NV|[¡¿]?\\p{Lu}[\\p{Lu}/0]+[!?]|#+)|Err:5\\d\\d|=\".*\"");

  /** Apart, since loading the languages would hold up an event loop that only normalizes. */
  private static final class Dates {
    /** A spreadsheet writes a month in its user's language. */
    private static final String MONTH =
        Stream.of("en de fr es it pt nl sv da nb fi pl cs hu ro tr ru".split(" ", -1))
            .map(Locale::forLanguageTag)
            .flatMap(
                locale ->
                    Stream.of(Month.values())
                        .map(month -> month.getDisplayName(TextStyle.SHORT, locale)))
            .map(name -> name.replace(".", ""))
            .flatMap(name -> Stream.of(name, name.substring(0, Math.min(3, name.length()))))
            .distinct()
            .collect(Collectors.joining("|", "(Mrz|", ")"));

    /**
     * In English and German. A Turkish month needs its full stop, since {@code Ara-10} is a part.
     */
    private static final String CAPITALIZED =
        "Jan|Feb|M[aä]r|Mrz|Apr|Ma[yi]|Ju[nl]|Aug|Sep|O[ck]t|Nov|De[cz]";

    private static final Pattern FORM =
        Pattern.compile(
            "\\d\\d?(-|\\. ?|/)%s\\.?([- ./]\\d\\d)?|(?=\\p{Lu}\\p{L}{2,5}\\.|\\p{L}{3,6}\\.-|%s)%s\\.?[- ./]\\d\\d"
                .formatted(MONTH, CAPITALIZED, MONTH));
  }

  private Identifiers() {}

  /** An accent may be part of its letter or follow it, and both are the same name. */
  public static String normalized(String name) {
    return Normalizer.normalize(name, Normalizer.Form.NFC);
  }

  /** As {@link #normalized(String)}. Any other value is given back. */
  public static Value normalized(Value value) {
    if (value instanceof Text text) {
      for (byte each : text.utf8()) {
        if (each < 0) {
          return Value.of(normalized(text.toString()));
        }
      }
    }
    return value;
  }

  /** Without what can't be seen at its ends. */
  public static String visible(String text) {
    int start = 0;
    int end = text.length();
    while (start < end && isInvisible(text.codePointAt(start))) {
      start = text.offsetByCodePoints(start, 1);
    }
    while (start < end && isInvisible(text.codePointBefore(end))) {
      end = text.offsetByCodePoints(end, -1);
    }
    return text.substring(start, end);
  }

  /** Whether audits match this column's values against others. */
  public static boolean isIdentifier(String relation, String column) {
    return StandardRules.RELATIONS.contains(relation) && COLUMNS.contains(column);
  }

  /** What is wrong with a name and how to mend it, to follow the column's name; null if nothing. */
  public static @Nullable String problem(Text name) {
    return isPlain(name.utf8()) ? null : problem(name.toString());
  }

  /** As {@link #problem(Text)}. */
  public static @Nullable String problem(String name) {
    if (name.codePoints().allMatch(Identifiers::isInvisible)) {
      return "is blank; fill it in, also on a line that goes with the one above";
    }
    String problem = null;
    if (isInvisible(name.codePointAt(0)) || isInvisible(name.codePointBefore(name.length()))) {
      problem =
          "starts or ends with a space or an invisible character, so it would match nothing;"
              + " remove that";
    } else if (name.chars().anyMatch(Character::isISOControl)) {
      problem = "has a line break, a tab or another control character inside it; remove that";
    } else if (name.indexOf('\uFFFD') >= 0) {
      problem = "has lost a letter to a wrong encoding; export the file again, as UTF-8";
    } else if (EXPONENT_FORM.matcher(name).matches()) {
      problem =
          "is a long number that a spreadsheet has rounded, so different parts may now share it;"
              + " export the file again, with that column as text";
    } else if (Dates.FORM.matcher(name).matches()) {
      problem =
          "is a number that a spreadsheet has turned into a date; export the file again, with that"
              + " column as text";
    } else if (FORMULA_ERROR.matcher(name).matches()) {
      problem = "is a spreadsheet's formula or error, and not a name; put the name there";
    } else if (MARKS_ALONE.matcher(name).matches()) {
      problem =
          "has no letter or digit, so it names nothing; put the name there, or list it under blank"
              + " in the mapping file";
    }
    return problem == null ? null : '"' + name + "\" " + problem;
  }

  /** Passes most names without decoding them. Each damaged form fails one of these tests. */
  private static boolean isPlain(byte[] name) {
    if (name.length == 0 || name[0] == ' ' || name[name.length - 1] == ' ') {
      return false;
    }
    boolean hasDigit = false;
    boolean hasGap = false;
    boolean hasSmallLetter = false;
    boolean hasLetter = false;
    for (byte next : name) {
      if (next < ' ' || next == 0x7F || next == '+' || next == '#' || next == '=') {
        return false;
      }
      hasDigit |= next >= '0' && next <= '9';
      hasLetter |= Character.isLetter(next);
      hasSmallLetter |= next >= 'a';
      hasGap |= next < '0' || next == ':';
    }
    return (hasDigit || hasLetter) && !(hasDigit && hasGap && hasSmallLetter);
  }

  private static boolean isInvisible(int point) {
    return (point <= ' ' || point > '~') && INVISIBLE.matcher(Character.toString(point)).matches();
  }
}
