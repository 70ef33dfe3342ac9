package org.peerlog.datalog.engine;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.peerlog.datalog.engine.api.AnswerListener;
import org.peerlog.datalog.engine.api.KeyedRows;
import org.peerlog.datalog.value.Row;

/** Takes any query's rows by their first two columns, and gives them whole to a listener. */
public final class RejoinedRows implements KeyedRows {
  private final AnswerListener listener;
  private final Map<Row, Integer> known = new HashMap<>();
  private final List<Row> inOrder = new ArrayList<>();
  int taken;

  public RejoinedRows(AnswerListener listener) {
    this.listener = listener;
  }

  @Override
  public Row kind() {
    return Row.EMPTY;
  }

  @Override
  public void number(Row[] keys, int count, int[] numbers) {
    for (int i = 0; i < count; i++) {
      numbers[i] =
          known.computeIfAbsent(
              keys[i].copy(),
              key -> {
                inOrder.add(key);
                return inOrder.size() - 1;
              });
    }
  }

  @Override
  public Row key(int number) {
    return inOrder.get(number);
  }

  @Override
  public void add(int key, Row rest) {
    taken++;
    listener.rows(List.of(key(key).concat(rest)));
  }
}
