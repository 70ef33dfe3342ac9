package org.peerlog.supply.form;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.stream.IntStream;
import org.peerlog.datalog.memory.MemoryAccount;

/** By part: those into which a maker's own rule for {@code source} puts it, with no line. */
final class Holders {
  private static final int ENTRY_BYTES = 128;

  private final Int2ObjectMap<IntList> holders = new Int2ObjectOpenHashMap<>(0);
  private final MemoryAccount memory;

  Holders(MemoryAccount memory) {
    this.memory = memory;
  }

  void add(int holder, int held) {
    memory.reserve(ENTRY_BYTES);
    holders.computeIfAbsent(held, _ -> new IntArrayList(1)).add(holder);
  }

  IntList of(int held) {
    return holders.getOrDefault(held, IntList.of());
  }

  IntStream heldParts() {
    return holders.keySet().intStream();
  }
}
