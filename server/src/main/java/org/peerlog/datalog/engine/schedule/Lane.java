package org.peerlog.datalog.engine.schedule;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.fairness.FairQueue;
import org.peerlog.datalog.fairness.Usage;

/**
 * One part of the {@link RunQueue}. The next turn goes to the lane that has been charged least, as
 * in stride scheduling.
 */
abstract sealed class Lane {
  static final Comparator<Job> ORDER =
      Comparator.<Job>comparingLong(job -> job.dueAt).thenComparingLong(job -> job.arrival);

  /** What it is charged for each millisecond. */
  final int price;

  long charged;

  private Lane(int price) {
    this.price = price;
  }

  abstract void add(Job job);

  abstract @Nullable Job poll(long now);

  abstract void removeIf(Predicate<Job> leaves);

  abstract int size();

  /** Serves its sites in one order, whoever asked. */
  static final class InOrder extends Lane {
    final PriorityQueue<Job> sites = new PriorityQueue<>(ORDER);

    InOrder(int price) {
      super(price);
    }

    @Override
    void add(Job job) {
      sites.add(job);
    }

    @Override
    @Nullable Job poll(long now) {
      return sites.poll();
    }

    @Override
    void removeIf(Predicate<Job> leaves) {
      sites.removeIf(leaves);
    }

    @Override
    int size() {
      return sites.size();
    }
  }

  /** Serves the asker that has had least, and keeps the order only among that asker's sites. */
  static final class ByAsker extends Lane {
    final FairQueue<Job> sites;

    ByAsker(int price, Usage usage) {
      super(price);
      sites = new FairQueue<>(usage, () -> new PriorityQueue<>(ORDER));
    }

    @Override
    void add(Job job) {
      sites.add(job.asker, job);
    }

    @Override
    @Nullable Job poll(long now) {
      return sites.poll(now);
    }

    @Override
    void removeIf(Predicate<Job> leaves) {
      sites.removeIf(leaves);
    }

    @Override
    int size() {
      return sites.size();
    }
  }
}
