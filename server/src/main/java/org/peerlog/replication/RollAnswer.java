package org.peerlog.replication;

import org.peerlog.directory.Roster;
import org.peerlog.store.Store;

/**
 * What a machine says in a {@link RollCall}. By saying anything it confirms that it serves the peer
 * under no earlier placement.
 *
 * @param process random at each start, and never saved, since an id on disk is copied with it
 * @param stamp that of its store, or {@link Roster#NO_STAMP}
 * @param reach how far its log goes
 * @param tellsLog false if its store can't be read, or its key may have been stolen. It can then
 *     warn that a log is short, but not vouch that one is complete.
 */
public record RollAnswer(long process, long stamp, Reach reach, boolean tellsLog) {
  /**
   * For a store that no copy has open.
   *
   * @param wasServing see {@link Epochs#reach}
   */
  public static RollAnswer of(long process, Store store, boolean wasServing) {
    return new Epochs(store, Standing.WRITTEN).answer(process, wasServing);
  }

  public static RollAnswer ofNoStore(long process) {
    return new RollAnswer(process, Roster.NO_STAMP, Reach.NONE, true);
  }

  public static RollAnswer ofUnreadStore(long process) {
    return ofNoStore(process).doubted();
  }

  RollAnswer doubted() {
    return new RollAnswer(process, stamp, reach, false);
  }
}
