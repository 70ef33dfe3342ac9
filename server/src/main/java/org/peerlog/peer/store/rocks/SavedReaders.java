package org.peerlog.peer.store.rocks;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.peerlog.datalog.store.OpenQuery;
import org.peerlog.datalog.store.ReaderLoss;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.peer.store.rocks.database.AtomicWrite;
import org.peerlog.peer.store.rocks.database.Database;
import org.peerlog.peer.store.rocks.database.MetadataKeys;

/**
 * The versions that a copy keeps for queries. They are in the database whose versions they name, so
 * they can't outlive its history, and the next entry's sync makes them durable. A write meets
 * dozens of queries, so their changes share a record. Now and then one record replaces all.
 *
 * <pre>
 * record = (count, (query, version)..., count of dropped, query...)...
 * </pre>
 *
 * <p>Invariant: release 0.3.0, which can't read these records, finds that it has lost all readers.
 */
final class SavedReaders {
  private static final byte[] PREFIX = MetadataKeys.READERS.prefix();
  private static final byte[] OLD_PREFIX = MetadataKeys.READER.prefix();
  private static final int LOSS_BYTES = 1 + Integer.BYTES + 2 * Long.BYTES;
  private static final int MOST_WAITING_BYTES = 64 << 10;
  private static final int FEWEST_BYTES_TO_REWRITE = 16 << 10;

  /** Reading and deleting a record cost about as much as so many of its bytes. */
  private static final int RECORD_BYTES = 256;

  /** Release 0.3.0 dates these at its own start. */
  private static final List<ReaderLoss> FOR_EARLIER_RELEASE =
      List.of(
          new ReaderLoss(true, ReaderLoss.ANY_ORIGIN, Long.MAX_VALUE, 0),
          new ReaderLoss(false, ReaderLoss.ANY_ORIGIN, Long.MAX_VALUE, 0));

  private final Database database;
  private ByteWriter waiting = new ByteWriter(0);

  /** How much may be added before the records are replaced. The first change replaces them. */
  private long roomBytes;

  /** Those before it have been deleted. */
  private long firstNumber;

  private long nextNumber;

  SavedReaders(Database database) {
    this.database = database;
  }

  void save(Map<OpenQuery, Long> added, Collection<OpenQuery> dropped, boolean mayWaitForEntry) {
    encode(added, dropped, waiting);
    if (!mayWaitForEntry || waiting.size() > MOST_WAITING_BYTES) {
      database.writeUnsynced(this::writeTo);
    }
  }

  /** If the batch is not written the store stops, so these need not wait any longer. */
  void writeTo(AtomicWrite batch) {
    if (waiting.size() == 0) {
      return;
    }
    byte[] record = waiting.toArray();
    waiting = new ByteWriter(0);
    roomBytes -= RECORD_BYTES + record.length;
    if (roomBytes < 0) {
      Map<OpenQuery, Long> versions = read(batch::delete);
      replay(record, versions);
      var whole = new ByteWriter(1024);
      encode(versions, List.of(), whole);
      record = whole.toArray();
      roomBytes = FEWEST_BYTES_TO_REWRITE + 3L * record.length;
      firstNumber = nextNumber;
      batch.put(MetadataKeys.READER_LOSSES.prefix(), encode(readLosses()));
    }
    batch.put(MetadataKeys.READERS.at(nextNumber++), record);
  }

  Map<OpenQuery, Long> read() {
    return read(_ -> {});
  }

  private Map<OpenQuery, Long> read(Consumer<byte[]> onKey) {
    return database.iterate(
        iterator -> {
          Map<OpenQuery, Long> versions = new LinkedHashMap<>();
          iterator.seek(MetadataKeys.READERS.at(firstNumber));
          for (; Database.isAt(iterator, PREFIX); iterator.next()) {
            replay(iterator.value(), versions);
            nextNumber = Math.max(nextNumber, MetadataKeys.version(iterator.key()) + 1);
            onKey.accept(iterator.key());
          }
          for (iterator.seek(OLD_PREFIX); Database.isAt(iterator, OLD_PREFIX); iterator.next()) {
            ByteBuffer key = ByteBuffer.wrap(iterator.key()).position(OLD_PREFIX.length);
            versions.put(
                new OpenQuery(key.getLong(), key.getInt(), key.getInt()),
                ByteBuffer.wrap(iterator.value()).getLong());
            onKey.accept(key.array());
          }
          return versions;
        });
  }

  private static void encode(
      Map<OpenQuery, Long> added, Collection<OpenQuery> dropped, ByteWriter out) {
    out.putVarint(added.size());
    added.forEach((query, version) -> put(query, out).putVarint(version));
    out.putVarint(dropped.size());
    dropped.forEach(query -> put(query, out));
  }

  @CanIgnoreReturnValue
  private static ByteWriter put(OpenQuery query, ByteWriter out) {
    return out.putLong(query.id()).putFixedInt(query.originNode()).putFixedInt(query.senderNode());
  }

  private static void replay(byte[] changes, Map<OpenQuery, Long> versions) {
    for (var in = new ByteReader(changes); in.remaining() > 0; ) {
      for (int left = in.getInt(); left > 0; left--) {
        versions.put(queryIn(in), in.getVarint());
      }
      for (int left = in.getInt(); left > 0; left--) {
        versions.remove(queryIn(in));
      }
    }
  }

  private static OpenQuery queryIn(ByteReader in) {
    return new OpenQuery(in.getLong(), in.getFixedInt(), in.getFixedInt());
  }

  void saveLosses(List<ReaderLoss> losses) {
    database.writeUnsynced(batch -> batch.put(MetadataKeys.READER_LOSSES.prefix(), encode(losses)));
  }

  private static byte[] encode(List<ReaderLoss> losses) {
    List<ReaderLoss> all = new ArrayList<>(losses);
    all.addAll(FOR_EARLIER_RELEASE);
    ByteBuffer out = ByteBuffer.allocate(LOSS_BYTES * all.size());
    for (ReaderLoss loss : all) {
      out.put((byte) (loss.isOwn() ? 1 : 0)).putInt(loss.originNode());
      out.putLong(loss.millis()).putLong(loss.version());
    }
    return out.array();
  }

  List<ReaderLoss> readLosses() {
    List<ReaderLoss> losses = new ArrayList<>();
    if (database.get(MetadataKeys.READER_LOSSES.prefix()) instanceof byte[] saved) {
      for (ByteBuffer in = ByteBuffer.wrap(saved); in.remaining() >= LOSS_BYTES; ) {
        losses.add(new ReaderLoss(in.get() == 1, in.getInt(), in.getLong(), in.getLong()));
      }
    }
    losses.removeAll(FOR_EARLIER_RELEASE);
    return losses;
  }
}
