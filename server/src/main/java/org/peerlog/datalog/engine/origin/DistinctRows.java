package org.peerlog.datalog.engine.origin;

import java.util.ArrayList;
import java.util.List;
import org.peerlog.datalog.engine.collection.RowSet;
import org.peerlog.datalog.engine.collection.SpillingRowSet;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.value.Row;

/**
 * The rows of an answer that have been sent, so that none is sent twice. It also knows which of
 * them the present attempt has found, or has taken over from an earlier attempt's walk.
 */
final class DistinctRows {
  private final SpillingRowSet sent;

  private final FoundRows found;
  private final int[] added = new int[SpillingRowSet.GROUP];

  /** An attempt can vouch only that its rows differ from its own. */
  private boolean hasRowsOfThisAttempt;

  DistinctRows(MemoryAccount memory) {
    this.found = new FoundRows(memory);
    this.sent = new SpillingRowSet(memory);
  }

  void startAttempt() {
    found.startAttempt();
    hasRowsOfThisAttempt = false;
  }

  void forgetWalk() {
    found.forgetWalk();
  }

  /** Whether the present attempt has found every row that earlier ones did. */
  boolean areAllOfThisAttempt() {
    return found.count() == sent.size();
  }

  /** Adds the rows, and returns those that are new, in views that the caller may keep. */
  List<Row> addAll(List<Row> rows) {
    return addAll(rows, /* areOfWalk= */ false, /* areDistinct= */ false);
  }

  /**
   * As {@link #addAll}, for rows of subgoals that no later attempt will repeat or leave out.
   *
   * @param areDistinct whether they differ from each other, and from all the other rows of this
   *     attempt of which that is said
   */
  List<Row> addAllOfWalk(List<Row> rows, boolean areDistinct) {
    return addAll(rows, /* areOfWalk= */ true, areDistinct);
  }

  private List<Row> addAll(List<Row> rows, boolean areOfWalk, boolean areDistinct) {
    List<Row> fresh = new ArrayList<>(rows.size());
    for (int from = 0; from < rows.size(); from += added.length) {
      int count = Math.min(added.length, rows.size() - from);
      if (areDistinct && hasRowsOfThisAttempt) {
        sent.addDistinct(rows, from, count, added);
      } else {
        sent.addAll(rows, from, count, added);
        hasRowsOfThisAttempt = true;
      }
      for (int i = 0; i < count; i++) {
        found.add(RowSet.numberOf(added[i]), areOfWalk);
        if (RowSet.isNew(added[i])) {
          fresh.add(sent.lasting(added[i], rows.get(from + i)));
        }
      }
    }
    return fresh;
  }
}
