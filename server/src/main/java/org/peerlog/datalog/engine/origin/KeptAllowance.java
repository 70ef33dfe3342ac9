package org.peerlog.datalog.engine.origin;

import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.engine.wire.Pulling;

/**
 * How many records one attempt may take from the kept tables, or add to them. To confirm a record
 * takes more work than to copy it from its giver's cache, and a short walk gains only the rounds
 * and frames that it is spared. See journal/kept-tables-where-they-pay.md.
 *
 * <p>Invariant: a short walk spends no more on records than about one visit to each node would
 * cost, unless that shortens its wait with time that nobody else wants.
 */
final class KeptAllowance {
  /** They take about as much more work as a visit's two frames do. */
  private static final int RECORDS_FOR_A_NODE = 32;

  /** Among a few nodes, visits are full anyway, and only a small walk is spared any. */
  private static final int LEAST_RECORDS = 64;

  private final boolean isAmongFew;
  private long left;

  /** It is asked once, and as late as may be, since a new engine has yet to learn the network. */
  private @Nullable BooleanSupplier mayGoOn;

  /**
   * @param mayGoOn whether this attempt may have any number
   */
  KeptAllowance(int nodes, BooleanSupplier mayGoOn) {
    left = LEAST_RECORDS + (long) RECORDS_FOR_A_NODE * Math.max(0, nodes - Pulling.FEW_NODES);
    isAmongFew = nodes <= Pulling.FEW_NODES;
    this.mayGoOn = mayGoOn;
  }

  boolean hasMore() {
    if (left <= 0 && mayGoOn != null) {
      left = mayGoOn.getAsBoolean() ? Long.MAX_VALUE : 0;
      mayGoOn = null;
    }
    return left > 0;
  }

  /** A walk that outgrows it among a few nodes will visit them all in any case. */
  boolean areGuessesWorthAVisit() {
    return !isAmongFew || hasMore();
  }

  void spend() {
    left--;
  }
}
