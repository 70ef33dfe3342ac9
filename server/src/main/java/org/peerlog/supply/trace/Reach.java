package org.peerlog.supply.trace;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntComparators;
import it.unimi.dsi.fastutil.ints.IntHeapPriorityQueue;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.BitSet;
import org.peerlog.datalog.engine.collection.Chains;
import org.peerlog.datalog.engine.collection.Longs;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.datalog.memory.MemoryAccount;

/**
 * Finds the starts above each finding. It climbs for 64 findings at once, with a bit for each,
 * since most of their ways up are the same.
 */
final class Reach {
  private static final int STEP_BYTES = 24;

  private final LotGraph graph;
  private final FindingTable findings;
  private final MemoryAccount memory;
  private final Longs ofNodes;
  private final Longs ofStarts;
  private final IntArrayList markedNodes = new IntArrayList();
  private final IntArrayList markedStarts = new IntArrayList();
  private final BitSet queued = new BitSet();

  /** A part is mostly numbered after its assemblies, so in this order few are climbed twice. */
  private final IntHeapPriorityQueue waiting =
      new IntHeapPriorityQueue(IntComparators.OPPOSITE_COMPARATOR);

  private int batch = -1;

  Reach(LotGraph graph, FindingTable findings, MemoryAccount memory) {
    this.graph = graph;
    this.findings = findings;
    this.memory = memory;
    ofNodes = new Longs(memory);
    ofStarts = new Longs(memory);
  }

  /** It is quickest to ask about the findings in their order. */
  IntList startsAbove(int finding) {
    if (finding / Long.SIZE != batch) {
      climb(finding / Long.SIZE);
    }
    Fuel.spend(markedStarts.size(), 0);
    var starts = new IntArrayList();
    for (int i = 0; i < markedStarts.size(); i++) {
      if ((ofStarts.get(markedStarts.getInt(i)) >>> (finding % Long.SIZE) & 1) != 0) {
        starts.add(markedStarts.getInt(i));
      }
    }
    return starts;
  }

  private void climb(int next) {
    batch = next;
    markedNodes.forEach(node -> ofNodes.set(node, 0));
    markedStarts.forEach(start -> ofStarts.set(start, 0));
    markedNodes.clear();
    markedStarts.clear();
    int first = batch * Long.SIZE;
    for (int i = first; i < Math.min(first + Long.SIZE, findings.size()); i++) {
      long bit = 1L << (i - first);
      findings.forEachEdge(i, edge -> mark(graph.sourceOf(edge), bit));
    }
    while (!waiting.isEmpty()) {
      int node = waiting.dequeueInt();
      queued.clear(node);
      long bits = ofNodes.get(node);
      int steps = 1;
      for (int edge = graph.firstInto(node); edge != Chains.END; edge = graph.nextInto(edge)) {
        mark(graph.sourceOf(edge), bits);
        steps++;
      }
      Fuel.spend(steps, 0);
    }
  }

  private void mark(int source, long bits) {
    boolean isStart = source < 0;
    int number = isStart ? ~source : source;
    Longs marks = isStart ? ofStarts : ofNodes;
    long before = marks.get(number);
    if ((bits & ~before) == 0) {
      return;
    }
    marks.set(number, before | bits);
    if (before == 0) {
      (isStart ? markedStarts : markedNodes).add(number);
    }
    if (!isStart && !queued.get(number)) {
      queued.set(number);
      waiting.enqueue(number);
    }
  }

  /** The edges of a shortest way from a start that is above the finding, down to one of its own. */
  IntList way(int start, int finding) {
    Int2IntMap down = new Int2IntOpenHashMap();
    var next = new IntArrayFIFOQueue();
    var own = new IntOpenHashSet();
    findings.forEachEdge(
        finding,
        edge -> {
          memory.reserve(STEP_BYTES);
          own.add(edge);
          next.enqueue(edge);
        });
    while (!down.containsKey(~start)) {
      int edge = next.dequeueInt();
      int source = graph.sourceOf(edge);
      if (down.containsKey(source)) {
        continue;
      }
      Fuel.spend(1, 0);
      memory.reserve(STEP_BYTES);
      down.put(source, edge);
      if (source >= 0) {
        for (int up = graph.firstInto(source); up != Chains.END; up = graph.nextInto(up)) {
          next.enqueue(up);
        }
      }
    }
    var way = IntArrayList.of(down.get(~start));
    while (!own.contains(way.topInt())) {
      way.add(down.get(graph.targetOf(way.topInt())));
    }
    return way;
  }
}
