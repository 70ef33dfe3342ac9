package org.peerlog.engine;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.peerlog.fairness.FairQueue;
import org.peerlog.fairness.Usage;

/**
 * One part of the {@link RunQueue}. The next turn goes to the lane that has been charged least, as
 * in stride scheduling.
 */
abstract sealed class Lane {
  static final Comparator<SiteSlot> ORDER =
      Comparator.<SiteSlot>comparingLong(slot -> slot.dueAt)
          .thenComparingLong(slot -> slot.arrival);

  /** What it is charged for each millisecond. */
  final int price;

  long charged;

  private Lane(int price) {
    this.price = price;
  }

  abstract void add(SiteSlot slot);

  abstract @Nullable SiteSlot poll(long now);

  abstract void removeIf(Predicate<SiteSlot> leaves);

  abstract int size();

  /** Serves its sites in one order, whoever asked. */
  static final class InOrder extends Lane {
    final PriorityQueue<SiteSlot> sites = new PriorityQueue<>(ORDER);

    InOrder(int price) {
      super(price);
    }

    @Override
    void add(SiteSlot slot) {
      sites.add(slot);
    }

    @Override
    @Nullable SiteSlot poll(long now) {
      return sites.poll();
    }

    @Override
    void removeIf(Predicate<SiteSlot> leaves) {
      sites.removeIf(leaves);
    }

    @Override
    int size() {
      return sites.size();
    }
  }

  /** Serves the asker that has had least, and keeps the order only among that asker's sites. */
  static final class ByAsker extends Lane {
    final FairQueue<SiteSlot> sites;

    ByAsker(int price, Usage usage) {
      super(price);
      sites = new FairQueue<>(usage, () -> new PriorityQueue<>(ORDER));
    }

    @Override
    void add(SiteSlot slot) {
      sites.add(slot.asker, slot);
    }

    @Override
    @Nullable SiteSlot poll(long now) {
      return sites.poll(now);
    }

    @Override
    void removeIf(Predicate<SiteSlot> leaves) {
      sites.removeIf(leaves);
    }

    @Override
    int size() {
      return sites.size();
    }
  }
}
