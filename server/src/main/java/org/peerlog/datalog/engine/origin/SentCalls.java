package org.peerlog.datalog.engine.origin;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import org.peerlog.datalog.engine.wire.WalkEntry;
import org.peerlog.datalog.value.ByteWriter;

/** The calls of one frame. A visit's are kept until its reply, which names them by their places. */
final class SentCalls {
  private static final int USUAL_CALL_BYTES = 24;

  private final WalkSubgoals subgoals;
  private final int[] numbers;
  private final byte[] parts;
  private final IntArrayList peers = new IntArrayList(2);
  private ByteWriter entries;
  private int size;

  SentCalls(WalkSubgoals subgoals, int mostCalls) {
    this.subgoals = subgoals;
    numbers = new int[mostCalls];
    parts = new byte[mostCalls];
    entries = new ByteWriter(USUAL_CALL_BYTES * mostCalls);
  }

  void add(int number, int askedParts) {
    numbers[size] = number;
    parts[size++] = (byte) askedParts;
    if (!peers.contains(subgoals.peerOf(number))) { // A node has few.
      peers.add(subgoals.peerOf(number));
    }
    entries.putByte(askedParts).putRaw(subgoals.subgoal(number));
  }

  int size() {
    return size;
  }

  boolean isEmpty() {
    return size == 0;
  }

  boolean hasRoom(int mostBytes) {
    return size < numbers.length && (size == 0 || entries.size() < mostBytes);
  }

  /** Once its entries have been taken. */
  long memoryBytes() {
    return (Integer.BYTES + 1L) * numbers.length;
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
    return numbers[place];
  }

  int parts(int place) {
    return parts[place];
  }
}
