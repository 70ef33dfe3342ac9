package org.peerlog.datalog.engine.origin;

import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import org.peerlog.datalog.engine.wire.WalkEntry;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.Row;

/** The calls of one frame. A visit's are kept until its reply, which names them by their places. */
final class SentCalls {
  private static final int USUAL_CALL_BYTES = 24;

  private final WalkSubgoals subgoals;
  private final int mostCalls;
  private final IntArrayList numbers;
  private final ByteArrayList parts;
  private final IntArrayList peers = new IntArrayList(2);
  private ByteWriter entries = new ByteWriter(0);

  SentCalls(WalkSubgoals subgoals, int mostCalls) {
    this.subgoals = subgoals;
    this.mostCalls = mostCalls;
    numbers = new IntArrayList(mostCalls);
    parts = new ByteArrayList(mostCalls);
  }

  void add(int number, int askedParts) {
    add(number, askedParts, subgoals.subgoal(number));
  }

  void add(int number, int askedParts, Row subgoal) {
    if (isEmpty()) {
      entries.reserve(USUAL_CALL_BYTES * mostCalls);
    }
    addUnsent(number, askedParts);
    entries.putByte(askedParts).putRaw(subgoal);
  }

  /** For a call that needs no entry, since a kept record stands for it. */
  void addUnsent(int number, int askedParts) {
    numbers.add(number);
    parts.add((byte) askedParts);
    addPeer(subgoals.peerOf(number));
  }

  /** That peer owes a reply, whether or not any of the calls is for it. */
  void addPeer(int peer) {
    if (!peers.contains(peer)) { // A node has few.
      peers.add(peer);
    }
  }

  /** Whether any peer owes a reply. */
  boolean isAwaited() {
    return !peers.isEmpty();
  }

  int size() {
    return numbers.size();
  }

  boolean isEmpty() {
    return numbers.isEmpty();
  }

  boolean hasRoom(int mostBytes) {
    return size() < mostCalls && (isEmpty() || entries.size() < mostBytes);
  }

  /** Once its entries have been taken. */
  long memoryBytes() {
    return (Integer.BYTES + 1L) * Math.max(mostCalls, size());
  }

  /** A run of {@link WalkEntry}s. It may be called only once. */
  byte[] takeEntries() {
    byte[] taken = entries.toArray();
    entries = new ByteWriter(0);
    return taken;
  }

  /** Each once. */
  List<Integer> peers() {
    return peers;
  }

  int number(int place) {
    return numbers.getInt(place);
  }

  int parts(int place) {
    return parts.getByte(place);
  }
}
