package org.peerlog.peer.store.rocks.read;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.peerlog.datalog.store.entry.FactRows;
import org.peerlog.peer.store.rocks.facts.StoredIndex;

/**
 * The keys of a write whose events are too many to hold, for the {@link ChangeFeed}. With them, a
 * night's changes to a large relation leave its files and cached results in use.
 *
 * <p>Invariant: each index that was added has all its key hashes listed, or is unlisted.
 */
public final class WrittenKeys {
  private static final int MOST_KEYS = 1 << 20;

  final Map<StoredIndex, IntList> listed = new HashMap<>();

  /** Any of their keys may have been written. */
  final Set<StoredIndex> unlisted = new HashSet<>();

  private int keys;

  public void add(StoredIndex index, FactRows rows) {
    if (unlisted.contains(index)) {
      return;
    }
    IntList hashes = listed.computeIfAbsent(index, _ -> new IntArrayList());
    keys -= hashes.size();
    if (rows.count() > MOST_KEYS - keys - hashes.size()) {
      listed.remove(index);
      unlisted.add(index);
    } else {
      index.addKeyHashes(rows, hashes);
      keys += hashes.size();
    }
  }
}
