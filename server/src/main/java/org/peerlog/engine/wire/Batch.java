package org.peerlog.engine.wire;

import org.peerlog.value.Value;

/**
 * The entries of a batch, as a receiver: {@link BatchWriter} is one, and {@link BatchReader} feeds
 * one.
 */
public interface Batch {
  /** The binding is the first cells of the array, which the receiver may keep. */
  void call(Subquery subquery, int caller, int callee, long tag, Value[] binding);

  /**
   * An answer on its way to the return address, by way of the peer that its continuation is for.
   * The receiver may keep the array.
   */
  void offer(ReturnAddress address, int callee, long tag, Value[] answer);

  /** The sender may reuse the array. */
  void answer(long inbox, long tag, Value[] cells, int from, int width);

  /** Every answer tagged {@code child} also belongs to {@code parent}. */
  void edge(long inbox, long parent, long child);

  /** Every answer with this tag is in this batch. */
  void complete(long inbox, long tag);
}
