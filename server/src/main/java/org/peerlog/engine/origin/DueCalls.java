package org.peerlog.engine.origin;

import it.unimi.dsi.fastutil.ints.IntSet;
import org.peerlog.engine.wire.WalkEntry;
import org.peerlog.value.ByteReader;
import org.peerlog.value.ByteWriter;
import org.peerlog.value.Row;

/** The subgoals that wait for one visit to a node. */
final class DueCalls {
  private final ByteWriter due = new ByteWriter(128);

  /** Returns about how much memory it takes. */
  int add(Row subgoal, int number) {
    due.putFixedInt(number).putRow(subgoal);
    return WalkEntry.FRAMING_BYTES + subgoal.length();
  }

  /**
   * The entries of the visit, without the subgoals that their own node has reached meanwhile.
   *
   * @param peers gets those that it calls
   */
  byte[] take(WalkSubgoals subgoals, IntSet peers) {
    var entries = new ByteWriter(due.size());
    var subgoal = new Row();
    ByteReader start = subgoal.reader();
    for (ByteReader in = due.asRow().reader(); in.remaining() > 0; ) {
      int parts = subgoals.takeForVisit(in.getFixedInt());
      in.getRow(subgoal);
      if (parts != 0) {
        entries.putByte(parts).putRaw(subgoal);
        peers.add(start.wrap(subgoal).getInt());
      }
    }
    return entries.toArray();
  }
}
