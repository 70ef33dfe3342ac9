package org.peerlog.datalog.store;

import java.util.OptionalLong;

/**
 * Reads a store once, a little at a time, for the {@linkplain Contents#sum sums} of many versions.
 * It sees the store as it was at its start, so writes may go on between its steps.
 */
public interface SumScan extends AutoCloseable {
  /** Reads for some milliseconds, and returns whether more is left. */
  boolean advance();

  /**
   * Reads the rest, and returns each version's sum times its weight, added up.
   *
   * @return empty if two indexes of one relation disagree
   */
  OptionalLong finish();

  @Override
  void close();
}
