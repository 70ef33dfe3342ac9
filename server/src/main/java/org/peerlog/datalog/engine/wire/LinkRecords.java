package org.peerlog.datalog.engine.wire;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.Row;

/**
 * What the reply to a check may bring, locked under the link's ticket, so that the link needs no
 * visit.
 *
 * @param work of the link's peer, with its version's epoch
 * @param entries a run of {@link RecordEntry}s, all of that peer, as in the reply to a visit whose
 *     one call is for both parts of the link's subgoal
 */
public record LinkRecords(Message.PeerWork work, Row entries) {
  /** More than it takes besides its entries. */
  public static final int FRAMING_BYTES = 48;

  public static ByteWriter write(@Nullable LinkRecords records, ByteWriter out) {
    if (records == null) {
      return out.putByte(0);
    }
    PeerCodec.encodePeerWork(List.of(records.work), out);
    return out.putRow(records.entries);
  }

  public static @Nullable LinkRecords read(ByteReader in) {
    List<Message.PeerWork> work = PeerCodec.peerWork(in);
    return work.isEmpty() ? null : new LinkRecords(work.getFirst(), in.getRow(new Row()));
  }
}
