package org.peerlog.datalog.engine;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import org.peerlog.datalog.engine.api.AnswerListener;
import org.peerlog.datalog.engine.api.KeyedRows;
import org.peerlog.datalog.engine.collection.RowSet;
import org.peerlog.datalog.fairness.Asker;
import org.peerlog.datalog.memory.MemoryBudget;
import org.peerlog.datalog.value.Row;

/** Takes any query's rows by their first two columns, and gives them whole to a listener. */
public final class RejoinedRows implements KeyedRows {
  private final AnswerListener listener;
  private final RowSet keys = new RowSet(new MemoryBudget(1L << 30).open(new Asker(0, "keys")));
  int taken;

  public RejoinedRows(AnswerListener listener) {
    this.listener = listener;
  }

  @Override
  public Row kind() {
    return Row.EMPTY;
  }

  @Override
  public RowSet keys() {
    return keys;
  }

  @Override
  public void add(int key, Row rest, IntArrayList calls) {
    taken++;
    listener.rows(List.of(keys.row(key).concat(rest)));
  }
}
