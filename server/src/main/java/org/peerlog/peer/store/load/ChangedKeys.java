package org.peerlog.peer.store.load;

import org.jspecify.annotations.Nullable;
import org.peerlog.peer.store.rocks.facts.SortKeys;

/** A relation's stored keys, less some of them, plus some others. */
record ChangedKeys(SortedKeys stored, SortedKeys removed, SortedKeys added) implements SortedKeys {
  @Override
  public byte @Nullable [] peek() {
    return next().peek();
  }

  @Override
  public void advance() {
    next().advance();
  }

  @Override
  public boolean skipTo(byte[] row) {
    boolean isKept = stored.skipTo(row) && !removed.skipTo(row);
    return added.skipTo(row) || isKept;
  }

  private SortedKeys next() {
    while (stored.peek() instanceof byte[] key) {
      if (!removed.skipTo(key)) {
        boolean isFirst =
            !(added.peek() instanceof byte[] other) || SortKeys.compareRows(key, other) < 0;
        return isFirst ? stored : added;
      }
      stored.advance();
    }
    return added;
  }
}
