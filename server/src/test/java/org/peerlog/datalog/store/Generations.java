package org.peerlog.datalog.store;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import java.util.concurrent.atomic.AtomicLong;

/** Gives fake snapshots their {@link Snapshot#generation}. */
public final class Generations {
  private static final AtomicLong LAST = new AtomicLong();
  private static final LoadingCache<Object, Long> BY_IDENTITY =
      Caffeine.newBuilder().weakKeys().executor(Runnable::run).build(_ -> LAST.incrementAndGet());

  private Generations() {}

  /** The same number for the very same object, and a different one for any other. */
  public static long of(Object identity) {
    return BY_IDENTITY.get(identity);
  }
}
