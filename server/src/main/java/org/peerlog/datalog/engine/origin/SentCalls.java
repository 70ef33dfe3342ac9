package org.peerlog.datalog.engine.origin;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.List;
import org.peerlog.datalog.engine.wire.WalkEntry;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.Row;

/** The calls of one frame. A visit's are kept until its reply, which names them by their places. */
final class SentCalls {
  /** A run of {@link WalkEntry}s. */
  private final ByteWriter entries;

  /** By place: the subgoal's number, and where its entry ends. */
  private final int[] numbers;

  private final int[] ends;
  private final BitSet peers = new BitSet();
  private int size;

  SentCalls(int mostCalls, int usualBytes) {
    entries = new ByteWriter(usualBytes);
    numbers = new int[mostCalls];
    ends = new int[mostCalls];
  }

  void add(int number, int parts, int peer, Row subgoal) {
    numbers[size] = number;
    ends[size++] = entries.putByte(parts).putRaw(subgoal).size();
    peers.set(peer);
  }

  int size() {
    return size;
  }

  boolean isEmpty() {
    return size == 0;
  }

  int bytes() {
    return entries.size();
  }

  long memoryBytes() {
    return entries.array().length + 2L * Integer.BYTES * numbers.length;
  }

  byte[] encode() {
    return entries.toArray();
  }

  /** Each once. */
  List<Integer> peers() {
    return IntArrayList.toList(peers.stream());
  }

  int number(int place) {
    return numbers[place];
  }

  int parts(int place) {
    return entries.array()[startOf(place)];
  }

  /** As {@link WalkEntry#subgoal} gives it. */
  Row subgoal(int place, Row view) {
    return view.wrap(entries.array(), startOf(place) + 1, ends[place]);
  }

  private int startOf(int place) {
    return place == 0 ? 0 : ends[place - 1];
  }
}
