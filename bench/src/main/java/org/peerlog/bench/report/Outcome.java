package org.peerlog.bench.report;

/** How a question ended. All but the first are misses. */
public enum Outcome {
  /** Marked complete, and found to be right. */
  COMPLETE,
  BUSY,
  INCOMPLETE,
  /** No verdict came. */
  FAILED,
  /** Marked complete, but not right. */
  WRONG
}
