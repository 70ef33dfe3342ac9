package org.peerlog.datalog.value;

import java.time.LocalDate;

/** Dates for tests. */
public final class Dates {
  /** The date of a query whose test does not care about it. */
  public static final Date TODAY = of("2027-01-04");

  private Dates() {}

  public static Date of(String text) {
    return Date.of(LocalDate.parse(text));
  }
}
