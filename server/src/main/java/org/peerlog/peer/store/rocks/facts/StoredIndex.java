package org.peerlog.peer.store.rocks.facts;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.List;
import org.peerlog.datalog.language.ProgramExtension;
import org.peerlog.datalog.language.ast.Index;
import org.peerlog.datalog.store.KeyHashes;
import org.peerlog.datalog.store.entry.FactRows;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.Type;
import org.peerlog.datalog.value.Value;

/** An index as it is on disk: a key space, and the order of columns in its events. */
public final class StoredIndex {
  private final int id;
  private final String relation;
  private final int relationHash;
  private final int[] columns;
  private final List<Type> types;
  private final int foldedPlace;
  private final LeadSlashes leadSlashes = new LeadSlashes();

  /**
   * @param types in declared order
   */
  public StoredIndex(int id, String relation, List<Integer> columns, List<Type> types) {
    this.id = id;
    this.relation = relation;
    this.relationHash = KeyHashes.ofRelation(relation);
    this.columns = columns.stream().mapToInt(Integer::intValue).toArray();
    this.types = types;
    foldedPlace =
        columns.indexOf(ProgramExtension.installed().foldedColumn(new Index(0, relation, columns)));
  }

  public int id() {
    return id;
  }

  public String relation() {
    return relation;
  }

  public LeadSlashes leadSlashes() {
    return leadSlashes;
  }

  /** The place in this index of the column that has {@link Spellings}, or -1. */
  int foldedPlace() {
    return foldedPlace;
  }

  public int arity() {
    return columns.length;
  }

  /** The {@code Snapshot.keyHash} of a lookup, given the hash of its leading value. */
  public int keyHash(int valueHash) {
    return KeyHashes.ofKey(relationHash, columns.length == 0 ? 0 : columns[0], valueHash);
  }

  /** Whether the two hold the same facts in the same order, whatever their ids. */
  public boolean sameShape(StoredIndex other) {
    return relation.equals(other.relation)
        && types.equals(other.types)
        && Arrays.equals(columns, other.columns);
  }

  /** Adds each row's {@link #keyHash}, unless it is the same as the last in the list. */
  public void addKeyHashes(FactRows rows, IntList hashes) {
    ByteReader cells = rows.cells();
    for (int row = 0; row < rows.count(); row++) {
      Value lead = Events.NO_LEAD;
      for (int column = 0; column < columns.length; column++) {
        if (column == columns[0]) {
          lead = cells.getValue();
        } else {
          cells.skipValue();
        }
      }
      int hash = keyHash(KeyHashes.ofValue(lead));
      if (hashes.isEmpty() || hashes.getInt(hashes.size() - 1) != hash) {
        hashes.add(hash);
      }
    }
  }

  /** Adds this index's event for each row. */
  void addEvents(FactRows rows, long version, List<byte[]> events) {
    long stamp = Events.stamp(version, rows.added());
    ByteReader cells = rows.cells();
    var starts = new int[columns.length + 1];
    for (int row = 0; row < rows.count(); row++) {
      Value lead = Events.NO_LEAD;
      int restBytes = 0;
      starts[0] = cells.position();
      for (int column = 0; column < columns.length; column++) {
        if (column == columns[0]) {
          lead = cells.getValue();
        } else {
          cells.skipValue();
          restBytes += cells.position() - starts[column];
        }
        starts[column + 1] = cells.position();
      }
      leadSlashes.add(lead);
      byte[] event = Events.bucket(id, lead, 1 + restBytes + Events.STAMP_BYTES);
      int at = Events.factLength(event) - restBytes;
      event[at - 1] = (byte) Events.slot(lead);
      for (int i = 1; i < columns.length; i++) {
        int length = starts[columns[i] + 1] - starts[columns[i]];
        System.arraycopy(rows.array(), starts[columns[i]], event, at, length);
        at += length;
      }
      Events.setStamp(event, stamp);
      events.add(event);
    }
  }

  /** The first so many columns, in this index's order, of a row that {@link #readRow} has read. */
  Value[] keyOf(Value[] cells, int row, int width) {
    var key = new Value[width];
    Arrays.setAll(key, i -> cells[row * columns.length + columns[i]]);
    return key;
  }

  /**
   * Whether the bytes are an event that {@link #addEvents} could have made. Its texts may be of any
   * length, as store format 1 allowed.
   *
   * @throws org.peerlog.datalog.value.MalformedException for some that are not
   */
  public boolean admits(byte[] event) {
    int factLength = Events.factLength(event);
    int rest = Events.bucketLength(event) + 1;
    if (rest <= 0 || rest > factLength) {
      return false;
    }
    var rests = new ByteReader(event, rest, factLength);
    var key = new Value[Math.max(1, columns.length)];
    key[0] = Events.NO_LEAD;
    for (int i = 0; i < columns.length; i++) {
      key[i] = i == 0 ? Events.lead(event) : rests.getValue();
      if (!types.get(columns[i]).admits(key[i])) {
        return false;
      }
    }
    byte[] fact = Events.prefix(id, key);
    return Arrays.equals(fact, 0, fact.length, event, 0, factLength);
  }

  void skipRest(ByteReader rests) {
    for (int i = 1; i < columns.length; i++) {
      rests.skipValue();
    }
  }

  /** An event's fact, in declared order. */
  public Value[] factOf(byte[] event) {
    var cells = new Value[columns.length];
    var rest = new ByteReader(event, Events.bucketLength(event) + 1, event.length);
    readRow(Events.lead(event), rest, cells, 0);
    return cells;
  }

  /** Reads one rest, and puts its fact in a row of {@code cells}, in declared order. */
  void readRow(Value lead, ByteReader rests, Value[] cells, int row) {
    if (columns.length > 0) {
      int base = row * columns.length;
      cells[base + columns[0]] = lead;
      for (int i = 1; i < columns.length; i++) {
        cells[base + columns[i]] = rests.getValue();
      }
    }
  }
}
