package org.peerlog.supply.form;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.peerlog.datalog.memory.MemoryAccount;

/** By part: those into which a maker's own rule for {@code source} puts it, with no line. */
final class Holders {
  private static final int ENTRY_BYTES = 128;

  private final Int2ObjectMap<IntList> holders = new Int2ObjectOpenHashMap<>(0);
  private final BitSet notFollowing = new BitSet();
  private final BitSet withholdingLines = new BitSet();
  private final MemoryAccount memory;

  Holders(MemoryAccount memory) {
    this.memory = memory;
  }

  void add(int holder, int held) {
    memory.reserve(ENTRY_BYTES);
    holders.computeIfAbsent(held, _ -> new IntArrayList(1)).add(holder);
  }

  /** The part's sources have what it holds, and not therefore what is inside that. */
  void markNotFollowing(int holder) {
    notFollowing.set(holder);
  }

  /** A line of the part's bill is among its sources only if the part also holds that. */
  void markWithholdingLines(int holder) {
    withholdingLines.set(holder);
  }

  boolean follows(int holder) {
    return !notFollowing.get(holder);
  }

  boolean passesOnLines(int assembly) {
    return !withholdingLines.get(assembly);
  }

  /** Whether every audit that reaches a part reaches all that the part has or holds. */
  boolean isAllFollowed() {
    return notFollowing.isEmpty() && withholdingLines.isEmpty();
  }

  IntList of(int held) {
    return holders.getOrDefault(held, IntList.of());
  }

  IntStream heldParts() {
    return holders.keySet().intStream();
  }
}
