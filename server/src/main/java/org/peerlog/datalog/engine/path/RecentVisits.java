package org.peerlog.datalog.engine.path;

/**
 * Ends each mapping, by dropping its repeats and all that it does here beyond a limit. It keeps
 * fingerprints, and one that is overwritten only lets a visit be made again.
 */
final class RecentVisits {
  private static final int SLOTS = 1 << 16;
  private static final long COUNT_MASK = SLOTS - 1;
  private static final int MOST_FOR_MAPPING = 2048;

  private long[] visits = {};

  /** A mapping's slot is the low bits of its id. It holds the high bits, and then a count. */
  private long[] mappings = {};

  boolean admits(MappingStep.Visit visit) {
    if (visits.length == 0) {
      visits = new long[SLOTS];
      mappings = new long[SLOTS];
    }
    long print = visit.call().fingerprint(visit.mapping());
    int slot = (int) (print & COUNT_MASK);
    int mappingSlot = (int) (visit.mapping() & COUNT_MASK);
    long mapping = visit.mapping() & ~COUNT_MASK;
    long count =
        (mappings[mappingSlot] & ~COUNT_MASK) == mapping ? mappings[mappingSlot] & COUNT_MASK : 0;
    if (visits[slot] == print || count >= MOST_FOR_MAPPING) {
      return false;
    }
    visits[slot] = print;
    mappings[mappingSlot] = mapping | (count + 1);
    return true;
  }
}
