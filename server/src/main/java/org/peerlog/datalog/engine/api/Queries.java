package org.peerlog.datalog.engine.api;

import java.time.Duration;
import java.util.concurrent.CompletionStage;

/** Where a node takes questions. Any thread may call; nothing blocks. */
public interface Queries {
  /**
   * Decides at once unless the node is busy. Then the question may wait its turn, for most of its
   * time.
   */
  CompletionStage<Admission> admit(Question question);

  /** A restarted node is refusing a crowd unread, so the queries that get here are under load. */
  default void noteColdCrowd() {}

  sealed interface Admission {}

  /** A place among the running queries. It is held until the verdict, or until it is cancelled. */
  non-sealed interface Admitted extends Admission {
    long queryId();

    void start(Client client);

    /** Frees the query's work at all peers. The listener may hear nothing more. */
    void cancel();
  }

  /**
   * A query's admission is provisional at first. Until it is confirmed or has its verdict, it may
   * yet be refused, so its rows must not be passed on. Any thread may call.
   */
  interface Client extends AnswerListener {
    void confirmed();

    /** An answer whose rows all come at its end has taken in so many subgoals. */
    default void progress(long subgoals) {}

    /** False once it may have had a part of the answer. */
    default boolean mayBeRefused() {
      return true;
    }

    /** If not, it gains nothing from being confirmed, and can still be refused instead. */
    default boolean hasSomethingToSend() {
      return true;
    }

    /** The query has been cancelled. Of this and a verdict, the first to come counts. */
    void refused(Busy busy);
  }

  /** Refused, since load would make it late. */
  record Busy(Duration retryAfter) implements Admission {
    public static final Busy FOR_A_SECOND = new Busy(Duration.ofSeconds(1));
  }
}
