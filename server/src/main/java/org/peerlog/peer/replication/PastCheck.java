package org.peerlog.peer.replication;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import org.peerlog.datalog.store.Contents;
import org.peerlog.datalog.store.SumScan;
import org.peerlog.peer.replication.CodeLedger.Code;

/**
 * Holds a checkpoint to the code of its last version, and to every earlier code in this node's
 * {@link CodeLedger}. Each version gets a weight that its sender can't know, so the weighted sums
 * of all agree only if each sum does, and the facts are read once for each key.
 *
 * <p>Invariant: only codes of the checkpoint's own history count. Those are the ones up to the last
 * whose place it has, since the ledger is of one log.
 */
final class PastCheck {
  private final Contents arrived;
  private final EntryCodes codes;
  private final long seed;
  private final Map<CodeKey, Weights> byKey = new HashMap<>();
  private long lastShared;

  PastCheck(Contents arrived, EntryCodes codes, long seed) {
    this.arrived = arrived;
    this.codes = codes;
    this.seed = seed;
  }

  /**
   * @param last a code of a known key, for the checkpoint's last version
   */
  boolean passes(CodeLedger ledger, Code last) {
    ledger.forEach(code -> lastShared = code.place().isIn(arrived) ? version(code) : lastShared);
    LongPredicate isReadable = arrived.readableVersions();
    ledger.forEach(
        code -> {
          long version = version(code);
          if (version <= lastShared && version < version(last) && isReadable.test(version)) {
            expect(code);
          }
        });
    expect(last);
    return byKey.entrySet().stream().allMatch(each -> each.getValue().fit(each.getKey()));
  }

  private void expect(Code code) {
    if (codes.keyOf(code.place(), code.mac()) instanceof CodeKey key
        && EntryCodes.hasSum(key, code.place(), code.mac())) {
      byKey
          .computeIfAbsent(key, _ -> new Weights())
          .add(version(code), EntryCodes.sumIn(key, code.place(), code.mac()));
    }
  }

  private static long version(Code code) {
    return code.place().version();
  }

  /** A version's weight is a step of this, so those of a run of versions add up at once. */
  private long level(long version) {
    return HashCommon.murmurHash3(version ^ seed) << 1 | (version & 1); // Each step is odd.
  }

  /** The versions whose codes one key has made. */
  private final class Weights {
    private record Run(long until, long weightBefore) {}

    /** By first version. */
    private final NavigableMap<Long, Run> runs = new TreeMap<>();

    private long expected;

    /** In rising order. */
    void add(long version, int sum) {
      if (runs.lastEntry() instanceof Map.Entry<Long, Run> run && run.getValue().until == version) {
        runs.put(run.getKey(), new Run(version + 1, run.getValue().weightBefore));
      } else {
        runs.put(version, new Run(version + 1, before(version)));
      }
      expected += (level(version + 1) - level(version)) * sum;
    }

    long before(long version) {
      return runs.floorEntry(version) instanceof Map.Entry<Long, Run> run
          ? run.getValue().weightBefore
              + level(Math.min(version, run.getValue().until))
              - level(run.getKey())
          : 0;
    }

    boolean fit(CodeKey key) {
      try (SumScan scan = arrived.scanSums(EntryCodes.hasher(key), this::before)) {
        OptionalLong found = scan.finish();
        return found.isPresent() && (int) found.getAsLong() == (int) expected;
      }
    }
  }
}
