package org.peerlog.peer.mesh.socket;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.SelectableChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.peerlog.peer.process.Failures;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sockets, tasks and timers, for one thread at a time. {@link JobLoop} supplies the threads.
 *
 * <p>Invariant: the loop says that it is asleep before it last looks for work, and whoever adds
 * work looks at that afterwards. So no work is missed, and only waking a sleeper is a system call.
 */
final class EventLoop {
  /** How long tasks may keep the sockets, and so pings, waiting. */
  private static final long TASK_QUANTUM_NANOS = MILLISECONDS.toNanos(2);

  /** With no more sockets than this, most frames are steps of a chain, which must not wait. */
  private static final int FEW_SOCKETS = 32;

  private static final Logger LOG = LoggerFactory.getLogger(EventLoop.class);

  /** What a registered socket belongs to. */
  interface Handler {
    /** Takes the {@link SelectionKey#readyOps}. */
    void ready(int operations);

    void close();
  }

  private record Timer(long dueAt, Runnable task) {}

  private final Selector selector;
  private final WakeBudget wakeBudget = new WakeBudget(System.nanoTime());
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final Queue<Timer> timers = new PriorityQueue<>((a, b) -> Long.signum(a.dueAt - b.dueAt));
  private final DelayedAcks delayedAcks = new DelayedAcks();
  private final AtomicBoolean isAsleep = new AtomicBoolean();
  private final Consumer<SelectionKey> dispatch = this::dispatch;
  private boolean isSelecting;
  private long selectingSince;
  private volatile long sleptNanos;

  EventLoop() {
    try {
      selector = Selector.open();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** From any thread. */
  void execute(Runnable task) {
    tasks.add(task);
    wake();
  }

  /** From any thread. */
  void wake() {
    if (isAsleep.get() && isAsleep.getAndSet(false)) {
      selector.wakeup();
    }
  }

  void after(long nanos, Runnable task) {
    timers.add(new Timer(System.nanoTime() + nanos, task));
  }

  DelayedAcks delayedAcks() {
    return delayedAcks;
  }

  SelectionKey register(SelectableChannel socket, int interest, Handler handler)
      throws ClosedChannelException {
    return socket.register(selector, interest, handler);
  }

  /**
   * Sleeps until there is something to do, and then serves the sockets and the timers.
   *
   * @param idleNanos how long the caller has no work of its own
   */
  void poll(LongSupplier idleNanos) {
    delayedAcks.renew();
    isAsleep.set(true);
    long nanos = tasks.isEmpty() ? idleNanos.getAsLong() : 0;
    if (timers.peek() instanceof Timer first) {
      nanos = Math.min(nanos, first.dueAt - System.nanoTime());
    }
    try {
      if (nanos > 0) {
        isSelecting = true;
        selectingSince = System.nanoTime();
        if (selector.keys().size() > FEW_SOCKETS) {
          LockSupport.parkNanos(wakeBudget.restNanos(selectingSince));
        }
        selector.select(dispatch, Math.ceilDiv(nanos, MILLISECONDS.toNanos(1)));
      } else {
        isAsleep.set(false);
        selector.selectNow(dispatch);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      awake();
    }
    long now = System.nanoTime();
    while (timers.peek() instanceof Timer first && first.dueAt - now < 0) {
      tasks.add(timers.remove().task);
    }
  }

  void runTasks() {
    if (tasks.isEmpty()) {
      return;
    }
    long start = System.nanoTime();
    do {
      try {
        tasks.remove().run();
      } catch (RuntimeException | Error e) {
        Failures.stopIfFatal(e);
        LOG.error("A task of the links failed", e);
      }
    } while (!tasks.isEmpty() && System.nanoTime() - start < TASK_QUANTUM_NANOS);
  }

  /** Runs the tasks that wait, and then closes every socket. */
  void close() {
    for (int waiting = tasks.size(); waiting > 0 && !tasks.isEmpty(); waiting--) {
      runTasks();
    }
    for (SelectionKey key : List.copyOf(selector.keys())) {
      if (key.isValid()) {
        ((Handler) key.attachment()).close();
      }
    }
    try {
      selector.close();
    } catch (IOException e) {
      LOG.warn("The links' selector could not be closed", e);
    }
  }

  /** From any thread. */
  long sleptNanos() {
    return sleptNanos;
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // One thread at a time runs the loop.
  private void awake() {
    isAsleep.set(false);
    if (isSelecting) {
      isSelecting = false;
      sleptNanos += System.nanoTime() - selectingSince;
    }
  }

  private void dispatch(SelectionKey key) {
    awake();
    if (key.isValid()) {
      ((Handler) key.attachment()).ready(key.readyOps());
    }
  }
}
