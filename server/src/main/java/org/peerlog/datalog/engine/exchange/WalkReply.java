package org.peerlog.datalog.engine.exchange;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.function.IntUnaryOperator;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.wire.Batch;
import org.peerlog.datalog.engine.wire.CallHeader;
import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.engine.wire.WalkEntry;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.Row;

/**
 * What one site has to tell the origin of a pulled walk, until its next report: the subgoals that
 * it has run or keeps, and its open calls. See {@link WalkEntry} for the flags.
 */
public final class WalkReply {
  /** The buffers double as they grow, and are then copied into a frame. */
  private static final long COPIES = 3;

  private static final int STEP_BYTES = 512;

  /** Most replies are written and sent in one slice, so a thread's replies can share one buffer. */
  private static final ThreadLocal<@Nullable ByteWriter> SPARE = new ThreadLocal<>();

  private static final int LARGEST_SPARE_BYTES = 512 << 10;

  private static final int KEPT_OPEN_CALL_INTS = 32;

  private final CallHeader header;
  private final long tag;
  private final MemoryAccount memory;
  private final ObjIntConsumer<WalkReply> whenGrown;
  private ByteWriter entries = new ByteWriter(0);

  /** For each open call, the place of its entry and then its caller. */
  private final IntArrayList openCalls = new IntArrayList(KEPT_OPEN_CALL_INTS);

  private int reservedFor;

  /** Where a call goes if it is sent directly. */
  interface Destinations {
    /** Null if that peer's calls are to go by way of the origin. */
    @Nullable Batch batchFor(int peer);
  }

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

  /** A call, and an offer, for a peer on another node. */
  public void call(int caller, int callee, Row binding) {
    reserve(binding.length());
    openCalls.add(entries.size());
    openCalls.add(caller);
    WalkEntry.write(entries, WalkEntry.CALL | WalkEntry.OFFER, callee, binding);
  }

  /** About a peer of this node. */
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

  /** Adds the nodes of the open calls, but stops once there are more than so many. */
  void addCalledNodes(IntSet nodes, IntUnaryOperator nodeOf, int most) {
    for (int i = 0; i < openCalls.size() && nodes.size() <= most; i += 2) {
      nodes.add(nodeOf.applyAsInt(afterFlags(i).getInt()));
    }
  }

  /** The origin is still told of these calls, in case a fault makes it repeat them. */
  void sendDirectly(Destinations destinations, Directory directory) {
    var row = new ByteWriter(64);
    for (int i = 0; i < openCalls.size(); i += 2) {
      ByteReader in = afterFlags(i);
      if (directory.peer(in.getInt()) instanceof Peer callee
          && destinations.batchFor(callee.id()) instanceof Batch batch) {
        row.clear();
        row.putRaw(in.getRow(new Row())).putValue(callee.name());
        batch.call(header, openCalls.getInt(i + 1), callee.id(), tag, row.asRow());
        entries.array()[openCalls.getInt(i)] |= (byte) WalkEntry.KEPT;
      }
    }
  }

  boolean isEmpty() {
    return entries.size() == 0;
  }

  /**
   * Empties it, and gives its memory back. The result is valid until this thread next writes a
   * reply.
   */
  Message.Visited take() {
    var visited = new Message.Visited(header.addressDigest(), tag, entries.asRow());
    if (entries.array().length <= LARGEST_SPARE_BYTES) {
      entries.clear();
      SPARE.set(entries);
    }
    entries = new ByteWriter(0);
    openCalls.clear();
    openCalls.trim(KEPT_OPEN_CALL_INTS);
    memory.release(COPIES * reservedFor);
    reservedFor = 0;
    return visited;
  }

  private ByteReader afterFlags(int index) {
    return new ByteReader(entries.array(), openCalls.getInt(index) + 1, entries.size());
  }

  private void reserve(int bytes) {
    int needed =
        entries.size() + Integer.BYTES * openCalls.size() + WalkEntry.FRAMING_BYTES + bytes;
    if (needed > reservedFor) {
      int more = Math.max(needed - reservedFor, Math.max(STEP_BYTES, reservedFor / 4));
      memory.reserve(COPIES * more);
      if (reservedFor == 0) {
        entries = SPARE.get() instanceof ByteWriter spare ? spare : new ByteWriter(more);
        SPARE.set(null);
      }
      reservedFor += more;
      whenGrown.accept(this, more);
    }
  }
}
