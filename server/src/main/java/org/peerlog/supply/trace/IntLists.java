package org.peerlog.supply.trace;

import java.util.function.IntConsumer;
import org.peerlog.datalog.engine.collection.Chains;
import org.peerlog.datalog.engine.collection.Ints;
import org.peerlog.datalog.memory.Fuel;
import org.peerlog.datalog.memory.MemoryAccount;

/** A list of numbers for each of the keys 0, 1, 2, …, in arrays that can spill. */
final class IntLists {
  private final Chains chains;
  private final Ints items;
  private int size;

  IntLists(MemoryAccount memory) {
    chains = new Chains(memory);
    items = new Ints(memory);
  }

  void add(int key, int item) {
    items.set(size++, item);
    chains.add(key);
  }

  /** Newest first. A negative key has none. */
  void forEach(int key, IntConsumer action) {
    for (int at = key < 0 ? Chains.END : chains.newest(key);
        at != Chains.END;
        at = chains.older(at)) {
      Fuel.spend(1, 0);
      action.accept(items.get(at));
    }
  }
}
