package org.peerlog.feed;

import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;

/** How bills name a quantity's unit, and the column or property that holds it. */
public final class UnitNames {
  /** The surest first, since a plain "Unit" may be a business unit. */
  private static final List<Pattern> FIELDS =
      List.of(
          Pattern.compile(
              ".*(uom|unitofmeasure(ment)?|unitmeasure|measure(ment)?unit)(code|name|id)?"
                  + "|(qty|quantity|comp|component|part|item|usage|bom)units?|unitof(qty|quantity)"
                  + "|(komponenten)?mengeneinheit|meins|cun|uofm|unitédemesure|unidaddemedida"),
          Pattern.compile("units?|unit(code|name)|um|un|me|einheit|unité|unidad"));

  private static final Set<String> PIECES =
      Set.of("ea each pc pcs pce piece pieces st stk stück unit units nos c62".split(" ", -1));

  private UnitNames() {}

  /** The index of the name that most surely stands for a unit, or -1. */
  public static int find(List<String> names) {
    for (Pattern field : FIELDS) {
      for (int i = 0; i < names.size(); i++) {
        String letters = names.get(i).toLowerCase(Locale.ROOT).replaceAll("\\P{L}", "");
        if (field.matcher(letters).matches() && !letters.matches("(parent|assembly|header).*")) {
          return i;
        }
      }
    }
    return -1;
  }

  /** For a message, after "has". */
  public static String describe(String canonical) {
    return canonical.isEmpty() ? "no unit" : "the unit \"%.40s\"".formatted(canonical);
  }

  /** The same text for each spelling of a unit. It is empty for a count of pieces. */
  public static String canonical(String unit) {
    String lower = unit.toLowerCase(Locale.ROOT);
    String word = lower.endsWith(".") ? lower.substring(0, lower.length() - 1) : lower;
    return PIECES.contains(word) ? "" : word;
  }
}
