package org.peerlog.bench.drive;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Does one blocking job for each item, a few at a time. */
public final class Parallel {
  /** A job that yields a count. */
  public interface Job<T> {
    long run(T item) throws Exception;
  }

  private Parallel() {}

  /** Returns the sum of the counts, or throws the first failure. */
  public static <T> long sum(List<T> items, int threads, Job<T> job) throws IOException {
    try (var pool = Executors.newFixedThreadPool(threads)) {
      List<Future<Long>> jobs = items.stream().map(i -> pool.submit(() -> job.run(i))).toList();
      try {
        long sum = 0;
        for (Future<Long> each : jobs) {
          sum += each.get();
        }
        return sum;
      } catch (ExecutionException e) {
        throw new IOException(String.valueOf(e.getCause()), e);
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException();
      } finally {
        pool.shutdownNow();
      }
    }
  }
}
