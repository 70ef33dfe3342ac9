package org.peerlog.datalog.engine.exchange;

import java.util.function.ObjIntConsumer;
import org.peerlog.datalog.engine.wire.CallHeader;
import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.engine.wire.WalkEntry;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.Row;

/**
 * What one site has to tell the origin of a walk, until its next report: the subgoals that it has
 * finished, and its open calls. See {@link WalkEntry} for the flags.
 */
public final class WalkReply {
  /** The buffers double as they grow, and are then copied into a frame. */
  private static final long COPIES = 3;

  private static final int STEP_BYTES = 512;

  private final CallHeader header;
  private final long tag;
  private final MemoryAccount memory;
  private final ObjIntConsumer<WalkReply> whenGrown;
  private ByteWriter entries = new ByteWriter(0);

  private int reservedFor;

  /**
   * @param whenGrown is told by how many bytes
   */
  WalkReply(
      CallHeader header, long tag, MemoryAccount memory, ObjIntConsumer<WalkReply> whenGrown) {
    this.header = header;
    this.tag = tag;
    this.memory = memory;
    this.whenGrown = whenGrown;
  }

  public void add(int flags, int peer, Row binding) {
    reserve(binding.length());
    WalkEntry.write(entries, flags, peer, binding);
  }

  /**
   * @param answers all that the second call has, each as {@link ByteWriter#putRow} writes it
   */
  public void answered(int flags, int peer, Row binding, Row answers) {
    reserve(binding.length() + answers.length());
    WalkEntry.write(entries, flags | WalkEntry.ANSWERED, peer, binding).putRow(answers);
  }

  boolean isEmpty() {
    return entries.size() == 0;
  }

  /** Empties it, and gives its memory back. */
  Message.Visited take() {
    var visited = new Message.Visited(header.addressDigest(), tag, entries.toArray());
    entries = new ByteWriter(0);
    memory.release(COPIES * reservedFor);
    reservedFor = 0;
    return visited;
  }

  private void reserve(int bytes) {
    int needed = entries.size() + WalkEntry.FRAMING_BYTES + bytes;
    if (needed > reservedFor) {
      int more = Math.max(needed - reservedFor, Math.max(STEP_BYTES, reservedFor / 4));
      memory.reserve(COPIES * more);
      reservedFor += more;
      whenGrown.accept(this, more);
    }
  }
}
