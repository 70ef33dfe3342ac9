package org.peerlog.peer.replication;

import java.util.Collections;
import org.peerlog.datalog.store.Entry;
import org.peerlog.datalog.value.Text;

/** Frames for the fuzzer's hostile member. It is in this package because their classes are. */
public final class HostileReplicationFrames {
  private HostileReplicationFrames() {}

  /** The reconciliation that an honest copy's frame belongs to. */
  public static long reconciliationOf(byte[] frame) {
    return ReplicationFrame.decode(frame).reconciliation();
  }

  public static byte[] knock(Text peer, long reconciliation) {
    return new ReplicationFrame(peer, reconciliation, new ReplicationMessage.Knock()).encode();
  }

  public static byte[] entries(Text peer, long reconciliation, int count, int bytesEach) {
    var entries = Collections.nCopies(count, new Entry(1, 1, new byte[bytesEach], 0));
    return new ReplicationFrame(peer, reconciliation, new ReplicationMessage.Entries(entries))
        .encode();
  }

  public static byte[] piece(Text peer, long reconciliation, int bytes) {
    var piece = new ReplicationMessage.Piece(0, new byte[bytes]);
    return new ReplicationFrame(peer, reconciliation, piece).encode();
  }

  public static byte[] leave(Text peer, long reconciliation, String reason) {
    return new ReplicationFrame(peer, reconciliation, new ReplicationMessage.Leave(false, reason))
        .encode();
  }

  /** Decodes a frame as a node does. */
  public static void decode(byte[] frame) {
    ReplicationFrame.decode(frame);
  }
}
