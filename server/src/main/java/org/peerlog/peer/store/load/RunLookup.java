package org.peerlog.peer.store.load;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.peer.store.rocks.facts.SortKeys;

/** Looks keys up in a run, in any order. Rising order is the fastest. */
final class RunLookup {
  private static final int PAGE_BYTES = 16 << 10;

  private final Run run;
  private final Runnable pause;
  private SortedKeys reader;

  /** The reader has passed no key that comes after this one. */
  private byte @Nullable [] passed;

  private byte @Nullable [] lastPrefix;
  private List<byte[]> lastPage = List.of();

  RunLookup(Run run, Runnable pause) {
    this.run = run;
    this.pause = pause;
    this.reader = run.read(pause);
  }

  /**
   * Some of the keys that start with a prefix; none after the last.
   *
   * @param prefix from {@link SortKeys#leading}, or empty
   * @param after the last key of the page before, if there was one
   */
  List<byte[]> page(byte[] prefix, byte @Nullable [] after) {
    if (after != null) {
      return read(prefix, after, /* skipsFirst= */ true);
    }
    if (!Arrays.equals(prefix, lastPrefix)) {
      lastPage = read(prefix, RowCursor.firstWith(prefix), /* skipsFirst= */ false);
      lastPrefix = prefix;
    }
    return lastPage;
  }

  /** Whether another page may follow that one. */
  static boolean isFull(List<byte[]> page) {
    return page.stream().mapToLong(key -> key.length).sum() >= PAGE_BYTES;
  }

  private List<byte[]> read(byte[] prefix, byte[] from, boolean skipsFirst) {
    if (passed != null && SortKeys.compareRows(from, passed) < (skipsFirst ? 0 : 1)) {
      reader = run.read(pause);
    }
    passed = from;
    if (reader.skipTo(from) && skipsFirst) {
      reader.advance();
    }
    List<byte[]> page = new ArrayList<>();
    int bytes = 0;
    while (bytes < PAGE_BYTES && reader.peek() instanceof byte[] key && startsWith(key, prefix)) {
      page.add(key);
      bytes += key.length;
      passed = key;
      reader.advance();
    }
    return page;
  }

  private static boolean startsWith(byte[] key, byte[] prefix) {
    return key.length >= prefix.length
        && Arrays.equals(key, 0, prefix.length, prefix, 0, prefix.length);
  }
}
