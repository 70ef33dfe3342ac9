package org.peerlog.form;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.peerlog.engine.collection.Chains;
import org.peerlog.engine.collection.RowSet;
import org.peerlog.memory.MemoryAccount;
import org.peerlog.value.Row;
import org.peerlog.value.Value;

/**
 * The bills of an audit's parts, as their own makers give them. The parts come through suppliers,
 * who could leave some out, so the two are checked against each other. A part is known by its
 * number in the set of parts, and a line is a part's name and its maker's.
 */
final class Bills {
  private final RowSet parts;
  private final CountedRows lines;
  private final MemoryAccount memory;
  private final BitSet traced = new BitSet();

  Bills(RowSet parts, MemoryAccount memory) {
    this.parts = parts;
    this.memory = memory;
    lines = new CountedRows(memory);
  }

  CountedRows lines() {
    return lines;
  }

  /** A line that names only the part itself is no bill. */
  boolean hasLines(int part) {
    return lines.size(part) > (lines.contains(part, parts.row(part)) ? 1 : 0);
  }

  /** The first line of the part's bill that is not among the parts, or null if they all are. */
  Value @Nullable [] unreachedLine(int part) {
    return lines.of(part).stream()
        .filter(line -> parts.find(0, line) < 0)
        .map(line -> line.values(2))
        .min(Arrays::compare)
        .orElse(null);
  }

  /**
   * Finds the parts whose bills lead to an end, at any depth. Call it once all rows have come. A
   * line to a part that was not reached counts as an end, since it is a finding in itself.
   */
  void trace(IntPredicate isEnd, boolean isComplete) {
    var usesOf = new Chains(memory);
    var assemblies = new IntArrayList();
    var waiting = new IntArrayList();
    for (int part = 0; part < parts.size(); part++) {
      memory.reserve(3L * Integer.BYTES * (1 + lines.size(part)));
      boolean ends = isEnd.test(part);
      for (Row line : lines.of(part)) {
        int component = parts.find(0, line);
        if (component >= 0) {
          usesOf.add(component);
          assemblies.add(part);
        } else {
          ends |= isComplete; // Or else it may yet be reached, and lead round a loop.
        }
      }
      if (ends) {
        traced.set(part);
        waiting.add(part);
      }
    }
    while (!waiting.isEmpty()) {
      for (int use = usesOf.newest(waiting.popInt()); use != Chains.END; use = usesOf.older(use)) {
        int assembly = assemblies.getInt(use);
        if (!traced.get(assembly)) {
          traced.set(assembly);
          waiting.add(assembly);
        }
      }
    }
  }

  boolean isTraced(int part) {
    return traced.get(part);
  }
}
