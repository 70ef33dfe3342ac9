package org.peerlog.client;

import java.util.List;

/** Takes an answer's rows as they arrive, on the thread that asked. */
@FunctionalInterface
public interface RowListener {
  /** Comes before any rows, and again if the query starts over at the other copy. */
  default void columns(List<String> names) {}

  void rows(List<List<Object>> batch);

  /** The peers that the query now waits for, in place of any earlier list. It may be empty. */
  default void waiting(List<Wait> peers) {}

  /** So many parts of a form's long walk have been read. */
  default void progress(long parts) {}

  /**
   * The node died after sending some rows. The other copy may answer at newer versions, so its rows
   * can't be added to those: forget them and return true to start over, or return false to end with
   * {@link Outcome.Failed}.
   */
  default boolean startOver() {
    return false;
  }
}
