package org.peerlog.peer.store.rocks;

import java.util.LinkedHashMap;
import java.util.Map;
import org.peerlog.peer.store.rocks.database.Database;
import org.peerlog.peer.store.rocks.database.MetadataKeys;
import org.peerlog.peer.store.rocks.facts.Scan;
import org.peerlog.peer.store.rocks.facts.StoredIndex;

/**
 * Counts facts. Writes are blind, so no count is kept: a small relation is counted exactly, and a
 * large one is estimated from the disk space that its first facts take.
 */
final class RelationSizes {
  private static final int MOST_PAGES = Math.ceilDiv(1 << 17, Scan.FACTS_READ);

  private RelationSizes() {}

  static Map<String, Long> of(StoreState state) {
    long version = state.progress().lastVersion();
    Map<String, Long> sizes = new LinkedHashMap<>();
    for (StoredIndex index : state.catalog().at(version).indexes()) {
      sizes.computeIfAbsent(index.relation(), _ -> count(state.database(), index, version));
    }
    return sizes;
  }

  private static long count(Database database, StoredIndex index, long version) {
    byte[] start = MetadataKeys.space(index.id());
    byte[] from = start;
    long facts = 0;
    for (int page = 0; page < MOST_PAGES; page++) {
      Scan scan = Scan.of(database, index, start, from, version);
      facts += scan.events().size();
      from = scan.resume();
      if (from == null) {
        return facts;
      }
    }
    double counted = Math.max(1, database.bytesBetween(start, from));
    return (long)
        (facts
            * Math.max(
                1, database.bytesBetween(start, MetadataKeys.space(index.id() + 1)) / counted));
  }
}
