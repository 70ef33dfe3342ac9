package org.peerlog.peer.replication;

import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.peerlog.datalog.store.Entry;
import org.peerlog.datalog.store.FactHasher;
import org.peerlog.datalog.store.Part;
import org.peerlog.datalog.store.Store;
import org.peerlog.datalog.store.SumScan;
import org.peerlog.datalog.value.MalformedException;

/**
 * Works out a store's sum under a key that did not make its last code. That reads every fact, so it
 * goes in steps, and follows the writes that are made between them.
 *
 * <p>Invariant: it is shown each entry and part before the store takes that.
 */
final class KeyChange implements AutoCloseable {
  final CodeKey key;

  private final Store store;
  private final FactHasher hasher;
  private final SumScan scan;
  private long changeSinceStart;

  KeyChange(CodeKey key, Store store) {
    this.key = key;
    this.store = store;
    hasher = EntryCodes.hasher(key);
    long start = store.lastVersion();
    scan = store.scanSums(hasher, version -> version > start ? 1 : 0);
  }

  /** Returns whether more is left to read. */
  boolean advance() {
    return read(scan::advance);
  }

  /** As many of them as {@link Store#changesOfSum} covers. */
  void follow(List<Entry> entries) {
    changeSinceStart += Arrays.stream(store.changesOfSum(entries, hasher)).sum();
  }

  /** Its entry must follow, or the end of the epoch. */
  void follow(Part part) {
    changeSinceStart += store.changeOfSum(part, hasher);
  }

  /** Reads the rest, and returns the sum of the store's last version. */
  int finish() {
    return read(scan::finish).stream()
        .mapToInt(atStart -> (int) (atStart + changeSinceStart))
        .findAny()
        .orElse(EntryCodes.NO_SUM);
  }

  /** A scan only reports damage. The store must stop for it, or each epoch would end there. */
  private <T> T read(Supplier<T> step) {
    try {
      return step.get();
    } catch (MalformedException unreadable) {
      store.verifyFacts();
      throw unreadable;
    }
  }

  @Override
  public void close() {
    scan.close();
  }
}
