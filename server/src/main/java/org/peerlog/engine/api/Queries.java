package org.peerlog.engine.api;

import java.time.Duration;

/** Where a node takes questions. Any thread may call; nothing blocks. */
public interface Queries {
  Admission ask(Question question, AnswerListener listener);

  sealed interface Admission {}

  /**
   * @param cancel frees the query's work at all peers; the listener may hear nothing more
   */
  record Admitted(long queryId, Runnable cancel) implements Admission {}

  /** Refused before any work, since load would make it late. */
  record Busy(Duration retryAfter) implements Admission {}
}
