package org.peerlog.datalog.engine.origin;

import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.function.IntConsumer;
import org.peerlog.datalog.engine.wire.Message;

/**
 * Where a query may have read versions that its origin has not heard of. The queries of a {@link
 * org.peerlog.datalog.engine.api.Queries.Series} share one, so each is to the copies like a retry
 * of the last.
 */
public final class Readings {
  final TriedRoutes triedRoutes = new TriedRoutes();

  /** The nodes that keep those versions for a later attempt, until told that it is over. */
  final IntSet keepers = new IntLinkedOpenHashSet(0);

  final boolean isOfSeries;

  public Readings(boolean isOfSeries) {
    this.isOfSeries = isOfSeries;
  }

  public void addKeeper(int node) {
    keepers.add(node);
  }

  /**
   * No attempt will follow.
   *
   * @param sent is told the size of each frame
   */
  public void release(CoordinatorContext context, long query, IntConsumer sent) {
    for (int node : keepers) {
      if (!context.health().isLost(node)) {
        sent.accept(context.send(node, new Message.Finish(query, /* attempt= */ 0)));
      }
    }
  }
}
