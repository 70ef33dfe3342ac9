package org.peerlog.datalog.engine;

import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.peerlog.datalog.transport.Links;
import org.peerlog.datalog.transport.PerfectLinks;

/** A test's own time and chance. A bug in the engine fails the test. */
abstract class FakeHost implements EngineHost, PerfectLinks {
  private final LongSupplier clockMillis;
  private final RandomGenerator random;

  FakeHost(LongSupplier clockMillis, RandomGenerator random) {
    this.clockMillis = clockMillis;
    this.random = random;
  }

  @Override
  public Links links() {
    return this;
  }

  @Override
  public long nowMillis() {
    return clockMillis.getAsLong();
  }

  @Override
  public long randomLong() {
    return random.nextLong();
  }

  @Override
  public void crashed(long query, RuntimeException error) {
    throw new AssertionError("the engine met a bug", error);
  }
}
