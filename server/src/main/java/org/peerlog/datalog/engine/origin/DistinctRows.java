package org.peerlog.datalog.engine.origin;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.peerlog.datalog.engine.collection.RowBatch;
import org.peerlog.datalog.engine.collection.RowSet;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.value.Row;

/**
 * The rows of an answer that have been sent whole, so that none is sent twice. It also knows which
 * of them the present attempt has found, or has taken over from an earlier attempt's walk.
 */
final class DistinctRows {
  private final RowSet sent;
  private final FoundRows found;
  private final Row[] batch = new Row[RowBatch.SIZE];
  private final int[] numbers = new int[RowBatch.SIZE];

  DistinctRows(MemoryAccount memory) {
    this.found = new FoundRows(memory);
    this.sent = new RowSet(memory);
  }

  void startAttempt() {
    found.startAttempt();
  }

  void forgetWalk() {
    found.forgetWalk();
  }

  /** Whether the present attempt has found every row that earlier ones did. */
  boolean areAllOfThisAttempt() {
    return found.count() == sent.size();
  }

  void forEach(Consumer<Row> action) {
    for (int number = 0; number < sent.size(); number++) {
      action.accept(sent.row(number));
    }
  }

  /**
   * Adds the rows, and returns those that are new, in views that the caller may keep.
   *
   * @param areOfWalk whether they are of subgoals that no later attempt will repeat or leave out
   */
  List<Row> addAll(List<Row> rows, boolean areOfWalk) {
    List<Row> fresh = new ArrayList<>(rows.size());
    for (int from = 0; from < rows.size(); from += batch.length) {
      int count = Math.min(batch.length, rows.size() - from);
      for (int i = 0; i < count; i++) {
        batch[i] = rows.get(from + i);
      }
      int next = sent.size();
      sent.addAll(batch, count, numbers);
      for (int i = 0; i < count; i++) {
        found.add(numbers[i], areOfWalk);
        if (numbers[i] == next) {
          fresh.add(sent.row(next++));
        }
      }
    }
    return fresh;
  }
}
