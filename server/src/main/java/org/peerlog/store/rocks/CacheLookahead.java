package org.peerlog.store.rocks;

import org.peerlog.language.ast.Index;
import org.peerlog.store.Lookahead;
import org.peerlog.store.Snapshot;
import org.peerlog.store.cache.Prefetcher;
import org.peerlog.value.Value;

/** Looks ahead in the fact cache. What is only on disk is left there. */
final class CacheLookahead implements Lookahead {
  private final Prefetcher prefetcher = new Prefetcher();

  @Override
  public void expect(Snapshot snapshot, Index index, Value lead) {
    if (snapshot instanceof RocksSnapshot rocks) {
      rocks.expect(index, lead, prefetcher);
    }
  }

  @Override
  public void fetch() {
    prefetcher.run();
  }
}
