package org.peerlog.peer.store.load;

import org.jspecify.annotations.Nullable;
import org.peerlog.peer.store.rocks.facts.SortKeys;

/** A relation's stored keys, less some of them, plus some others. */
final class ChangedKeys implements SortedKeys {
  private final SortedKeys stored;
  private final SortedKeys removed;
  private final SortedKeys added;

  /** Of the key that was last peeked at. */
  private SortedKeys source;

  ChangedKeys(SortedKeys stored, SortedKeys removed, SortedKeys added) {
    this.stored = stored;
    this.removed = removed;
    this.added = added;
    this.source = added;
  }

  @Override
  public byte @Nullable [] peek() {
    return peekIn(EVERY_KEY);
  }

  @Override
  public byte @Nullable [] peekIn(byte[] prefix) {
    byte[] kept = stored.peekIn(prefix);
    for (; kept != null && removed.skipTo(kept); kept = stored.peekIn(prefix)) {
      stored.advance();
    }
    byte[] other = added.peekIn(prefix);
    boolean isKeptFirst = kept != null && (other == null || SortKeys.compareRows(kept, other) < 0);
    source = isKeptFirst ? stored : added;
    return isKeptFirst ? kept : other;
  }

  @Override
  public void advance() {
    source.advance();
  }

  @Override
  public boolean skipTo(byte[] row) {
    boolean isKept = stored.skipTo(row) && !removed.skipTo(row);
    return added.skipTo(row) || isKept;
  }
}
