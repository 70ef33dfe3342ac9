package org.peerlog.datalog.engine.table;

import org.peerlog.datalog.engine.wire.Batch;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.SizeLimits;

/**
 * What a return address leads to; see {@link Batch} for the replies. An inbox never runs rules. It
 * only stores what it is given, and adds to the agenda.
 */
public interface Inbox {
  /** The width of an answer. */
  int width();

  /** Whether an answer's last column is its proof. */
  default boolean hasProof() {
    return false;
  }

  /**
   * Checks an answer that another node sent. After a continuation it is two answers side by side.
   *
   * @throws MalformedException unless it has this inbox's width, and keeps to the limits
   */
  default void check(Row answer) {
    answer.checkWidth(width());
    Row values = hasProof() ? answer.columns(0, width() - 1) : answer;
    if (!SizeLimits.fits(values, 2 * SizeLimits.ROW_TEXT_BYTES)
        || answer.length() - values.length() > SizeLimits.PROOF_BYTES) {
      throw new MalformedException("an answer is too long");
    }
  }

  void answer(long tag, Row answer);

  default void continued(int sender, long tag, long digest, Row answer) {
    throw new MalformedException("a continued answer to a call that has no continuation");
  }

  default void edge(long parent, long child) {
    throw new MalformedException("an edge of a call that is not traced");
  }

  default void complete(int sender, long tag) {}

  /** This matters only below a negation or an aggregate. */
  default void failed(long tag) {}
}
