package org.peerlog.peer.replication;

import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Moves;
import org.peerlog.datalog.directory.Roster;
import org.peerlog.datalog.store.Forgotten;
import org.peerlog.datalog.store.Store;
import org.peerlog.datalog.value.MalformedException;

/**
 * What a machine says in a {@link RollCall}. By saying anything it confirms that it serves the peer
 * under no earlier placement.
 *
 * @param process random at each start, and never saved, since an id on disk is copied with it
 * @param stamp that of its store, or {@link Roster#NO_STAMP}
 * @param reach how far its log goes
 * @param forgotten its store's last order to forget, which is in no log
 * @param tellsLog false if its store can't be read, or its key may have been stolen. It can then
 *     warn that a log is short, but not vouch that one is complete.
 */
public record RollAnswer(
    long process, long stamp, Reach reach, Forgotten forgotten, boolean tellsLog) {
  /**
   * For a store that no copy has open.
   *
   * @param wasServing see {@link Epochs#reach}
   */
  public static RollAnswer of(long process, Store store, boolean wasServing) {
    return new Epochs(store, Standing.WRITTEN).answer(process, wasServing);
  }

  public static RollAnswer ofNoStore(long process) {
    return new RollAnswer(process, Roster.NO_STAMP, Reach.NONE, Forgotten.NOTHING, true);
  }

  public static RollAnswer ofUnreadStore(long process) {
    return ofNoStore(process).doubted();
  }

  /**
   * The frame by which a machine whose copy has stopped says this, or null if that is not asked.
   *
   * @param placement the stamp of the latest that it has saved. Any other that the asker has may
   *     give the peer back to this machine.
   * @throws MalformedException if the frame can't be decoded
   */
  public byte @Nullable [] replyTo(byte[] frame, long placement, String key) {
    ReplicationFrame asked = ReplicationFrame.decode(frame);
    if (!asked.message().equals(new ReplicationMessage.Call(placement))) {
      return null;
    }
    var present = new ReplicationMessage.Present(key, this);
    return new ReplicationFrame(asked.peer(), asked.reconciliation(), present).encode();
  }

  /** For a former copy, whose store may be old or gone. */
  public RollAnswer remembering(Reached reached, Moves moves) {
    return new RollAnswer(
        process,
        stamp,
        reach.atLeast(reached.certain(moves)),
        forgotten,
        tellsLog && !(reached.isUnreadable() && stamp == Roster.NO_STAMP));
  }

  RollAnswer doubted() {
    return new RollAnswer(process, stamp, reach, forgotten, false);
  }
}
