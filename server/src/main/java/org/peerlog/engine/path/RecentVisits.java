package org.peerlog.engine.path;

/**
 * Ends each walk and each mapping, by dropping its repeats and all that it does here beyond a
 * limit. It keeps fingerprints, and one that is overwritten only lets a visit be made again.
 */
final class RecentVisits {
  private static final int SLOTS = 1 << 16;
  private static final long COUNT_MASK = SLOTS - 1;
  private static final int MOST_FOR_WALK = 256;
  private static final int MOST_FOR_MAPPING = 2048;

  private long[] visits = {};

  /** A walk's slot is the low bits of its id. It holds the high bits, and then a count. */
  private long[] walks = {};

  boolean admits(WalkStep.Visit visit) {
    if (visits.length == 0) {
      visits = new long[SLOTS];
      walks = new long[SLOTS];
    }
    long print = visit.call().fingerprint(visit.walk());
    int slot = (int) (print & COUNT_MASK);
    int walkSlot = (int) (visit.walk() & COUNT_MASK);
    long walk = visit.walk() & ~COUNT_MASK;
    long count = (walks[walkSlot] & ~COUNT_MASK) == walk ? walks[walkSlot] & COUNT_MASK : 0;
    if (visits[slot] == print
        || count >= (visit.callerId() == null ? MOST_FOR_WALK : MOST_FOR_MAPPING)) {
      return false;
    }
    visits[slot] = print;
    walks[walkSlot] = walk | (count + 1);
    return true;
  }
}
