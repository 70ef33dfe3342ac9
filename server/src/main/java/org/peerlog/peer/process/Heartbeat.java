package org.peerlog.peer.process;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Counts one thread's steps, so that another thread can tell slow work from work that hangs. */
public final class Heartbeat {
  private static final ThreadLocal<Heartbeat> OWN = new ThreadLocal<>();

  private final long threadId = Thread.currentThread().threadId();
  private final @Nullable Path kernelState = findKernelState();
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
    if (kernelState == null) {
      return false;
    }
    try {
      String line = Files.readString(kernelState, ISO_8859_1);
      return line.startsWith(") R", line.lastIndexOf(')'));
    } catch (IOException _) {
      return false;
    }
  }

  private static @Nullable Path findKernelState() {
    try {
      return Path.of("/proc/thread-self/stat").toRealPath();
    } catch (IOException _) {
      return null;
    }
  }
}
