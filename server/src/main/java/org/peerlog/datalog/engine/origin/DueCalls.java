package org.peerlog.datalog.engine.origin;

import java.util.ArrayDeque;
import org.peerlog.datalog.engine.wire.WalkEntry;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.Row;

/**
 * The subgoals that wait to be sent to one node, oldest first. Each is kept as it goes on the wire,
 * so a visit is made without a look into the walk's table.
 */
final class DueCalls {
  /** For a subgoal whose parts are those that nobody has taken by the time that it leaves. */
  static final int UNTAKEN_PARTS = 0;

  private static final int BLOCK_BYTES = 16 << 10;

  /** For each subgoal: its number, its parts, and itself. */
  private final ArrayDeque<ByteWriter> blocks = new ArrayDeque<>(1);

  /** How much of the first block has left. */
  private int head;

  private int count;
  private long bytes;

  /**
   * @param subgoal as {@link WalkEntry#subgoal} gives it
   */
  void add(int number, int parts, Row subgoal) {
    if (blocks.isEmpty() || blocks.getLast().size() > BLOCK_BYTES) {
      blocks.add(new ByteWriter(blocks.isEmpty() ? 128 : BLOCK_BYTES + BLOCK_BYTES / 16));
    }
    blocks.getLast().putFixedInt(number).putByte(parts).putRaw(subgoal);
    count++;
    bytes += Integer.BYTES + 1 + subgoal.length();
  }

  /** It counts those too that have been done since they were added. */
  int count() {
    return count;
  }

  long memoryBytes() {
    return bytes;
  }

  /** Takes the oldest, but for those that their own node has reached meanwhile. */
  SentCalls take(WalkSubgoals subgoals, int mostCalls, int mostBytes) {
    var sent = new SentCalls(Math.min(count, mostCalls), (int) Math.min(bytes, BLOCK_BYTES));
    var subgoal = new Row();
    while (count > 0 && sent.size() < mostCalls && (sent.isEmpty() || sent.bytes() < mostBytes)) {
      ByteWriter block = blocks.element();
      var in = new ByteReader(block.array(), head, block.size());
      int number = in.getFixedInt();
      int listed = in.getByte();
      int from = in.position();
      int peer = in.getInt();
      in.skip(in.getInt());
      int parts = listed == UNTAKEN_PARTS ? subgoals.takeForVisit(number) : listed;
      if (parts != 0) {
        sent.add(number, parts, peer, subgoal.wrap(block.array(), from, in.position()));
      }
      count--;
      bytes -= in.position() - head;
      head = in.position();
      if (in.remaining() == 0) {
        blocks.remove();
        head = 0;
      }
    }
    return sent;
  }
}
