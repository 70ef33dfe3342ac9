package org.peerlog.supply.trace;

import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;
import java.util.BitSet;
import java.util.function.IntPredicate;
import org.peerlog.datalog.engine.collection.Chains;
import org.peerlog.datalog.engine.collection.Ints;
import org.peerlog.datalog.engine.collection.RowSet;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;
import org.peerlog.supply.rules.TraceRules;

/**
 * Which lots contain which. A node is a part, its lot as it travels, and the member that answers
 * for it. An edge leads to a node from another, or from a start, and has a label: the supplier as
 * the bill names it, and the lot as it is written.
 */
final class LotGraph {
  private static final int NODE_BYTES = 8;

  private final MemoryAccount memory;
  private final RowSet nodes;
  private final RowSet labels;

  /** By edge. A start is the complement of its number. */
  private final Ints sources;

  private final Ints targets;
  private final Ints labelOf;
  private final Chains into;

  /** The edges that follow a line of a bill to another part. */
  private final BitSet lines = new BitSet();

  private final BitSet withLines = new BitSet();
  private final Row one = new Row();
  private final Row other = new Row();
  private int edges;

  record Node(Value part, Value lot, Value member) {}

  record Label(Value supplier, Value lot) {}

  LotGraph(MemoryAccount memory) {
    this.memory = memory;
    nodes = new RowSet(memory);
    labels = new RowSet(memory);
    sources = new Ints(memory);
    targets = new Ints(memory);
    labelOf = new Ints(memory);
    into = new Chains(memory);
  }

  /**
   * @param node its part, its member and its lot's key
   */
  int number(Row node) {
    int added = nodes.add(0, node);
    if (RowSet.isNew(added)) {
      memory.reserve(NODE_BYTES); // For the sets of bits, and the queues.
    }
    return RowSet.numberOf(added);
  }

  /** A line that leads to its own part, at the same member, says nothing of what is inside. */
  void link(int source, int target, Row label, boolean isOnTheBill) {
    if (isOnTheBill
        && !nodes.row(source, one).keepFirst(2).equals(nodes.row(target, other).keepFirst(2))) {
      lines.set(edges);
      withLines.set(source);
    }
    sources.set(edges, source);
    targets.set(edges, target);
    labelOf.set(edges++, RowSet.numberOf(labels.add(0, label)));
    into.add(target);
  }

  boolean hasLines(int node) {
    return withLines.get(node);
  }

  /** See {@link TraceRules#GROUP}. */
  boolean isGroup(int node) {
    Row part = partOf(node);
    ByteReader in = part.reader();
    return in.getInt() > 1 && part.bytes()[in.position()] == TraceRules.GROUP.charAt(0);
  }

  int size() {
    return nodes.size();
  }

  Node node(int number) {
    Value[] values = nodes.row(number, one).values(3);
    return new Node(values[0], values[2], values[1]);
  }

  /** A view, which is valid until the graph is next used. */
  Row partOf(int node) {
    return nodes.row(node, one).keepFirst(1);
  }

  Label label(int edge) {
    Value[] values = labels.row(labelOf.get(edge), one).values(2);
    return new Label(values[0], values[1]);
  }

  /** Whether the supplier is another than the member that answers for the part. */
  boolean isBought(int edge) {
    return !labels
        .row(labelOf.get(edge), one)
        .keepFirst(1)
        .equals(nodes.row(targets.get(edge), other).dropFirst(1).keepFirst(1));
  }

  int sourceOf(int edge) {
    return sources.get(edge);
  }

  int targetOf(int edge) {
    return targets.get(edge);
  }

  /** With {@link #nextInto}, it gives each edge to the node, and then {@link Chains#END}. */
  int firstInto(int node) {
    return into.newest(node);
  }

  int nextInto(int edge) {
    return into.older(edge);
  }

  /** The nodes whose bills lead only round a loop: to no end, and to no part without lines. */
  BitSet looping(IntPredicate isEnd) {
    var looping = new BitSet();
    var waiting = new IntArrayFIFOQueue();
    for (int node = 0; node < size(); node++) {
      if (withLines.get(node) && !isEnd.test(node)) {
        looping.set(node);
      } else {
        waiting.enqueue(node);
      }
    }
    while (!waiting.isEmpty()) {
      for (int edge = firstInto(waiting.dequeueInt()); edge != Chains.END; edge = nextInto(edge)) {
        Fuel.spend(1, 0);
        if (lines.get(edge) && looping.get(sourceOf(edge))) {
          looping.clear(sourceOf(edge));
          waiting.enqueue(sourceOf(edge));
        }
      }
    }
    return looping;
  }
}
