package org.peerlog.datalog.engine.collection;

import org.peerlog.datalog.memory.MemoryAccount;

/** A list of ints that grows and shrinks at its end, and is kept in {@link Ints}. */
public final class IntStack {
  private final Ints items;
  private int size;

  public IntStack(MemoryAccount memory) {
    items = new Ints(memory);
  }

  public void push(int item) {
    items.set(size, item);
    size++;
  }

  public int pop() {
    return items.get(--size);
  }

  public int top() {
    return items.get(size - 1);
  }

  /** Counted from the bottom. */
  public int get(int index) {
    return items.get(index);
  }

  public int size() {
    return size;
  }

  public boolean isEmpty() {
    return size == 0;
  }
}
