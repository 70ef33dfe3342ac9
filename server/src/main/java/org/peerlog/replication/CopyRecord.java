package org.peerlog.replication;

import java.util.List;

/**
 * What a node remembers of its copy outside the data folder, so that it outlives a lost disk.
 *
 * @param firstKey see {@link Machine#firstKey}
 * @param others every other machine that may be serving the peer, as far as this one knows
 * @param settledAtMillis a placement under which no former copy could still be serving, or 0
 * @param handedOver the last place that was known to a copy which has left, this one included. It
 *     is kept until the two present copies are in step, since only one disk may have it till then.
 * @param inStepAtMillis a placement under which the two copies were in step while a former one was
 *     still to answer, or 0
 * @param endsInOthersWrite whether another machine made the last write that this copy secured
 */
public record CopyRecord(
    String firstKey,
    Standing standing,
    List<Machine> others,
    long settledAtMillis,
    Position handedOver,
    long inStepAtMillis,
    boolean endsInOthersWrite) {
  public CopyRecord {
    others = List.copyOf(others);
  }

  public CopyRecord(
      String firstKey, Standing standing, List<Machine> others, long settledAtMillis) {
    this(firstKey, standing, others, settledAtMillis, Position.START, 0, false);
  }

  public CopyRecord with(Standing newStanding) {
    return served(newStanding, endsInOthersWrite);
  }

  CopyRecord served(Standing newStanding, boolean isOthersWrite) {
    return new CopyRecord(
        firstKey, newStanding, others, settledAtMillis, handedOver, inStepAtMillis, isOthersWrite);
  }

  CopyRecord with(List<Machine> newOthers) {
    return new CopyRecord(
        firstKey,
        standing,
        newOthers,
        settledAtMillis,
        handedOver,
        inStepAtMillis,
        endsInOthersWrite);
  }

  CopyRecord with(Position newHandedOver) {
    return new CopyRecord(
        firstKey,
        standing,
        others,
        settledAtMillis,
        newHandedOver,
        inStepAtMillis,
        endsInOthersWrite);
  }

  CopyRecord paired(long newSettledAtMillis, long newInStepAtMillis) {
    return new CopyRecord(
        firstKey,
        standing,
        others,
        newSettledAtMillis,
        Position.START,
        newInStepAtMillis,
        endsInOthersWrite);
  }
}
