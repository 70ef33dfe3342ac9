package org.peerlog.peer.store.rocks;

import java.util.Arrays;
import java.util.Collection;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.store.Entry;
import org.peerlog.datalog.store.Part;
import org.peerlog.datalog.store.entry.Change;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.peer.store.rocks.database.AtomicWrite;
import org.peerlog.peer.store.rocks.database.Database;
import org.peerlog.peer.store.rocks.database.MetadataKeys;
import org.peerlog.peer.store.rocks.facts.EventEraser;
import org.peerlog.peer.store.rocks.facts.StoredIndex;

/**
 * The {@link Part parts} that a database holds of its next version. Their events are in the indexes
 * already, where no reader sees them, since none may ask for that version. Used in the store's
 * turn.
 *
 * <p>Invariant: a record lists every index that may have such events. It is written with them, and
 * deleted either with their entry or after the last has been erased. So whatever a crash leaves can
 * be undone, without the log, before the version is given to another write.
 */
final class UnfinishedWrite {
  private final Database database;
  private final Set<Integer> indexIds = new ConcurrentSkipListSet<>();

  /** Without its payload. Null after a restart, since parts that were not synced may be lost. */
  private @Nullable Part last;

  UnfinishedWrite(Database database) {
    this.database = database;
    if (database.get(MetadataKeys.UNFINISHED.prefix()) instanceof byte[] record) {
      for (var in = new ByteReader(record); in.remaining() > 0; ) {
        indexIds.add(in.getInt());
      }
    }
  }

  /** Any thread may call. */
  boolean isEmpty() {
    return indexIds.isEmpty();
  }

  boolean isContinuedBy(Part part) {
    return last != null
        && last.version() == part.version()
        && last.epoch() == part.epoch()
        && last.index() + 1 == part.index();
  }

  boolean isFinishedBy(Entry entry) {
    return last != null
        && last.version() == entry.version()
        && last.epoch() == entry.epoch()
        && Arrays.equals(entry.payload(), new Change.Parts().encode());
  }

  /** If the batch is not written the store stops, so nothing here needs undoing. */
  void add(AtomicWrite batch, Part part, Collection<StoredIndex> indexes) {
    indexes.forEach(index -> indexIds.add(index.id()));
    var record = new ByteWriter(16);
    indexIds.forEach(record::putVarint);
    batch.put(MetadataKeys.UNFINISHED.prefix(), record.toArray());
    last = new Part(part.version(), part.epoch(), part.index(), new byte[0]);
  }

  void finish(AtomicWrite batch) {
    batch.delete(MetadataKeys.UNFINISHED.prefix());
    indexIds.clear();
    last = null;
  }

  /** Reads every index that the parts reached. It may be cut off anywhere, and be run again. */
  void erase(long lastVersion, AppendBudget budget) {
    last = null;
    if (indexIds.isEmpty()) {
      return;
    }
    for (int id : indexIds) {
      for (byte[] from = MetadataKeys.space(id); from != null; ) {
        budget.checkWanted();
        from = EventEraser.eraseAfter(database, id, from, lastVersion);
      }
    }
    database.write(this::finish);
  }
}
