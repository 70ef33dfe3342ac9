package org.peerlog.acceptance.faults.load;

import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;

/** Waits for things to happen. The limit is for a slow, busy machine: it is no measure of speed. */
public final class Patience {
  private static final Duration LIMIT = Duration.ofMinutes(2);
  private static final Duration BETWEEN_TRIES = Duration.ofMillis(100);

  /** An exception counts as "not yet". */
  public interface Condition {
    boolean holds() throws IOException;
  }

  public interface Task<T> {
    void run(T subject) throws IOException;
  }

  private Patience() {}

  public static void until(String what, Condition condition) {
    long start = System.nanoTime();
    String problem = "";
    while (System.nanoTime() - start < LIMIT.toNanos()) {
      try {
        if (condition.holds()) {
          return;
        }
      } catch (IOException e) {
        problem = ": " + e.getMessage();
      }
      pause(BETWEEN_TRIES);
    }
    throw new StalledException(
        "waited %d s in vain until %s%s".formatted(LIMIT.toSeconds(), what, problem));
  }

  public static void pause(Duration time) {
    long end = System.nanoTime() + time.toNanos();
    for (long left = time.toNanos(); left > 0; left = end - System.nanoTime()) {
      LockSupport.parkNanos(left);
    }
  }

  /** Runs the task for all subjects at once, and waits for every one. */
  public static <T> void forAll(Collection<T> subjects, Task<T> task) {
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<T> done :
          subjects.stream()
              .map(
                  subject ->
                      threads.submit(
                          () -> {
                            task.run(subject);
                            return subject;
                          }))
              .toList()) {
        done.get();
      }
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException cause
          ? cause
          : new StalledException(String.valueOf(e.getCause()));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException(e);
    }
  }
}
