package org.peerlog.datalog.language.error;

import java.util.EnumSet;
import java.util.Set;
import org.peerlog.datalog.value.Kind;

/**
 * The words for a value of the wrong kind, which are the same whether it is found when rules are
 * checked or while a query runs. They name kinds and never values, since a value may be private.
 */
public final class KindErrors {
  private KindErrors() {}

  public static String cannotOrder(Object operator, Kind left, Kind right) {
    return "`%s` can't compare %s with %s".formatted(operator, left, right);
  }

  /** How to bring the two sides of a comparison to one kind. */
  public static String howToOrder(Kind left, Kind right) {
    Set<Kind> kinds = EnumSet.of(left, right);
    if (!kinds.contains(Kind.DATE)) {
      return "write numbers without quotes, and declare a column of numbers as `int` or `decimal`"
          + " and a column of days as `date`";
    }
    return "declare a column of days as `date`, and write a date as 2027-04-04, "
        + (kinds.contains(Kind.TEXT) ? "without quotes" : "or count days with `Expires - today`");
  }

  public static String wrongArgument(Object function, Kind wanted, Kind given) {
    return "`%s` takes %s, but is given %s".formatted(function, wanted, given);
  }

  public static String howToGive(Kind wanted) {
    return wanted == Kind.TEXT
        ? "put a constant in quotes, and declare a column as `text`"
        : "write a number without quotes, and declare a column as `int` or `decimal`";
  }
}
