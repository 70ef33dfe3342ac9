package org.peerlog.feed;

import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.peerlog.client.StandardRules;
import org.peerlog.value.Text;

/** Finds part numbers and other names that were damaged on their way into a file. */
public final class Identifiers {
  private static final Set<String> COLUMNS =
      Set.of("id", "assembly", "part", "supplier", "standard", "name", "holder", "maker", "member");

  /**
   * White space and what else can't be seen, such as a no-break space or a byte order mark. The
   * ranges are the rest of Unicode's default ignorable code points, and the blank Braille pattern.
   */
  private static final Pattern INVISIBLE =
      Pattern.compile(
          "[\\p{Z}\\p{Cc}\\p{Cf}\\x{34F}\\x{115F}\\x{1160}\\x{17B4}\\x{17B5}\\x{180B}-\\x{180F}"
              + "\\x{2065}\\x{2800}\\x{3164}\\x{FE00}-\\x{FE0F}\\x{FFA0}\\x{FFF0}-\\x{FFF8}"
              + "\\x{E0000}-\\x{E0FFF}]");

  private static final Pattern EXPONENT_FORM = Pattern.compile("\\d([.,]\\d+)?[Ee]\\+\\d{2,3}");
  private static final String MONTH = "(Jan|Feb|Mar|Apr|May|Jun|Jul|Aug|Sep|Oct|Nov|Dec)";
  private static final Pattern DATE_FORM =
      Pattern.compile("\\d\\d?-" + MONTH + "(-\\d\\d)?|" + MONTH + "-\\d\\d");
  private static final Pattern FORMULA_ERROR =
      Pattern.compile("#(N/A|NV|REF!|NAME\\?|VALUE!|#+)|=\".*\"");

  private Identifiers() {}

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
      return "is blank; fill it in, or delete the line";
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
    } else if (DATE_FORM.matcher(name).matches()) {
      problem =
          "is a number that a spreadsheet has turned into a date; export the file again, with that"
              + " column as text";
    } else if (FORMULA_ERROR.matcher(name).matches()) {
      problem = "is a spreadsheet's formula or error, and not a name; put the name there";
    }
    return problem == null ? null : '"' + name + "\" " + problem;
  }

  /** Passes most names without decoding them. Each damaged form fails one of these tests. */
  private static boolean isPlain(byte[] name) {
    if (name.length == 0 || name[0] == ' ' || name[name.length - 1] == ' ') {
      return false;
    }
    boolean hasHyphen = false;
    boolean hasMonth = false;
    for (int i = 0; i < name.length; i++) {
      byte next = name[i];
      if (next < ' ' || next == 0x7F || next == '+' || next == '#' || next == '=') {
        return false;
      }
      hasHyphen |= next == '-';
      hasMonth |= i > 0 && next >= 'a' && name[i - 1] >= 'A' && name[i - 1] <= 'S';
    }
    return !(hasHyphen && hasMonth);
  }

  private static boolean isInvisible(int point) {
    return (point <= ' ' || point > '~') && INVISIBLE.matcher(Character.toString(point)).matches();
  }
}
