package org.peerlog.datalog.engine.api;

import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.RowBlock;

/**
 * Hears one query's answer: any number of row batches, then one verdict. Called on the query's
 * worker; must not block.
 */
public interface AnswerListener {
  /**
   * Rows that were not given before, which the listener may keep. A listener that has no memory for
   * them throws {@link org.peerlog.datalog.memory.MemoryLimitException}, and the query then ends.
   */
  void rows(List<Row> rows);

  /** As {@link #rows}, but they are valid only during the call. */
  default void block(RowBlock rows) {
    rows(rows.toList());
  }

  void verdict(Verdict verdict);

  /**
   * Comes before any row, for a listener that may have to end the answer without the engine.
   *
   * @param soFar gives the costs, and the versions that every row given until then rests on. It
   *     names no missing peer before the query has ended, so the listener must add its own reason.
   *     Any thread may call it, even while the worker is stuck
   */
  default void began(Supplier<Verdict> soFar) {}

  /**
   * A query may make a row of each answer of its first call, and others with a second call. If this
   * is false, such an own row may be left out where the second call has made a row, and may come
   * last.
   */
  default boolean needsEveryOwnRow() {
    return true;
  }

  /**
   * Null if all rows are to come to {@link #rows}. Once work has begun, only {@link #discardRows}
   * changes it.
   */
  default @Nullable KeyedRows keyedRows() {
    return null;
  }

  /**
   * Asks a listener that has passed nothing on to forget every row and key, which then come afresh.
   * Returns whether it has.
   */
  default boolean discardRows() {
    return false;
  }

  /** The peers that the query now waits for, in place of any earlier list. It may be empty. */
  default void waiting(List<Wait> peers) {}

  /** The query has done all that it can, and waits for a peer to come back. */
  default void awaitsPeer() {}
}
