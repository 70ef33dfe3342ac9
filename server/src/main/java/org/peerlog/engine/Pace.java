package org.peerlog.engine;

/**
 * How long a site rests between slices. A wide query reaches a node in many small messages, and
 * answering each alone costs a report and more small messages. Resting lets them gather.
 *
 * <p>Only messages that travel side by side earn a rest. Each step of a chain is deeper than all
 * before it, and has nothing to wait for, so a loop is walked at full speed.
 */
final class Pace {
  private static final int LONGEST_REST_MILLIS = 24;
  private static final int STEP_MILLIS = 2;

  /** Among so few nodes, batches are large already, and rests only add up to a long wait. */
  private static final int FEW_NODES = 16;

  private final int longestRestMillis;

  private int restMillis;
  private int deepestHops = -1;
  private boolean isWide;
  private long restsUntil = Long.MIN_VALUE;

  /**
   * @param nodes in the consortium
   */
  Pace(int nodes) {
    longestRestMillis = Math.clamp(nodes - FEW_NODES, 0, LONGEST_REST_MILLIS);
  }

  /** A message has come, at the end of a chain of so many. */
  void heard(int hops) {
    if (hops > deepestHops) {
      deepestHops = hops;
    } else {
      isWide = true;
      restMillis = Math.min(longestRestMillis, restMillis + STEP_MILLIS);
    }
  }

  /** The site has done all that it had to do. */
  void finished(long now) {
    if (!isWide) {
      restMillis /= 2;
    }
    isWide = false;
    restsUntil = now + restMillis;
  }

  long restsUntil() {
    return restsUntil;
  }
}
