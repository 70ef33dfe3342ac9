package org.peerlog.datalog.store;

import java.util.OptionalLong;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;

/** The latest state of a store, or of a checkpoint that is about to replace it. */
public interface Contents {
  /** The version of the last entry that is synced; 0 if there is none. */
  long lastVersion();

  /** The {@link Entry#mac} of the last entry; 0 if there is none. */
  long lastMac();

  /**
   * The epoch of an entry, also if it has been trimmed from the log; 0 for version 0.
   *
   * @param version at most {@link #lastVersion}
   */
  long epochAt(long version);

  /**
   * The sum of the hashes of the rules, and of each fact that holds. It reads every index.
   *
   * @return empty if two indexes of one relation disagree
   */
  OptionalLong sum(FactHasher hasher);

  /** Those at which a query would be answered, as things stand now. */
  LongPredicate readableVersions();

  /**
   * @param weightBefore the weights of all versions before one, added up. Only a {@linkplain
   *     #readableVersions readable} version may have any.
   */
  SumScan scanSums(FactHasher hasher, LongUnaryOperator weightBefore);
}
