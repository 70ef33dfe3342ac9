package org.peerlog.peer.store.rocks.facts;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.store.DiskReserve;
import org.peerlog.datalog.store.KeyHashes;
import org.peerlog.datalog.store.NoRoomException;
import org.peerlog.datalog.store.entry.FactRows;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.Folding;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.rocks.database.AtomicWrite;
import org.peerlog.peer.store.rocks.database.Database;
import org.peerlog.peer.store.rocks.database.MetadataKeys;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Leads from a text's {@linkplain Folding folded key} to the facts that spell it in any way. An
 * entry is an index, a leading value, the key's hash, and the index's further columns up to that
 * text. A text that is its own key, and follows the leading value, needs none. One thread at a time
 * writes, while any may read.
 *
 * <p>Invariant: for each index that it {@link #covers}, every event has its entry, which was saved
 * no later than the event. An entry only says where to look, so it needs no version, and one too
 * many does no harm.
 */
public final class Spellings {
  private static final Logger LOG = LoggerFactory.getLogger(Spellings.class);
  private static final int ENTRIES_AT_ONCE = 256;
  private static final int EVENTS_AT_ONCE = 4096;
  private static final int MOST_BYTES_AT_ONCE = 1 << 20;

  private final Database database;

  /** By the id of each index that it covers, whether that may have entries. */
  private final Map<Integer, Boolean> covered = new ConcurrentHashMap<>();

  private volatile boolean isWhole = true;

  /**
   * @param keys of lookups in the index
   * @param resume where more may be found; null if there are none
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  public record Found(List<Value[]> keys, byte @Nullable [] resume) {}

  public Spellings(Database database) {
    this.database = database;
  }

  /** Takes over the entries that were saved, which must be all that these indexes need. */
  public void trust(List<StoredIndex> indexes) {
    for (StoredIndex index : indexes) {
      if (index.foldedPlace() > 0) {
        covered.put(index.id(), !entries(prefix(index).toArray(), null).isEmpty());
      }
    }
  }

  /**
   * Makes the entries of those indexes that it does not cover yet, and returns whether there were
   * any facts to read. Without room on the disk, such an index stays uncovered, and is scanned.
   */
  public boolean cover(List<StoredIndex> indexes, Runnable pause) {
    boolean hasRead = false;
    boolean hasAll = true;
    for (StoredIndex index : indexes) {
      if (index.foldedPlace() > 0 && !covers(index)) {
        try {
          hasRead |= build(index, pause);
          trust(List.of(index));
        } catch (NoRoomException _) {
          LOG.warn("the disk has no room to index {}, so lookups scan it", index.relation());
          hasAll = false;
        }
      }
    }
    isWhole &= hasAll;
    return hasRead;
  }

  private boolean build(StoredIndex index, Runnable pause) {
    byte[] space = MetadataKeys.space(index.id());
    database.clear(prefix(index).toArray(), prefix(index.id() + 1).toArray());
    boolean hasRead = false;
    for (byte[] from = space; from != null; ) {
      pause.run();
      byte[] start = from;
      List<byte[]> events = new ArrayList<>();
      from =
          database.<byte @Nullable []>scanOnce(
              index.id(),
              cursor -> {
                var rest = new EventCursor(cursor, index, space, start);
                byte[] event = rest.next();
                for (long bytes = 0;
                    event != null && events.size() < EVENTS_AT_ONCE && bytes < MOST_BYTES_AT_ONCE;
                    event = rest.next()) {
                  events.add(event);
                  bytes += event.length;
                }
                return event;
              });
      if (!events.isEmpty()) {
        hasRead = true;
        database.requireRoom(DiskReserve.WRITE, MOST_BYTES_AT_ONCE);
        database.writeUnsynced(
            batch ->
                events.stream().map(event -> keyOf(index, event)).forEach(adder(batch, index)));
      }
    }
    return hasRead;
  }

  private static Value[] keyOf(StoredIndex index, byte[] event) {
    return SortKeys.row(event, index.foldedPlace() + 1);
  }

  public boolean covers(StoredIndex index) {
    return covered.containsKey(index.id());
  }

  /** False once an index has stayed uncovered. The next start then makes all entries anew. */
  public boolean isWhole() {
    return isWhole;
  }

  /** An install that was cut off may have covered ids that are now given anew. */
  public void forgetFrom(int nextId) {
    covered.keySet().removeIf(id -> id >= nextId);
  }

  /** Adds the entries of some rows to the write that saves their events. */
  public void add(AtomicWrite batch, StoredIndex index, FactRows rows) {
    if (!covers(index) || !rows.added()) {
      return;
    }
    ByteReader cells = rows.cells();
    var row = new Value[index.arity()];
    Consumer<Value[]> adder = adder(batch, index);
    for (int i = 0; i < rows.count(); i++) {
      Arrays.setAll(row, _ -> cells.getValue());
      adder.accept(index.keyOf(row, 0, index.foldedPlace() + 1));
    }
  }

  private Consumer<Value[]> adder(AtomicWrite batch, StoredIndex index) {
    List<Value> last = new ArrayList<>();
    return key -> {
      List<Value> cells = Arrays.asList(key);
      if (cells.equals(last) || !(cells.getLast() instanceof Text text)) {
        return;
      }
      last.clear();
      last.addAll(cells);
      Text folded = Folding.keyOf(text);
      if (key.length > 2 || !folded.equals(text)) {
        ByteWriter entry = prefix(index, key[0], folded);
        cells.subList(1, key.length).forEach(entry::putValue);
        covered.replace(index.id(), false, true);
        batch.put(entry.toArray(), new byte[0]);
      }
    };
  }

  /**
   * Where the facts with that leading value and folded key may be.
   *
   * @param from null at first, and then what the last call gave
   */
  public Found find(StoredIndex index, Value lead, Value key, byte @Nullable [] from) {
    List<Value[]> keys = new ArrayList<>();
    if (from == null && index.foldedPlace() == 1) {
      keys.add(new Value[] {lead, key});
    }
    if (!covered.getOrDefault(index.id(), true)) {
      return new Found(keys, null);
    }
    List<byte[]> entries = entries(prefix(index, lead, key).toArray(), from);
    for (byte[] entry : entries) {
      Value[] found = decode(index, entry);
      if (found[found.length - 1] instanceof Text text && Folding.keyOf(text).equals(key)) {
        keys.add(found);
      }
    }
    return new Found(keys, after(entries));
  }

  /** Drops the entries of all other indexes, which no lookup may use from then on. */
  public void keepOnly(List<StoredIndex> indexes, int nextId) {
    List<Integer> ids = indexes.stream().map(StoredIndex::id).sorted().toList();
    covered.keySet().removeIf(id -> id < nextId && !ids.contains(id));
    int unused = 0;
    for (int id : ids) {
      database.clear(prefix(unused).toArray(), prefix(id).toArray());
      unused = id + 1;
    }
    database.clear(prefix(unused).toArray(), prefix(nextId).toArray());
  }

  /**
   * Drops some entries whose events have all been forgotten. No write may be under way.
   *
   * @param from null at first. It returns where to go on, or null at the end
   */
  public byte @Nullable [] sweep(StoredIndex index, byte @Nullable [] from) {
    if (!covers(index)) {
      return null;
    }
    List<byte[]> entries = entries(prefix(index).toArray(), from);
    List<byte[]> idle =
        database.scanOnce(
            index.id(),
            cursor -> {
              List<byte[]> found = new ArrayList<>();
              for (byte[] entry : entries) {
                byte[] facts = Events.prefix(index.id(), decode(index, entry));
                if (new EventCursor(cursor, index, facts, facts).next() == null) {
                  found.add(entry);
                }
              }
              return found;
            });
    database.writeUnsynced(batch -> idle.forEach(batch::delete));
    return after(entries);
  }

  private List<byte[]> entries(byte[] prefix, byte @Nullable [] from) {
    return database.scan(
        0,
        cursor -> {
          List<byte[]> entries = new ArrayList<>();
          cursor.seek(from == null ? prefix : from);
          for (; cursor.isAt(prefix) && entries.size() < ENTRIES_AT_ONCE; cursor.next()) {
            entries.add(cursor.key());
          }
          return entries;
        });
  }

  private static byte @Nullable [] after(List<byte[]> entries) {
    return entries.size() < ENTRIES_AT_ONCE
        ? null
        : Arrays.copyOf(entries.getLast(), entries.getLast().length + 1);
  }

  private static Value[] decode(StoredIndex index, byte[] entry) {
    var in = new ByteReader(entry, prefix(index).size(), entry.length);
    var key = new Value[index.foldedPlace() + 1];
    key[0] = in.getValue();
    var _ = in.getLong();
    for (int place = 1; place < key.length; place++) {
      key[place] = in.getValue();
    }
    return key;
  }

  private static ByteWriter prefix(StoredIndex index, Value lead, Value key) {
    return prefix(index).putValue(lead).putLong(KeyHashes.ofValue(key));
  }

  private static ByteWriter prefix(StoredIndex index) {
    return prefix(index.id());
  }

  private static ByteWriter prefix(int indexId) {
    byte[] start = MetadataKeys.SPELLING.at(indexId);
    return new ByteWriter(64).putRaw(start, 0, start.length);
  }
}
