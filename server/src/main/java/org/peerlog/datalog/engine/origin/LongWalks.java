package org.peerlog.datalog.engine.origin;

/**
 * Bounds the calls that all of one engine's long walks have out. Their replies share its links and
 * its worker with those of small queries, which would otherwise wait behind tens of megabytes. See
 * journal/first-night.md.
 */
final class LongWalks {
  /** The replies to so many usually take 2 MB, and keep a worker busy for a round trip or two. */
  static final int WINDOW_CALLS = 24_576;

  private static final long LEAST_PATIENCE_MILLIS = 1000;

  /** A deep graph needs about twice so many rounds, each of which may wait that long. */
  private static final int ROUNDS_LEFT = 32;

  private static final int AGE_PER_PROBE_GAP = 32;
  private static final long LONGEST_PROBE_GAP_MILLIS = 5000;

  private int walks;

  /** One walk's part in the window, which is an equal one. */
  final class Share {
    private final long deadline;
    private final long beganAt;
    private int firstCounted;
    private long counted;
    private long flushAt;
    private boolean isClosed;

    Share(long now, long deadline, int nextVisit) {
      walks++;
      this.deadline = deadline;
      beganAt = now;
      beginRound(now, nextVisit);
    }

    /** A walk that has nothing out always has. */
    boolean hasRoom() {
      return counted * walks < WINDOW_CALLS;
    }

    void sent(int calls) {
      counted += calls;
    }

    /** A call has joined a visit that has left. */
    void joined(int visit) {
      counted += visit >= firstCounted ? 1 : 0;
    }

    void closed(int visit, int calls) {
      counted -= visit >= firstCounted ? calls : 0;
    }

    /** The visits that are still out no longer count, or a few silent nodes would stop the walk. */
    void beginRound(long now, int nextVisit) {
      firstCounted = nextVisit;
      counted = 0;
      long patience = Math.min((now - beganAt) / 2, (deadline - now) / ROUNDS_LEFT);
      flushAt = now + Math.max(LEAST_PATIENCE_MILLIS, patience);
    }

    /**
     * When the next round leaves though visits are still out. The longer that a walk has taken, the
     * further behind its slowest supplier is, and the less a small visit can hasten its end.
     */
    long roundEndsAt() {
      return flushAt;
    }

    /**
     * How seldom to ask a node that owes a reply for a sign of life. A full supplier owes one to
     * every origin all night, and their pings would take much of its core.
     */
    long probeGapMillis(long now) {
      return Math.min((now - beganAt) / AGE_PER_PROBE_GAP, LONGEST_PROBE_GAP_MILLIS);
    }

    /** Harmless to repeat. */
    void close() {
      walks -= isClosed ? 0 : 1;
      isClosed = true;
    }
  }
}
