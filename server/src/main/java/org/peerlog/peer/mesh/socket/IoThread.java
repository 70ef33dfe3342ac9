package org.peerlog.peer.mesh.socket;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import org.peerlog.datalog.transport.Jobs;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An event loop that ticks only while somebody is waiting for something: at rest, it sleeps. */
public final class IoThread implements Executor {
  private static final long TICK_NANOS = MILLISECONDS.toNanos(50);
  private static final Logger LOG = LoggerFactory.getLogger(IoThread.class);

  public interface Watched {
    /** Returns whether it wants another tick. */
    boolean tick(long now);
  }

  private final EventLoop events = new EventLoop();
  private final TlsSocket.Buffers buffers = new TlsSocket.Buffers();
  private final JobLoop loop;

  private final WakingClock clock = new WakingClock(System::nanoTime, 2 * TICK_NANOS);
  private final Set<Watched> watched = new LinkedHashSet<>();
  private boolean ticking;

  public IoThread(String name) {
    loop = new JobLoop(name, events);
  }

  /** From any thread. See {@link Jobs#add}. */
  public Jobs.Waker add(String name, Jobs.Job job) {
    return loop.add(name, job);
  }

  EventLoop events() {
    return events;
  }

  TlsSocket.Buffers buffers() {
    return buffers;
  }

  /** From any thread. After {@link #stop}, the task never runs. */
  @Override
  public void execute(Runnable task) {
    events.execute(task);
  }

  /** Only on this thread. Sockets get their turn first, even with no delay. */
  public void after(long nanos, Runnable task) {
    events.after(nanos, task);
  }

  /** Only on this thread. */
  public long now() {
    return clock.now();
  }

  /** Only on this thread. */
  public void watch(Watched waiter) {
    watched.add(waiter);
    if (!ticking) {
      ticking = true;
      clock.tick(/* anotherIsDue= */ true);
      after(TICK_NANOS, this::tick);
    }
  }

  /** Closes its sockets too. */
  public void stop() {
    loop.stop();
  }

  private void tick() {
    long now = clock.now();
    List<Watched> due = List.copyOf(watched);
    watched.clear();
    for (Watched waiter : due) {
      if (wantsAnother(waiter, now)) {
        watched.add(waiter);
      }
    }
    ticking = !watched.isEmpty();
    clock.tick(ticking);
    if (ticking) {
      after(TICK_NANOS, this::tick);
    }
  }

  /** One waiter's failure must not end the ticks, by which all others notice silence. */
  private static boolean wantsAnother(Watched waiter, long now) {
    try {
      return waiter.tick(now);
    } catch (RuntimeException | StackOverflowError e) {
      LOG.error("A timer of the links failed", e);
      return true;
    }
  }
}
