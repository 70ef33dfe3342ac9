package org.peerlog.datalog.engine.origin;

import org.peerlog.datalog.engine.wire.FaultCause;

/**
 * Whether a query starts over after a fault, and how soon. It has no state: {@link RoutePlanner}
 * remembers what the next attempt must avoid, and {@link Blame} whom a verdict names.
 */
final class RetryPolicy {
  /** Attempts after these wait a little, so that a lasting fault is not hammered. */
  static final int PROMPT_ATTEMPTS = 4;

  private static final long BACKOFF_MILLIS = 50;
  private static final int MOST_DOUBLINGS = 5;
  private static final long LONGEST_WAIT_FOR_PEER_MILLIS = 1000;
  private static final long FIRST_MEMORY_PAUSE_MILLIS = 500;

  sealed interface Action {}

  /** The attempt goes on, unless {@link Hedging} finds that it has waited long enough. */
  record GoOn() implements Action {}

  record Retry(long pauseMillis) implements Action {}

  /** No further attempt would help. */
  record End() implements Action {}

  /** What a fault has changed for the next attempt. */
  enum Effect {
    NONE,
    /** It is sure to take another route. */
    NEW_ROUTE,
    /** It has no copy of the origin to start from. */
    ORIGIN_STOPPED
  }

  /**
   * @param attempts since any work was last kept, with the one that met the fault
   * @param memoryPauses how often the query has waited for memory already
   * @param mayBeRefused whether its client can still be given 429
   */
  record Progress(int attempts, int memoryPauses, long millisLeft, boolean mayBeRefused) {}

  private RetryPolicy() {}

  static Action after(FaultCause cause, Effect effect, Progress progress) {
    return switch (cause) {
      case FaultCause.LinkSilent _ -> new GoOn();
      case FaultCause.TooBig _, FaultCause.Bug _ -> new End();
      case FaultCause.NodeFull _ -> afterLosingMemory(progress);
      case FaultCause.LinkLost _,
          FaultCause.StaleKey _,
          FaultCause.OriginUnknown _,
          FaultCause.CopyUnavailable _,
          FaultCause.Outdated _ ->
          switch (effect) {
            case NONE -> new Retry(pauseMillis(progress.attempts));
            // Each attempt finds only one unusable copy, so a pause after each would put off naming
            // all the peers that are missing.
            case NEW_ROUTE -> new Retry(0);
            case ORIGIN_STOPPED -> new End();
          };
    };
  }

  /** The pause doubles, since attempts that fail under load would otherwise be the load. */
  static long pauseMillis(int attempts) {
    int doublings = Math.min(attempts - PROMPT_ATTEMPTS, MOST_DOUBLINGS);
    return doublings < 0 ? 0 : BACKOFF_MILLIS << doublings;
  }

  /** Before the first poll of a peer that an attempt has found out of reach. */
  static long waitForPeerMillis(int attempts) {
    return Math.min(BACKOFF_MILLIS * attempts, LONGEST_WAIT_FOR_PEER_MILLIS);
  }

  /**
   * The query is refused if it still can be. Once its answer has begun, it is too late for 429, so
   * it starts again after a pause. The pause doubles, so that two such queries stop displacing each
   * other.
   */
  private static Action afterLosingMemory(Progress progress) {
    long pause = FIRST_MEMORY_PAUSE_MILLIS << progress.memoryPauses;
    return !progress.mayBeRefused && pause < progress.millisLeft ? new Retry(pause) : new End();
  }
}
