package org.peerlog.engine.site;

import org.peerlog.value.MalformedException;
import org.peerlog.value.Value;

/**
 * What a {@link ReturnAddress} leads to. Nothing here runs rules: it only stores, and adds to the
 * agenda.
 */
interface Inbox {
  /** The width of an answer. */
  int width();

  /** The array may be reused afterwards. */
  void answer(long tag, Value[] cells, int from);

  default void edge(long parent, long child) {
    throw new MalformedException("an edge of a call that is not traced");
  }

  default void complete(long tag) {}
}
