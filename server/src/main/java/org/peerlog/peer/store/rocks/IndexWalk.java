package org.peerlog.peer.store.rocks;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.peerlog.peer.store.rocks.database.Database;
import org.peerlog.peer.store.rocks.database.MetadataKeys;
import org.peerlog.peer.store.rocks.database.Moment;
import org.peerlog.peer.store.rocks.facts.StoredIndex;

/**
 * Every index of a database's readable schemas, by id. A later schema's new indexes have higher ids
 * than all earlier ones, so only one schema is in memory at a time.
 */
final class IndexWalk {
  private final Moment moment;
  private final Queue<StoredIndex> waiting = new ArrayDeque<>();
  private long nextVersion;
  private int nextId;

  IndexWalk(Moment moment) {
    this.moment = moment;
  }

  /** Null after the last. */
  @Nullable StoredIndex next() {
    return moment.<@Nullable StoredIndex>iterate(
        iterator -> {
          iterator.seek(MetadataKeys.SCHEMA.at(nextVersion));
          while (waiting.isEmpty() && Database.isAt(iterator, MetadataKeys.SCHEMA.prefix())) {
            long version = MetadataKeys.version(iterator.key());
            if (Schema.decodeIfReadable(version, iterator.value()) instanceof Schema schema) {
              schema.indexes().stream()
                  .filter(index -> index.id() >= nextId)
                  .sorted(Comparator.comparingInt(StoredIndex::id))
                  .forEach(waiting::add);
              nextId = schema.nextId();
            }
            nextVersion = version + 1;
            iterator.next();
          }
          return waiting.poll();
        });
  }
}
