package org.peerlog.replication;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.replication.ReplicationMessage.Vacate;
import org.peerlog.replication.ReplicationMessage.Vacated;
import org.peerlog.store.Store;
import org.peerlog.value.MalformedException;

/** The side of a move that is left to a node which no longer has the copy. See {@link Holders}. */
public final class Handover {
  private Handover() {}

  /** Whether a frame is one that a node other than the partner may send. */
  public static boolean isPartOfOne(byte[] frame) {
    return ReplicationFrame.isHandover(frame);
  }

  /**
   * Answers a roll call for a copy that has stopped, if the frame asks that.
   *
   * @param placement the stamp of the latest that this node has saved. Any other that the asker has
   *     may give the peer back to this node.
   * @return null if there is nothing to say
   * @throws MalformedException if the frame can't be decoded
   */
  public static byte @Nullable [] answer(
      byte[] frame, long placement, String key, RollAnswer answer) {
    ReplicationFrame question = ReplicationFrame.decode(frame);
    if (!question.message().equals(new ReplicationMessage.Call(placement))) {
      return null;
    }
    var present = new ReplicationMessage.Present(key, answer);
    return new ReplicationFrame(question.peer(), question.reconciliation(), present).encode();
  }

  /** Whether a copy with this record knows that only it and its partner can be serving. */
  public static boolean isOver(Assignment now, @Nullable CopyRecord record) {
    long settledAtMillis = record == null ? 0 : record.settledAtMillis();
    return (record == null || record.others().stream().allMatch(now::isPartner))
        && now.moves().formerCopies().stream()
            .allMatch(former -> former.isOff() || former.leftAtMillis() <= settledAtMillis);
  }

  /** The same record for a peer that has come back elsewhere, and whose nodes have new numbers. */
  public static CopyRecord afterReturn(CopyRecord beforeRemoval, String key) {
    return new CopyRecord(key, beforeRemoval.standing(), List.of(), 0)
        .with(beforeRemoval.handedOver());
  }

  /**
   * The record of a copy that has left, and whose store this was.
   *
   * @param wasServing see {@link Epochs#reach}
   */
  public static CopyRecord leave(CopyRecord record, Store store, boolean wasServing) {
    Reach own = new Epochs(store, record.standing()).reach(wasServing);
    return record.with(Standing.LEFT).with(record.handedOver().and(own));
  }

  /**
   * What a dismissed machine says of a copy in its {@link Farewell}. The record stays as it is,
   * since the machine may only be waiting for its new key.
   *
   * @param store null if it is gone or can't be read
   * @return null if the peer has had no write here
   */
  public static @Nullable Reach atDismissal(
      @Nullable CopyRecord record, @Nullable Store store, boolean wasServing) {
    Standing standing = record == null ? Standing.FOUNDING : record.standing();
    Reach own = store == null ? Reach.NONE : new Epochs(store, standing).reach(wasServing);
    if (own.isEmpty() && standing == Standing.WRITTEN) {
      return Reach.NONE;
    }
    Reach all = record == null ? own : record.handedOver().and(own);
    return all.isEmpty() ? null : all;
  }

  /**
   * Confirms that this node has stopped serving a peer, if the frame asks that and it is so. The
   * asker must have the same directory, since any other may give the peer back to this node.
   *
   * @param serial of a directory in which this node has no copy of the peer
   * @return null if there is nothing to say yet
   * @throws MalformedException if the frame can't be decoded
   */
  public static byte @Nullable [] answer(
      byte[] frame, long serial, int node, String key, @Nullable CopyRecord record) {
    ReplicationFrame question = ReplicationFrame.decode(frame);
    if (!(question.message() instanceof Vacate(long askersSerial)) || askersSerial != serial) {
      return null;
    }
    if (record != null && record.standing() != Standing.LEFT) {
      return null;
    }
    var vacated =
        record == null
            ? new Vacated(new Machine(node, key, key), List.of(), Reach.NONE)
            : new Vacated(
                new Machine(node, record.firstKey(), key), record.others(), record.handedOver());
    return new ReplicationFrame(question.peer(), question.reconciliation(), vacated).encode();
  }
}
