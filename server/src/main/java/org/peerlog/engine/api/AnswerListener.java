package org.peerlog.engine.api;

import java.util.List;
import org.peerlog.value.Row;

/**
 * Hears one query's answer: any number of row batches, then one verdict. Called on the query's
 * worker; must not block.
 */
public interface AnswerListener {
  /**
   * Rows that were not given before, which the listener may keep. A listener that has no memory for
   * them throws {@link org.peerlog.memory.MemoryLimitException}, and the query then ends.
   */
  void rows(List<Row> rows);

  void verdict(Verdict verdict);

  /** False once the query counts as admitted, or its client may have had a part of the answer. */
  default boolean mayBeRefused() {
    return true;
  }

  /** A site has reported, at the end of a chain of messages that has met this load. */
  default void progress(int node, Load load) {}

  /**
   * A node has a longer backlog than this query {@linkplain Load#toleratedMillis tolerates}.
   *
   * @param sinceMillis for how long. A query that is older was part of a burst, which is let in.
   * @param isOverShare whether it has that only for this asker, which has had more than its share
   */
  default void busy(int node, long sinceMillis, boolean isOverShare) {}

  /** An attempt has been given up, as after a fault, and the next one begins. */
  default void startedOver() {}

  /** The peers that the query now waits for, in place of any earlier list. It may be empty. */
  default void waiting(List<Wait> peers) {}

  /** The query has done all that it can, and waits for a peer to come back. */
  default void awaitsPeer() {}
}
