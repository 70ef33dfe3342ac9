package org.peerlog.peer.store.rocks;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.peerlog.datalog.store.OpenQuery;
import org.peerlog.datalog.store.ReaderLoss;
import org.peerlog.peer.store.rocks.database.AtomicWrite;
import org.peerlog.peer.store.rocks.database.Database;
import org.peerlog.peer.store.rocks.database.MetadataKeys;

/**
 * The versions that a copy keeps for queries. They are in the database whose versions they name, so
 * they can't outlive its history, and the next entry's sync makes them durable.
 */
final class SavedReaders {
  private static final byte[] PREFIX = MetadataKeys.READER.prefix();
  private static final int LOSS_BYTES = 1 + Integer.BYTES + 2 * Long.BYTES;

  private static final int MOST_WAITING = 8;

  private record Change(Map<OpenQuery, Long> added, Collection<OpenQuery> dropped) {}

  private final Database database;
  private final List<Change> waiting = new ArrayList<>();

  SavedReaders(Database database) {
    this.database = database;
  }

  void save(Map<OpenQuery, Long> added, Collection<OpenQuery> dropped, boolean mayWaitForEntry) {
    waiting.add(new Change(added, dropped));
    if (!mayWaitForEntry || waiting.size() > MOST_WAITING) {
      database.writeUnsynced(this::writeTo);
    }
  }

  /** If the batch is not written the store stops, so these need not wait any longer. */
  void writeTo(AtomicWrite batch) {
    for (Change change : waiting) {
      change.added.forEach((query, version) -> batch.put(keyOf(query), Database.number(version)));
      change.dropped.forEach(query -> batch.delete(keyOf(query)));
    }
    waiting.clear();
  }

  Map<OpenQuery, Long> read() {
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

  void saveLosses(List<ReaderLoss> losses) {
    ByteBuffer out = ByteBuffer.allocate(LOSS_BYTES * losses.size());
    for (ReaderLoss loss : losses) {
      out.put((byte) (loss.isOwn() ? 1 : 0)).putInt(loss.originNode());
      out.putLong(loss.millis()).putLong(loss.version());
    }
    database.writeUnsynced(batch -> batch.put(MetadataKeys.READER_LOSSES.prefix(), out.array()));
  }

  List<ReaderLoss> readLosses() {
    List<ReaderLoss> losses = new ArrayList<>();
    if (database.get(MetadataKeys.READER_LOSSES.prefix()) instanceof byte[] saved) {
      for (ByteBuffer in = ByteBuffer.wrap(saved); in.remaining() >= LOSS_BYTES; ) {
        losses.add(new ReaderLoss(in.get() == 1, in.getInt(), in.getLong(), in.getLong()));
      }
    }
    return losses;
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
