package org.peerlog.acceptance.faults.model;

/** What is asked at {@code origin}. Only the negations mention {@code other}. */
public record Question(Kind kind, String origin, String other) {
  public enum Kind {
    SOURCES,
    AUDIT,
    COUNT,
    /** Most of the loop, less a few side links. */
    NOT_NEARBY,
    /** A few side links, less the whole loop: a row is true only if all of the loop was read. */
    NOT_IN_LOOP,
    /** Scans a whole relation at each maker. */
    APPROVALS,
    /** Each source with each digit, so that the answer takes several frames. */
    TENFOLD
  }

  public String text() {
    return switch (kind) {
      case SOURCES -> "?- source(core, X, M).";
      case AUDIT -> "?- source(core, X, M), status@M(X, Status).";
      case COUNT -> "?- N = count { X, M : source(core, X, M) }.";
      case NOT_NEARBY -> "?- source(core, X, M), not source@\"%s\"(a, X, M).".formatted(other);
      case NOT_IN_LOOP -> "?- source(a, X, M), not source@\"%s\"(core, X, M).".formatted(other);
      case APPROVALS -> "?- source(core, _, M), approved@M(X).";
      case TENFOLD ->
          "d(0). d(1). d(2). d(3). d(4). d(5). d(6). d(7). d(8). d(9). ?- source(core, X, M),"
              + " d(D).";
    };
  }
}
