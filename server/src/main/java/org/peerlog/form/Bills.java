package org.peerlog.form;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.TreeMap;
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
 * number in the set of parts, and a line is a part's name, its maker's and its supplier's.
 */
final class Bills {
  private static final int ENTRY_BYTES = 96;

  private final RowSet parts;
  private final CountedRows lines;
  private final MemoryAccount memory;
  private final BitSet traced = new BitSet();

  // A use is a line whose part was reached. Uses are numbered in the order of these lists.
  private final Chains usesOf;
  private final IntArrayList assemblies = new IntArrayList();
  private final IntArrayList components = new IntArrayList();
  private final Int2ObjectMap<Value> nonMembers = new Int2ObjectOpenHashMap<>();

  /**
   * One way in which a part comes into the bills.
   *
   * @param nonMember whom the part's maker buys it from, or null if it comes from the maker itself
   */
  record Supply(@Nullable Value nonMember, IntList uses) {}

  Bills(RowSet parts, MemoryAccount memory) {
    this.parts = parts;
    this.memory = memory;
    lines = new CountedRows(memory);
    usesOf = new Chains(memory);
  }

  CountedRows lines() {
    return lines;
  }

  /** A line that names only the part itself is no bill. */
  boolean hasLines(int part) {
    return lines.of(part).stream().anyMatch(line -> !line.columns(0, 2).equals(parts.row(part)));
  }

  /** The first line of the part's bill that is not among the parts, or null if they all are. */
  Value @Nullable [] unreachedLine(int part) {
    return lines.of(part).stream()
        .map(line -> line.columns(0, 2))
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
    var waiting = new IntArrayList();
    for (int part = 0; part < parts.size(); part++) {
      memory.reserve(6L * Integer.BYTES * (1 + lines.size(part)));
      boolean ends = isEnd.test(part);
      for (Row line : lines.of(part)) {
        int component = parts.find(0, line.columns(0, 2));
        if (component >= 0) {
          addUse(part, component, line);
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

  /** Only a part's own maker can say that it bought the part from a non-member. */
  private void addUse(int assembly, int component, Row line) {
    Row maker = line.columns(1, 1);
    Row supplier = line.columns(2, 1);
    if (!supplier.equals(maker) && maker.equals(parts.row(assembly).columns(1, 1))) {
      memory.reserve((long) ENTRY_BYTES + supplier.length());
      nonMembers.put(assemblies.size(), supplier.reader().getValue());
    }
    usesOf.add(component);
    assemblies.add(assembly);
    components.add(component);
  }

  IntList usesOf(int part) {
    var uses = new IntArrayList();
    for (int use = usesOf.newest(part); use != Chains.END; use = usesOf.older(use)) {
      uses.add(use);
    }
    return uses;
  }

  int uses() {
    return assemblies.size();
  }

  int assemblyOf(int use) {
    return assemblies.getInt(use);
  }

  int componentOf(int use) {
    return components.getInt(use);
  }

  /** Whom the line names as the supplier, if that is not the part's maker. */
  @Nullable Value nonMemberOf(int use) {
    return nonMembers.get(use);
  }

  /**
   * At least one, with the non-members in order. A maker whose bill for a part is that same part
   * from a non-member only resells it, and so supplies none of its own.
   */
  List<Supply> supplies(int part, boolean isProduct) {
    var bought = new TreeMap<Value, IntList>();
    var made = new IntArrayList();
    boolean isResold = false;
    for (int use : usesOf(part).toIntArray()) {
      if (nonMemberOf(use) instanceof Value supplier) {
        bought.computeIfAbsent(supplier, _ -> new IntArrayList()).add(use);
        isResold |= assemblyOf(use) == part;
      } else {
        made.add(use);
      }
    }
    List<Supply> all = new ArrayList<>();
    bought.forEach((supplier, uses) -> all.add(new Supply(supplier, uses)));
    if (!isResold && (isProduct || !made.isEmpty() || bought.isEmpty())) {
      all.add(new Supply(null, made));
    }
    return all;
  }

  /** The assemblies that have these uses, and all that contain those. */
  BitSet above(IntList uses) {
    var seen = new BitSet();
    var waiting = new IntArrayList(uses);
    for (int next = 0; next < waiting.size(); next++) {
      int assembly = assemblyOf(waiting.getInt(next));
      if (!seen.get(assembly)) {
        seen.set(assembly);
        for (int use = usesOf.newest(assembly); use != Chains.END; use = usesOf.older(use)) {
          waiting.add(use);
        }
      }
    }
    return seen;
  }

  boolean isTraced(int part) {
    return traced.get(part);
  }
}
