package org.peerlog.engine.site;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.engine.table.RowSet;
import org.peerlog.memory.MemoryAccount;
import org.peerlog.plan.Plan;
import org.peerlog.store.Page;
import org.peerlog.value.Value;

/**
 * The finished answers of a self-contained goal that has proved dear at one peer. They are the same
 * at every level.
 */
final class InlineMemo {
  private static final int MEMO_BYTES = 160;
  private static final int CELL_BYTES = 32;

  private final MemoryAccount memory;
  private final RowSet bindings;
  private final List<@Nullable Page> answers = new ArrayList<>();

  /** Whether some binding could not be finished on the spot, so that no other need try. */
  boolean isTooSlow;

  InlineMemo(int bindingWidth, MemoryAccount memory) {
    this.memory = memory;
    this.bindings = new RowSet(bindingWidth, memory);
    memory.reserve(MEMO_BYTES);
  }

  @Nullable Page get(Value[] frame) {
    return answers.get(numberOf(frame));
  }

  void put(Value[] frame, Page found) {
    answers.set(numberOf(frame), found);
    memory.reserve((long) CELL_BYTES * (1 + found.cells().length));
  }

  private int numberOf(Value[] frame) {
    int added = bindings.add(0, frame, Plan.BINDING_SLOT);
    if (RowSet.isNew(added)) {
      answers.add(null);
    }
    return RowSet.numberOf(added);
  }
}
