package org.peerlog.replication;

import org.peerlog.store.Store;
import org.peerlog.store.StoreFailedException;
import org.peerlog.value.ByteReader;
import org.peerlog.value.ByteWriter;
import org.peerlog.value.MalformedException;

/**
 * What a copy remembers of past reconciliations; Zab's accepted and current epochs.
 *
 * <p>Invariant: the replica promises an epoch, durably, before the primary opens it. So whichever
 * disk later goes back in time, the other knows the number, and it is never used again.
 */
final class Epochs {
  /**
   * An epoch is a counter followed by random bits. If both disks are lost the counter starts again,
   * and these bits keep the new history from being mistaken for the old.
   */
  private static final int RANDOM_BITS = 24;

  private final Store store;
  private long promised;
  private long opened;

  Epochs(Store store) {
    this.store = store;
    var saved = new ByteReader(store.metadata());
    try {
      if (saved.remaining() > 0) {
        promised = saved.getLong();
        opened = saved.getLong();
      }
    } catch (MalformedException e) {
      throw new StoreFailedException(
          "the copy's epochs are corrupt; move its folder away, and it will be rebuilt", e);
    }
  }

  /** The last epoch at whose start this log matched the partner's. */
  long opened() {
    // A log that came from a backup has entries, but no record of their reconciliations.
    return Math.max(opened, Position.endOf(store).epoch());
  }

  long highest() {
    return Math.max(promised, opened());
  }

  /** Picks and saves an epoch above all that either copy knows. */
  long promise(long partnersHighest, long random) {
    long counter = (Math.max(highest(), partnersHighest) >>> RANDOM_BITS) + 1;
    save(counter << RANDOM_BITS | random >>> (Long.SIZE - RANDOM_BITS), opened);
    return promised;
  }

  void open(long epoch) {
    save(epoch, epoch);
  }

  private void save(long newPromised, long newOpened) {
    store.saveMetadata(
        new ByteWriter(2 * Long.BYTES).putLong(newPromised).putLong(newOpened).toArray());
    promised = newPromised;
    opened = newOpened;
  }
}
