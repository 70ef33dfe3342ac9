package org.peerlog.datalog.plan;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.value.KeyedHash;
import org.peerlog.datalog.value.Value;

/** A row of slots and constants, laid out flat, since one is filled in for nearly every step. */
public final class Operands extends AbstractList<Operand> {
  /** A slot, or the complement of a place in {@link #constants}. */
  private final int[] sources;

  private final Value[] constants;

  /**
   * @param operands without arithmetic
   */
  public Operands(List<? extends Operand> operands) {
    List<Value> values = new ArrayList<>();
    sources = new int[operands.size()];
    for (int i = 0; i < sources.length; i++) {
      if (operands.get(i) instanceof Operand.Slot(int slot)) {
        sources[i] = slot;
      } else {
        sources[i] = ~values.size();
        values.add(operands.get(i).in(Value.NONE));
      }
    }
    constants = values.toArray(Value.NONE);
  }

  /** The value of one of them. */
  public Value at(int index, Value[] frame) {
    int source = sources[index];
    return source >= 0 ? frame[source] : constants[~source];
  }

  public Value last(Value[] frame) {
    return at(sources.length - 1, frame);
  }

  public Value[] in(Value[] frame) {
    var row = new Value[sources.length];
    for (int i = 0; i < row.length; i++) {
      row[i] = at(i, frame);
    }
    return row;
  }

  /** Whether the first so many are neighbouring slots, from that one on. */
  public boolean startsWithSlots(int firstSlot, int count) {
    return IntStream.range(0, count).allMatch(i -> sources[i] == firstSlot + i);
  }

  boolean isSlot(int index, int slot) {
    return sources[index] == slot;
  }

  @Override
  public Operand get(int index) {
    int source = sources[index];
    return source >= 0 ? new Operand.Slot(source) : new Operand.Constant(constants[~source]);
  }

  @Override
  public int size() {
    return sources.length;
  }

  /** Not a list's usual hash, so these must not share a table with other kinds of list. */
  @Override
  public int hashCode() {
    return KeyedHash.ofParts(this);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return super.equals(other);
  }
}
