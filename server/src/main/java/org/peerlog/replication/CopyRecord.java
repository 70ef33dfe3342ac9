package org.peerlog.replication;

import java.util.List;
import org.peerlog.directory.Roster;

/**
 * What a node remembers of its copy outside the data folder, so that it outlives a lost disk.
 *
 * @param firstKey see {@link Machine#firstKey}
 * @param others every other machine that may be serving the peer, as far as this one knows
 * @param settledAtMillis a placement under which no former copy could still be serving, or 0
 * @param handedOver how far the copies that have left had come, this one included. It is kept until
 *     the two present copies are in step, since only one disk may have it till then.
 * @param inStepAtMillis a placement under which the two copies were in step while a former one was
 *     still to answer, or 0
 * @param endsInOthersWrite whether another machine made the last write that this copy secured
 */
public record CopyRecord(
    String firstKey,
    Standing standing,
    List<Machine> others,
    long settledAtMillis,
    Reach handedOver,
    long inStepAtMillis,
    boolean endsInOthersWrite,
    Meeting lastMeeting) {
  /**
   * When this copy last met a partner. The record takes account of every move up to then.
   *
   * @param key the one that this machine had
   * @param serial of the directory at the first meeting with this placement and key
   */
  public record Meeting(long placedAtMillis, String key, long serial) {
    public static final Meeting NONE = new Meeting(0, "", 0);
  }

  public CopyRecord {
    others = List.copyOf(others);
  }

  public CopyRecord(
      String firstKey, Standing standing, List<Machine> others, long settledAtMillis) {
    this(firstKey, standing, others, settledAtMillis, Reach.NONE, 0, false, Meeting.NONE);
  }

  public CopyRecord with(Standing newStanding) {
    return served(newStanding, endsInOthersWrite);
  }

  /** Whether the two copies last met under this placement, and no former one was left. */
  boolean wasSettledUnder(Roster roster) {
    return (standing == Standing.WRITTEN || standing == Standing.UNWRITTEN)
        && lastMeeting.placedAtMillis() == roster.placedAtMillis()
        && roster.keys().contains(lastMeeting.key())
        && handedOver.isEmpty()
        && others.stream().map(Machine::key).allMatch(roster.keys()::contains);
  }

  CopyRecord withFirstKey(String key) {
    return new CopyRecord(
        key,
        standing,
        others,
        settledAtMillis,
        handedOver,
        inStepAtMillis,
        endsInOthersWrite,
        lastMeeting);
  }

  CopyRecord served(Standing newStanding, boolean isOthersWrite) {
    return new CopyRecord(
        firstKey,
        newStanding,
        others,
        settledAtMillis,
        handedOver,
        inStepAtMillis,
        isOthersWrite,
        lastMeeting);
  }

  CopyRecord with(List<Machine> newOthers) {
    return new CopyRecord(
        firstKey,
        standing,
        newOthers,
        settledAtMillis,
        handedOver,
        inStepAtMillis,
        endsInOthersWrite,
        lastMeeting);
  }

  CopyRecord with(Reach newHandedOver) {
    return new CopyRecord(
        firstKey,
        standing,
        others,
        settledAtMillis,
        newHandedOver,
        inStepAtMillis,
        endsInOthersWrite,
        lastMeeting);
  }

  CopyRecord with(Meeting meeting) {
    return new CopyRecord(
        firstKey,
        standing,
        others,
        settledAtMillis,
        handedOver,
        inStepAtMillis,
        endsInOthersWrite,
        meeting);
  }

  CopyRecord paired(long newSettledAtMillis, long newInStepAtMillis) {
    return new CopyRecord(
        firstKey,
        standing,
        others,
        newSettledAtMillis,
        Reach.NONE,
        newInStepAtMillis,
        endsInOthersWrite,
        lastMeeting);
  }
}
