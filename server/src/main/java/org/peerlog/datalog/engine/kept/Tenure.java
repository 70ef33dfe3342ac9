package org.peerlog.datalog.engine.kept;

/** How long a record should last in a full store, the shortest first. See {@link Eviction}. */
public enum Tenure {
  /** It is of a short walk. */
  DAY,

  /** It is of a long walk, and serves only that walk's shape. */
  EXTRA,

  /** It is of a long walk, and serves all the shapes of a {@link Likeness}. */
  NIGHT
}
