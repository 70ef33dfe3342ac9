package org.peerlog.datalog.value;

import com.google.errorprone.annotations.FormatMethod;

/** Checks that are always on. They guard our own logic; bad input gets an error reply instead. */
public final class Invariants {
  private Invariants() {}

  public static void check(boolean holds, String problem) {
    if (!holds) {
      throw new IllegalStateException(problem);
    }
  }

  @FormatMethod
  public static void check(boolean holds, String problem, Object... values) {
    if (!holds) {
      throw new IllegalStateException(problem.formatted(values));
    }
  }
}
