package org.peerlog.peer.process;

import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Counts one thread's steps, so that another thread can tell slow work from work that hangs. */
public final class Heartbeat {
  private static final ThreadLocal<Heartbeat> OWN = new ThreadLocal<>();

  private final long threadId = Thread.currentThread().threadId();
  private final @Nullable KernelThread kernelThread = KernelThread.current();
  private final AtomicLong beats = new AtomicLong();

  private Heartbeat() {}

  /** From now on, this thread's beats are counted. */
  public static Heartbeat ofThisThread() {
    if (OWN.get() == null) {
      OWN.set(new Heartbeat());
    }
    return OWN.get();
  }

  /** This thread has got a step further. It costs a few nanoseconds. */
  public static void beat() {
    if (OWN.get() instanceof Heartbeat own) {
      own.beats.setRelease(own.beats.getPlain() + 1);
    }
  }

  public long beats() {
    return beats.get();
  }

  public long threadId() {
    return threadId;
  }

  /** Whether the thread has a core or lacks only that. False if the system does not say. */
  public boolean isRunnable() {
    return kernelThread != null && kernelThread.isRunnable();
  }

  /** Whether it waits for another thread, and not for a disk. False if the system does not say. */
  public boolean awaitsAnotherThread() {
    return kernelThread != null && kernelThread.awaitsAnotherThread();
  }
}
