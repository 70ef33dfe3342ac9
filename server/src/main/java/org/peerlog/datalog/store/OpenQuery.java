package org.peerlog.datalog.store;

import java.util.Comparator;

/**
 * A query that has read one of a peer's copies.
 *
 * @param id chosen by its origin, so two origins may use the same
 * @param originNode as its terms say, in which any member can name any node
 * @param senderNode the node that first brought it to that copy's node
 */
public record OpenQuery(long id, int originNode, int senderNode) implements Comparable<OpenQuery> {
  private static final Comparator<OpenQuery> ORDER =
      Comparator.comparingLong(OpenQuery::id)
          .thenComparingInt(OpenQuery::originNode)
          .thenComparingInt(OpenQuery::senderNode);

  /** A hash map needs this to stay fast if a member chooses ids that collide. */
  @Override
  public int compareTo(OpenQuery other) {
    return ORDER.compare(this, other);
  }
}
