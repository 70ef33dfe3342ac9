package org.peerlog.datalog.value;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** What a stored column may hold. */
public enum Type {
  INT(Kind.NUMBER, "a whole number of at most 64 bits"),
  DECIMAL(Kind.NUMBER, "a number such as 0.25, with " + Numeric.RANGE),
  DATE(Kind.DATE, "a day that exists, in the form 2027-04-04"),
  TEXT(Kind.TEXT, "text");

  private final Kind kind;
  private final String description;

  Type(Kind kind, String description) {
    this.kind = kind;
    this.description = description;
  }

  public Kind kind() {
    return kind;
  }

  /** What to write in such a column, for error messages. */
  public String description() {
    return description;
  }

  public boolean admits(Value value) {
    return this == INT ? value instanceof Int : value.kind() == kind;
  }

  /**
   * What to store when a write gives this value, or null if it does not fit. JSON has no dates, and
   * many of its libraries round numbers, so a write may give a date or a decimal as text.
   */
  public @Nullable Value convert(Value value) {
    if (value instanceof Text && this == DECIMAL) {
      return Numeric.parse(value.toString());
    }
    if (value instanceof Text && this == DATE) {
      return Date.parse(value.toString());
    }
    return admits(value) ? value : null;
  }

  /** The name in a declaration. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
