package org.peerlog.client;

import static java.util.stream.Collectors.joining;

import java.util.Collection;
import java.util.List;
import java.util.Locale;

/** A check that refuses a write after which an audit could pass wrongly, unless it is skipped. */
public enum Check {
  NAMES,
  QUANTITIES,
  ASSEMBLIES,
  REVOCATIONS,
  OUTSIDE,
  INCOMPLETE,
  EXCLUDED,
  MAKERS;

  /**
   * @throws IllegalArgumentException if no check has that name
   */
  public static Check named(String name) {
    for (Check check : values()) {
      if (check.toString().equals(name)) {
        return check;
      }
    }
    throw new IllegalArgumentException("the checks are " + join(List.of(values())));
  }

  /** As the value of {@code --skip-check} or {@code skip_check}. */
  public static String join(Collection<Check> checks) {
    return checks.stream().distinct().sorted().map(Check::toString).collect(joining(","));
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
