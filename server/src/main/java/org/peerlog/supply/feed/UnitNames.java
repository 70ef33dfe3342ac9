package org.peerlog.supply.feed;

import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** How bills name a quantity's unit, and the column or property that holds it. */
public final class UnitNames {
  private static final String MEASURE =
      "(uom|unitofmeasure(ment)?|unitmeasure|measure(ment)?unit)(code|name|id)?";

  private static final String OF_THE_LINE = "(qty|quantity|comp|component|part|item|usage|bom)";

  /**
   * The surest first: a plain "Unit" may be a business unit, and "Stock UOM" another quantity's.
   */
  private static final List<Pattern> FIELDS =
      List.of(
          Pattern.compile(
              OF_THE_LINE
                  + "?"
                  + MEASURE
                  + "|"
                  + OF_THE_LINE
                  + "units?|unitof(qty|quantity)"
                  + "|(komponenten)?mengeneinheit|meins|cun|uofm|unitédemesure|unidaddemedida"),
          Pattern.compile(
              ".*" + MEASURE + "|units?|unit(code|name)|um|un|me|einheit|unité|unidad"));

  private static final Pattern OF_SOMETHING_ELSE =
      Pattern.compile("(parent|assembly|header).*|.*(weight|volume|price|cost|dimension).*");

  private static final Set<String> PIECES =
      Set.of(
          "ea each pc pcs pce piece pieces st stk stück unit units unit(s) nos c62".split(" ", -1));

  private UnitNames() {}

  /** The indexes of all the names that most surely stand for a unit, in a document's properties. */
  public static List<Integer> candidates(List<String> names) {
    List<String> letters = names.stream().map(ColumnNames::letters).toList();
    return FIELDS.stream()
        .map(
            field ->
                IntStream.range(0, names.size())
                    .filter(i -> field.matcher(letters.get(i)).matches())
                    .filter(i -> !OF_SOMETHING_ELSE.matcher(letters.get(i)).matches())
                    .boxed()
                    .toList())
        .filter(found -> !found.isEmpty())
        .findFirst()
        .orElse(List.of());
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
