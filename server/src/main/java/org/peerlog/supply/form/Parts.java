package org.peerlog.supply.form;

import java.util.BitSet;
import java.util.stream.IntStream;
import org.peerlog.datalog.engine.collection.RowSet;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;

/**
 * Numbers each part and maker that a form meets, from 0. A part is <i>reached</i> if the query's
 * walk gave it, and otherwise is only named in some line, or as a subgoal of the walk. It is
 * <i>listed</i> if it is to be judged.
 */
final class Parts {
  final RowSet all;
  private final BitSet reached = new BitSet();
  private final BitSet listed = new BitSet();
  private final Row view = new Row();
  private final ByteReader reader = view.reader();

  Parts(MemoryAccount memory) {
    all = new RowSet(memory);
  }

  int number(Row partAndMaker) {
    return RowSet.numberOf(all.add(0, partAndMaker));
  }

  int reach(Row partAndMaker) {
    return reach(number(partAndMaker));
  }

  int reach(int part) {
    reached.set(part);
    listed.set(part);
    return part;
  }

  void list(int part) {
    listed.set(part);
  }

  /** With those that are not listed. */
  int size() {
    return all.size();
  }

  IntStream listed() {
    return listed.stream();
  }

  /** The first listed part from that number on, or -1. */
  int nextListed(int from) {
    return listed.nextSetBit(from);
  }

  boolean isListed(int part) {
    return listed.get(part);
  }

  boolean isReached(int part) {
    return reached.get(part);
  }

  /** A part's number, or -1 if it is not listed. */
  int find(Value name, Value maker) {
    int part = all.find(0, Row.of(name, maker));
    return part >= 0 && isListed(part) ? part : -1;
  }

  /** By name, and then by maker. */
  int compare(int one, int other) {
    return Row.compareValues(all.row(one), all.row(other));
  }

  Row row(int part) {
    return all.row(part);
  }

  Row row(int part, Row into) {
    return all.row(part, into);
  }

  Row encodedMakerOf(int part) {
    return all.row(part).dropFirst(1);
  }

  Value nameOf(int part) {
    return reader.wrap(all.row(part, view)).getValue();
  }

  Value makerOf(int part) {
    return reader.wrap(all.row(part, view).dropFirst(1)).getValue();
  }
}
