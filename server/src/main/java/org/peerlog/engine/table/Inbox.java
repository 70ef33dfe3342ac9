package org.peerlog.engine.table;

import org.peerlog.engine.wire.Batch;
import org.peerlog.value.MalformedException;
import org.peerlog.value.Row;

/**
 * What a return address leads to; see {@link Batch} for the replies. An inbox never runs rules. It
 * only stores what it is given, and adds to the agenda.
 */
public interface Inbox {
  /** The width of an answer. */
  int width();

  void answer(long tag, Row answer);

  /** Whether an answer may come from that node, given that it knows the tag. */
  default boolean accepts(int sender, Row answer) {
    return true;
  }

  default void edge(long parent, long child) {
    throw new MalformedException("an edge of a call that is not traced");
  }

  default void complete(int sender, long tag) {}
}
