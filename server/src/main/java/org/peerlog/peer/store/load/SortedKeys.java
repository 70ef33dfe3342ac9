package org.peerlog.peer.store.load;

import org.jspecify.annotations.Nullable;
import org.peerlog.peer.store.rocks.database.MetadataKeys;
import org.peerlog.peer.store.rocks.facts.SortKeys;

/** A stream of {@link SortKeys sort keys}, in rising order. */
interface SortedKeys {
  @SuppressWarnings("MutablePublicArray") // It is empty.
  byte[] EVERY_KEY = {};

  /** The next key, without taking it; null at the end. */
  byte @Nullable [] peek();

  /** The same, if it starts with these bytes. The keys before all such must have been taken. */
  default byte @Nullable [] peekIn(byte[] prefix) {
    return peek() instanceof byte[] key && MetadataKeys.startsWith(key, prefix) ? key : null;
  }

  /** Takes the key that {@link #peek} has given. */
  void advance();

  /** Takes the keys of all the rows before this one, and says whether it is next. */
  default boolean skipTo(byte[] row) {
    for (byte[] key = peek(); key != null; key = peek()) {
      int order = SortKeys.compareRows(key, row);
      if (order >= 0) {
        return order == 0;
      }
      advance();
    }
    return false;
  }

  /** Takes the next key, which is this one, and all that repeat its row. */
  default void skipRow(byte[] row) {
    do {
      advance();
    } while (peek() instanceof byte[] key && SortKeys.compareRows(key, row) == 0);
  }
}
