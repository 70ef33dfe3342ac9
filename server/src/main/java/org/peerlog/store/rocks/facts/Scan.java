package org.peerlog.store.rocks.facts;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.store.Snapshot;
import org.peerlog.store.rocks.database.Database;
import org.peerlog.value.ByteReader;
import org.peerlog.value.Value;
import org.rocksdb.RocksDBException;

/**
 * One page's worth of replaying events: the way to read any key at any version.
 *
 * @param facts the event that added each fact that holds
 * @param resume the first fact not looked at; null if there is none
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record Scan(List<byte[]> facts, byte @Nullable [] resume) {
  /** Bounds the time that a page takes where most facts have been removed. */
  private static final int MOST_EVENTS = 16 * Snapshot.PAGE_ROWS;

  public static Scan of(
      Database database, StoredIndex index, byte[] prefix, byte[] from, long version) {
    return database.iterate(
        iterator -> replay(new EventCursor(iterator, index, prefix, from), version));
  }

  private static Scan replay(EventCursor cursor, long version) throws RocksDBException {
    List<byte[]> facts = new ArrayList<>();
    int events = 0;
    byte[] event = cursor.next();
    while (event != null && facts.size() < Snapshot.PAGE_ROWS && events < MOST_EVENTS) {
      byte[] fact = event;
      byte[] holding = null;
      for (; event != null && Events.sameFact(event, fact); event = cursor.next(), events++) {
        long stamp = Events.stamp(event);
        if (Events.version(stamp) <= version) {
          holding = Events.added(stamp) ? event : null;
        }
      }
      if (holding != null) {
        facts.add(holding);
      }
    }
    byte[] resume = event == null ? null : Arrays.copyOf(event, Events.factLength(event));
    return new Scan(facts, resume);
  }

  /** The facts one after another, each in declared order. */
  public Value[] cells(StoredIndex index) {
    var cells = new Value[facts.size() * index.arity()];
    Value lead = Events.NO_LEAD;
    for (int row = 0; row < facts.size(); row++) {
      byte[] fact = facts.get(row);
      int rest = Events.bucketLength(fact) + 1;
      if (row == 0 || Arrays.mismatch(fact, facts.get(row - 1)) < rest) {
        lead = Events.lead(fact);
      }
      index.readRow(lead, new ByteReader(fact, rest, fact.length), cells, row);
    }
    return cells;
  }
}
