package org.peerlog.datalog.store;

import java.util.function.LongUnaryOperator;

/**
 * The epochs of versions that are no writes. A <em>skip</em> passes over some numbers, and ends at
 * a version with the rules and facts from before it. A write's epoch is odd, and a skip's are even,
 * so a skip travels with every checkpoint and backup, and needs no format of its own.
 *
 * <p>Invariant: a skip is named after the last write before it. So whoever has only its end, as a
 * version and an epoch, can tell whether a log has all the writes that it stands for. A skip of
 * release 0.3.0 has a random name, which no write matches, and which later skips inherit.
 */
public final class SkipEpochs {
  private static final long KIND = 0b11;
  private static final long SKIPPED = 0b00;
  private static final long END = 0b10;

  /**
   * Set if the owner began afresh, or an operator chose between two histories. A signature sets
   * none: it may be older than a lost write, and itself says which notes it excuses.
   */
  private static final long GIVES_WRITES_UP = 0b100;

  /** Set if the version before the skip was unconfirmed, so a lost write may share its number. */
  private static final long FOLLOWS_UNCONFIRMED = 0b1000;

  private static final int FLAG_BITS = 4;

  /** An epoch must fit in 62 bits. */
  private static final long NAMES = (1L << (62 - FLAG_BITS)) - 1;

  /** Bounds the search of a log that lacks the write. */
  private static final int MOST_EPOCHS_SEARCHED = 1000;

  private SkipEpochs() {}

  /** Of any version but 0. */
  public static boolean isSkipped(long epoch) {
    return (epoch & KIND) == SKIPPED;
  }

  public static boolean isEnd(long epoch) {
    return (epoch & KIND) == END;
  }

  public static boolean givesWritesUp(long epochOfSkip) {
    return (epochOfSkip & GIVES_WRITES_UP) != 0;
  }

  /** The epoch of the end of a skip from this version. */
  public static long endAfter(long version, long epoch, boolean givesWritesUp) {
    return nameAfter(version, epoch) << FLAG_BITS | (givesWritesUp ? GIVES_WRITES_UP : 0) | END;
  }

  /** The epoch of the numbers that are passed over on the way to that end. */
  public static long skippedBefore(long endEpoch, boolean followsUnconfirmed) {
    return (endEpoch & ~KIND) | (followsUnconfirmed ? FOLLOWS_UNCONFIRMED : 0) | SKIPPED;
  }

  /** Whether a skip with that end has the same rules and facts as this version. */
  public static boolean isEndAfter(long endEpoch, long version, long epoch) {
    return isEnd(endEpoch) && endEpoch >>> FLAG_BITS == nameAfter(version, epoch);
  }

  /** Whether a version is the newest, or was served with only skips after it. */
  public static boolean isUnwrittenSince(long version, long newest, LongUnaryOperator epochAt) {
    if (version >= newest) {
      return version == newest;
    }
    long epoch = epochAt.applyAsLong(version);
    return (version == 0 || !isSkipped(epoch))
        && (epochAt.applyAsLong(version + 1) & (KIND | FOLLOWS_UNCONFIRMED)) == SKIPPED
        && isEndAfter(epochAt.applyAsLong(newest), version, epoch);
  }

  /**
   * For a version that is not {@linkplain #isUnwrittenSince unwritten since}: whether a skip, and
   * not a write on top of it, is what parts it from the newest.
   */
  public static boolean isCutOff(long version, long newest, LongUnaryOperator epochAt) {
    if (version > 0 && version <= newest && isSkipped(epochAt.applyAsLong(version))) {
      return true;
    }
    boolean isWrittenOn =
        version >= 0 && version < newest && isWrite(epochAt.applyAsLong(version + 1));
    return !isWrittenOn && newest > 0 && isEnd(epochAt.applyAsLong(newest));
  }

  /** Whether a log has every write before the end of a skip, which may be another log's. */
  public static boolean hasWritesBefore(long endVersion, long endEpoch, Contents log) {
    long version = Math.min(endVersion, log.lastVersion());
    for (int left = MOST_EPOCHS_SEARCHED; left > 0 && version > 0; left--) {
      long epoch = log.epochAt(version);
      long before = lastBefore(version, log);
      long back = (nameAfter(version, epoch) - (endEpoch >>> FLAG_BITS)) & NAMES;
      if (isWrite(epoch) ? back < version - before : back == 0) {
        return true;
      }
      version = before;
    }
    return isEndAfter(endEpoch, 0, 0);
  }

  /** The names of one epoch's writes are consecutive, so one subtraction searches them all. */
  private static long nameAfter(long version, long epoch) {
    return ((epoch >>> FLAG_BITS) + (version == 0 || isWrite(epoch) ? version + 1 : 0)) & NAMES;
  }

  private static boolean isWrite(long epoch) {
    return epoch % 2 != 0;
  }

  /** The last version before this one's epoch, or before its run of skips. */
  private static long lastBefore(long version, Contents log) {
    long run = log.epochAt(version) >>> FLAG_BITS;
    long outside = 0;
    for (long inside = version; inside - outside > 1; ) {
      long middle = (outside + inside) >>> 1;
      if (log.epochAt(middle) >>> FLAG_BITS == run) {
        inside = middle;
      } else {
        outside = middle;
      }
    }
    return outside;
  }
}
