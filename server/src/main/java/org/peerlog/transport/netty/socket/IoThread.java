package org.peerlog.transport.netty.socket;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.EventLoop;
import io.netty.channel.IoHandlerFactory;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import org.peerlog.transport.Jobs;

/** An event loop that ticks only while somebody is waiting for something: at rest, it sleeps. */
// Netty logs a task that fails, so nobody needs the futures of tasks.
@SuppressWarnings("FutureReturnValueIgnored")
public final class IoThread implements Executor {
  private static final long TICK_NANOS = MILLISECONDS.toNanos(50);

  public interface Watched {
    /** Returns whether it wants another tick. */
    boolean tick(long now);
  }

  private final JobLoop loop;
  private final WakingClock clock = new WakingClock(System::nanoTime, 2 * TICK_NANOS);
  private final Set<Watched> watched = new LinkedHashSet<>();
  private boolean ticking;

  public IoThread(String name, IoHandlerFactory handlers) {
    loop = new JobLoop(name, handlers);
  }

  /** From any thread. See {@link Jobs#add}. */
  public Jobs.Waker add(String name, Jobs.Job job) {
    return loop.add(name, job);
  }

  public EventLoop loop() {
    return loop;
  }

  /** From any thread. After {@link #stop}, the task is dropped. */
  @Override
  public void execute(Runnable task) {
    try {
      loop.execute(task);
    } catch (RejectedExecutionException stopped) {
      // Nobody is left to hear of it.
    }
  }

  /** Only on this thread. Sockets get their turn first, even with no delay. */
  public void after(long nanos, Runnable task) {
    if (!loop.isShuttingDown()) {
      loop.schedule(task, nanos, NANOSECONDS);
    }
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

  /** Closes its channels too. */
  public void stop() {
    loop.shutdownGracefully(0, 1000, MILLISECONDS).awaitUninterruptibly(3000);
  }

  private void tick() {
    long now = clock.now();
    List<Watched> due = List.copyOf(watched);
    watched.clear();
    for (Watched waiter : due) {
      if (waiter.tick(now)) {
        watched.add(waiter);
      }
    }
    ticking = !watched.isEmpty();
    clock.tick(ticking);
    if (ticking) {
      after(TICK_NANOS, this::tick);
    }
  }
}
