package org.peerlog.store.rocks;

import org.jspecify.annotations.Nullable;
import org.peerlog.language.ast.Index;
import org.peerlog.store.Lookahead;
import org.peerlog.store.Snapshot;
import org.peerlog.store.cache.table.Prefetcher;
import org.peerlog.store.rocks.cached.HashIndex;
import org.peerlog.value.Value;

/** Looks ahead in the packs that are on the heap. What is only on disk is left there. */
final class CacheLookahead implements Lookahead {
  private final Prefetcher prefetcher = new Prefetcher();
  private @Nullable HashIndex lastPack;
  private @Nullable Value lastLead;

  @Override
  @SuppressWarnings("ReferenceEquality") // It only saves work.
  public void expect(Snapshot snapshot, Index index, Value lead) {
    // One key's facts lie together, whatever their relations.
    if (snapshot instanceof RocksSnapshot rocks
        && rocks.packOf(index) instanceof HashIndex pack
        && (pack != lastPack || lead != lastLead)) {
      pack.expect(lead, prefetcher);
      lastPack = pack;
      lastLead = lead;
    }
  }

  @Override
  public void fetch() {
    prefetcher.run();
    lastPack = null;
  }
}
