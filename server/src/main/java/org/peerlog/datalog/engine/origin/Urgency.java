package org.peerlog.datalog.engine.origin;

/** How long all that is due at one node can wait. See {@link WalkOutline}. */
final class Urgency {
  private int lastRound = Integer.MAX_VALUE;

  /** The greatest that is known. */
  private int height = -1;

  /** For the calls of that height, if no call of the round is known to be taller. */
  private int lastRoundIfTallest = Integer.MAX_VALUE;

  void leaveBy(int round) {
    lastRound = Math.min(lastRound, round);
  }

  void leaveByIfTallest(int callHeight, int round) {
    if (callHeight >= height) {
      lastRoundIfTallest = callHeight > height ? round : Math.min(lastRoundIfTallest, round);
      height = callHeight;
    }
  }

  int height() {
    return height;
  }

  /**
   * @param tallest of all the calls that could leave in that round
   */
  boolean canMiss(int round, int tallest) {
    return round < lastRound && (height < tallest || round < lastRoundIfTallest);
  }

  void clear() {
    lastRound = Integer.MAX_VALUE;
    height = -1;
    lastRoundIfTallest = Integer.MAX_VALUE;
  }
}
