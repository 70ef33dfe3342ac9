package org.peerlog.replication;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.replication.ReplicationMessage.Vacate;
import org.peerlog.replication.ReplicationMessage.Vacated;
import org.peerlog.value.MalformedException;

/** The side of a move that is left to a node which no longer has the copy. See {@link Holders}. */
public final class Handover {
  private Handover() {}

  /** Whether a frame is one that a node other than the partner may send. */
  public static boolean isPartOfOne(byte[] frame) {
    return ReplicationFrame.isHandover(frame);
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
            ? new Vacated(new Machine(node, key, key), List.of(), Position.START)
            : new Vacated(
                new Machine(node, record.firstKey(), key), record.others(), Position.START);
    return new ReplicationFrame(question.peer(), question.reconciliation(), vacated).encode();
  }
}
