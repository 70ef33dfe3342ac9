package org.peerlog.acceptance.cost;

import java.util.Locale;

/** What is counted, and how far above its record it may be. */
enum Measure {
  /** How tuples are batched depends a little on the order in which they arrive. */
  FRAMES(0.1, 1),
  TUPLES(0.05, 0),
  FACTS_READ(0.05, 0),
  SYNCS(0.05, 0),
  /** On the heap. The nodes run without escape analysis, so this does not depend on warm-up. */
  ALLOCATED_KIB(0.1, 30);

  private final double relativeSlack;
  private final long absoluteSlack;

  Measure(double relativeSlack, long absoluteSlack) {
    this.relativeSlack = relativeSlack;
    this.absoluteSlack = absoluteSlack;
  }

  long limitFor(long recorded) {
    return (long) (recorded * (1 + relativeSlack)) + absoluteSlack;
  }

  String key(String operation) {
    return operation + "." + name().toLowerCase(Locale.ROOT);
  }
}
