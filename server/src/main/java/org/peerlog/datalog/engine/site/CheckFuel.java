package org.peerlog.datalog.engine.site;

import org.peerlog.datalog.memory.Fuel;
import org.peerlog.datalog.memory.MemoryLimitException;

/**
 * What one check may spend on plans and built-in functions. The query may never call that peer, so
 * it is far less than a call may spend.
 */
final class CheckFuel implements Fuel.Payer {
  private long stepsLeft = 250_000;
  private long bytesLeft = 1 << 20;

  @Override
  public void pay(long steps, long bytes) {
    stepsLeft -= steps;
    bytesLeft -= bytes;
    if (stepsLeft < 0 || bytesLeft < 0) {
      throw MemoryLimitException.outOfFuel();
    }
  }
}
