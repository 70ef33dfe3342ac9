package org.peerlog.engine.api;

import java.time.Duration;
import java.util.concurrent.CompletionStage;

/** Where a node takes questions. Any thread may call; nothing blocks. */
public interface Queries {
  /**
   * Decides at once unless the node is busy. Then the question may wait its turn, for part of its
   * time.
   */
  CompletionStage<Admission> admit(Question question);

  sealed interface Admission {}

  /** A place among the running queries. It is held until the verdict, or until it is cancelled. */
  non-sealed interface Admitted extends Admission {
    long queryId();

    void start(AnswerListener listener);

    /** Frees the query's work at all peers. The listener may hear nothing more. */
    void cancel();
  }

  /** Refused before any work, since load would make it late. */
  record Busy(Duration retryAfter) implements Admission {}
}
