package org.peerlog.server.http.exchange;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.concurrent.Semaphore;
import java.util.function.Predicate;
import org.peerlog.datalog.fairness.Asker;
import org.peerlog.datalog.fairness.FairQueue;
import org.peerlog.datalog.fairness.Shares;
import org.peerlog.datalog.fairness.Usage;

/**
 * A few permits, which go by {@link FairQueue} to whoever has lately held them for the least time.
 * No member holds more than half of them, unless there is only one. Safe for many threads.
 */
public final class FairSemaphore {
  private static final long HALF_LIFE_MILLIS = 1000;

  private final int mostForOneMember;

  // Guarded by this.
  private final Usage heldNanos = new Usage(HALF_LIFE_MILLIS);
  private final FairQueue<Permit> waiting = new FairQueue<>(heldNanos);
  private final Shares held = new Shares();
  private int free;

  public FairSemaphore(int permits) {
    free = permits;
    mostForOneMember = Math.max(1, permits / 2);
  }

  /** It is not held yet. */
  public Permit permitFor(Asker asker) {
    return new Permit(asker);
  }

  private synchronized void grant() {
    long now = System.nanoTime();
    Predicate<Asker> hasRoom = asker -> held.ofMember(asker.member()) < mostForOneMember;
    while (free > 0 && waiting.poll(hasRoom, NANOSECONDS.toMillis(now)) instanceof Permit next) {
      free--;
      held.add(next.asker, 1);
      next.isHeld = true;
      next.grantedAt = now;
      next.granted.release();
    }
  }

  /** One request's claim, which one thread may acquire and release many times. */
  public final class Permit implements AutoCloseable {
    private final Asker asker;
    private final Semaphore granted = new Semaphore(0);
    private boolean isHeld;
    private long grantedAt;

    private Permit(Asker asker) {
      this.asker = asker;
    }

    /** Returns false if its turn did not come in time. Close it however this ends. */
    public boolean acquire(long patienceNanos) throws InterruptedException {
      synchronized (FairSemaphore.this) {
        waiting.add(asker, this);
        grant();
      }
      return granted.tryAcquire(patienceNanos, NANOSECONDS);
    }

    /**
     * Makes {@link #acquire} return at once, now or when it is called, perhaps without the permit.
     * The caller must know by other means that it is not to go on. Any thread may call.
     */
    void stopWaiting() {
      granted.release();
    }

    /** Gives up the permit, or its place in the queue, or does nothing. */
    @Override
    public void close() {
      synchronized (FairSemaphore.this) {
        if (!isHeld) {
          waiting.remove(asker, this);
          return;
        }
        long now = System.nanoTime();
        heldNanos.add(asker, now - grantedAt, NANOSECONDS.toMillis(now));
        isHeld = false;
        held.add(asker, -1);
        free++;
        grant();
      }
    }
  }
}
