package org.peerlog.store.rocks;

import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import org.peerlog.store.OpenQuery;
import org.peerlog.store.rocks.database.Database;
import org.peerlog.store.rocks.database.MetadataKeys;

/**
 * The versions that a copy keeps for queries. They are in the database whose versions they name, so
 * they can't outlive its history, and the next entry's sync makes them durable.
 */
final class SavedReaders {
  private static final byte[] PREFIX = MetadataKeys.READER.prefix();

  private SavedReaders() {}

  static void save(Database database, Map<OpenQuery, Long> added, Collection<OpenQuery> dropped) {
    database.writeUnsynced(
        batch -> {
          added.forEach((query, version) -> batch.put(keyOf(query), Database.number(version)));
          dropped.forEach(query -> batch.delete(keyOf(query)));
        });
  }

  static Map<OpenQuery, Long> read(Database database) {
    return database.iterate(
        iterator -> {
          Map<OpenQuery, Long> versions = new LinkedHashMap<>();
          for (iterator.seek(PREFIX); Database.isAt(iterator, PREFIX); iterator.next()) {
            ByteBuffer key = ByteBuffer.wrap(iterator.key()).position(PREFIX.length);
            versions.put(
                new OpenQuery(key.getLong(), key.getInt(), key.getInt()),
                ByteBuffer.wrap(iterator.value()).getLong());
          }
          return versions;
        });
  }

  private static byte[] keyOf(OpenQuery query) {
    return ByteBuffer.allocate(PREFIX.length + Long.BYTES + 2 * Integer.BYTES)
        .put(PREFIX)
        .putLong(query.id())
        .putInt(query.originNode())
        .putInt(query.senderNode())
        .array();
  }
}
