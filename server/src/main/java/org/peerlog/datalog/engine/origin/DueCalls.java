package org.peerlog.datalog.engine.origin;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.BitSet;
import org.peerlog.datalog.engine.wire.WalkEntry;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.Row;

/** The subgoals that wait for one visit to a node. */
final class DueCalls {
  /** For each, its number and then itself. */
  private final ByteWriter due = new ByteWriter(256);

  /** Returns about how much memory it takes. */
  int add(Row subgoal, int number) {
    due.putFixedInt(number).putRaw(subgoal);
    return WalkEntry.FRAMING_BYTES + subgoal.length();
  }

  /**
   * The entries of the visit, without the subgoals that their own node has reached meanwhile. They
   * are written over the list, so it may be called only once.
   *
   * @param peers gets those that it calls, each once
   */
  byte[] take(WalkSubgoals subgoals, IntList peers) {
    var called = new BitSet();
    byte[] bytes = due.array();
    int size = 0;
    for (var in = new ByteReader(bytes, 0, due.size()); in.remaining() > 0; ) {
      int parts = subgoals.takeForVisit(in.getFixedInt());
      int from = in.position();
      int peer = in.getInt();
      in.skip(in.getInt());
      if (parts != 0) {
        bytes[size++] = (byte) parts;
        System.arraycopy(bytes, from, bytes, size, in.position() - from);
        size += in.position() - from;
        called.set(peer);
      }
    }
    for (int peer = called.nextSetBit(0); peer >= 0; peer = called.nextSetBit(peer + 1)) {
      peers.add(peer);
    }
    return Arrays.copyOf(bytes, size);
  }
}
