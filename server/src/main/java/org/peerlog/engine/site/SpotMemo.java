package org.peerlog.engine.site;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.engine.table.Meter;
import org.peerlog.engine.table.RowSet;
import org.peerlog.store.Page;
import org.peerlog.value.Value;

/**
 * The finished answers of one self-contained goal. Most cost less to work out again than to keep,
 * and are asked for again only at once, as in {@code certified(P)} and {@code not certified(P)}. So
 * the last is always kept, and all of them only once one has proved dear.
 */
final class SpotMemo {
  private static final int CHEAP_FUEL = 48;
  private static final int CELL_BYTES = 32;

  private final int width;
  private final Meter meter;
  private Value[] lastBinding = Value.NONE;

  /** Spares a look at the last binding, which has probably left the processor's cache. */
  private int lastHash;

  private @Nullable Page lastAnswers;
  private @Nullable RowSet bindings;
  private @Nullable List<@Nullable Page> answers;

  SpotMemo(int width, Meter meter) {
    this.width = width;
    this.meter = meter;
  }

  @Nullable Page get(Value[] binding) {
    if (lastAnswers != null
        && lastHash == hash(binding)
        && Arrays.equals(binding, 0, width, lastBinding, 0, width)) {
      return lastAnswers;
    }
    if (bindings == null || answers == null) {
      return null;
    }
    int added = bindings.add(0, binding, 0);
    if (RowSet.isNew(added)) {
      answers.add(null);
    }
    return answers.get(RowSet.numberOf(added));
  }

  /** Follows a {@link #get} of the same binding that found nothing. */
  void put(Value[] binding, Page found, long fuel) {
    lastBinding = binding;
    lastHash = hash(binding);
    lastAnswers = found;
    if (bindings == null && fuel > CHEAP_FUEL) {
      bindings = new RowSet(width, meter);
      answers = new ArrayList<>();
      bindings.add(0, binding, 0);
      answers.add(found);
    } else if (answers != null) {
      answers.set(answers.size() - 1, found);
    }
    if (answers != null) {
      meter.charge((long) CELL_BYTES * (1 + found.cells().length));
    }
  }

  private int hash(Value[] binding) {
    int hash = 0;
    for (int i = 0; i < width; i++) {
      hash = 31 * hash + binding[i].hashCode();
    }
    return hash;
  }
}
