package org.peerlog.http.exchange;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.peerlog.fairness.Asker;

/**
 * A few permits that members, and the tokens of each member, get in turn. A request first queues
 * with its token's other requests, then with its member's, and only then with everyone's. So a
 * thousand waiting requests of one token stand in the last queue as one. No member holds more than
 * half of the permits, unless there is only one.
 */
public final class FairSemaphore {
  private final Semaphore all;

  /** By token and by member, for as long as some {@link Permit} refers to them. */
  private final LoadingCache<Object, Semaphore> shares;

  public FairSemaphore(int permits) {
    all = new Semaphore(permits, true);
    shares =
        Caffeine.newBuilder()
            .weakValues()
            .executor(Runnable::run)
            .build(_ -> new Semaphore(Math.max(1, permits / 2), true));
  }

  /** It is not held yet. */
  public Permit permitFor(Exchange exchange) {
    return permitFor(exchange.asker());
  }

  Permit permitFor(Asker asker) {
    return new Permit(List.of(shares.get(asker), shares.get(asker.member()), all));
  }

  /** One request's claim, which one thread may acquire and release many times. */
  public static final class Permit implements AutoCloseable {
    private final List<Semaphore> queues;
    private int acquired;

    private Permit(List<Semaphore> queues) {
      this.queues = queues;
    }

    public void acquire() throws InterruptedException {
      for (; acquired < queues.size(); acquired++) {
        queues.get(acquired).acquire();
      }
    }

    /** Does nothing if the permit is not held. */
    public void release() {
      while (acquired > 0) {
        queues.get(--acquired).release();
      }
    }

    @Override
    public void close() {
      release();
    }
  }
}
