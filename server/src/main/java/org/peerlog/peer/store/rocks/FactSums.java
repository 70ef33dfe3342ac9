package org.peerlog.peer.store.rocks;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.Long2BooleanMap;
import it.unimi.dsi.fastutil.longs.Long2BooleanOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.ast.Declaration;
import org.peerlog.datalog.store.Entry;
import org.peerlog.datalog.store.FactHasher;
import org.peerlog.datalog.store.Part;
import org.peerlog.datalog.store.entry.Change;
import org.peerlog.datalog.store.entry.FactRows;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.rocks.database.Database;
import org.peerlog.peer.store.rocks.database.MetadataKeys;
import org.peerlog.peer.store.rocks.facts.Events;
import org.peerlog.peer.store.rocks.facts.Scan;
import org.peerlog.peer.store.rocks.facts.StoredIndex;

/**
 * Works out the {@linkplain org.peerlog.datalog.store.Contents#sum sum} of a database's last
 * version, and how the next writes change it.
 *
 * <p>Invariant: the sum before a write, plus its change, is the sum after it.
 */
record FactSums(Database database, Schema schema, long version, FactHasher hasher) {
  OptionalLong whole() {
    Map<String, Long> byRelation = new HashMap<>();
    for (StoredIndex index : schema.indexes()) {
      long sum = ofIndex(index, List.of());
      if (byRelation.put(index.relation(), sum) instanceof Long other && other != sum) {
        return OptionalLong.empty();
      }
    }
    long ofRules = hasher.ofRules(schema.program().source());
    return OptionalLong.of(byRelation.values().stream().reduce(ofRules, Long::sum));
  }

  private long ofIndex(StoredIndex index, List<Declaration.Column> addedColumns) {
    var row = new ByteWriter(256);
    long sum = 0;
    for (byte[] from = MetadataKeys.space(index.id()); from != null; ) {
      Scan scan = Scan.uncached(database, index, from, version, Scan.FACTS_READ);
      Value[] cells = scan.cells(index);
      for (int fact = 0; fact < scan.events().size(); fact++) {
        row.clear();
        for (int column = 0; column < index.arity(); column++) {
          row.putValue(cells[fact * index.arity() + column]);
        }
        addedColumns.forEach(column -> row.putValue(requireNonNull(column.byDefault())));
        sum += hasher.ofFact(index.relation(), row.array(), 0, row.size());
      }
      from = scan.resume();
    }
    return sum;
  }

  /**
   * See {@link org.peerlog.datalog.store.Store#changesOfSum}.
   *
   * @param differences those of which every row is known to change a fact
   */
  long[] changesBy(List<Entry> entries, Set<Entry> differences) {
    var changes = new LongArrayList();
    var holdsByHash = new Long2BooleanOpenHashMap();
    for (Entry entry : entries) {
      boolean isExact = differences.contains(entry);
      switch (Change.decode(entry.payload(), schema.program())) {
        case Change.Rules(Program next) -> {
          return changes.isEmpty() ? new long[] {changeBy(next)} : changes.toLongArray();
        }
        case Change.Parts _, Change.Trial _ -> changes.add(0);
        case Change.Facts(List<FactRows> parts) ->
            changes.add(
                parts.stream().mapToLong(rows -> changeBy(rows, isExact, holdsByHash)).sum());
      }
    }
    return changes.toLongArray();
  }

  private long changeBy(Program next) {
    long change = hasher.ofRules(next.source()) - hasher.ofRules(schema.program().source());
    for (String name : schema.indexes().stream().map(StoredIndex::relation).distinct().toList()) {
      StoredIndex index = schema.indexes(name).getFirst();
      if (FactRows.declaration(next, name) instanceof Declaration shape
          && shape.columns().size() > index.arity()) {
        change += ofIndex(index, shape.columns().subList(index.arity(), shape.columns().size()));
        change -= ofIndex(index, List.of());
      }
    }
    return change;
  }

  /**
   * @param holdsByHash the facts that earlier rows have named, which the database lacks as yet
   */
  private long changeBy(FactRows rows, boolean isExact, Long2BooleanMap holdsByHash) {
    StoredIndex index = schema.indexes(rows.relation()).getFirst();
    ByteReader cells = rows.cells();
    var fact = new Value[index.arity()];
    long change = 0;
    for (int row = 0; row < rows.count(); row++) {
      int from = cells.position();
      for (int column = 0; column < fact.length; column++) {
        fact[column] = cells.getValue();
      }
      long hash = hasher.ofFact(rows.relation(), rows.array(), from, cells.position());
      if (isExact
          || rows.added()
              != (holdsByHash.containsKey(hash) ? holdsByHash.get(hash) : holds(index, fact))) {
        holdsByHash.put(hash, rows.added());
        change += hash;
      }
    }
    return rows.added() ? change : -change;
  }

  private boolean holds(StoredIndex first, Value[] fact) {
    byte[] prefix = Events.prefix(first.id(), fact);
    return !Scan.of(database, first, prefix, prefix, version).events().isEmpty();
  }

  long changeBy(Part part) {
    if (!(Change.decode(part.payload(), schema.program()) instanceof Change.Facts facts)) {
      return 0;
    }
    long change = 0;
    for (FactRows rows : facts.parts()) {
      int arity = schema.indexes(rows.relation()).getFirst().arity();
      ByteReader cells = rows.cells();
      for (int row = 0; row < rows.count(); row++) {
        int from = cells.position();
        for (int column = 0; column < arity; column++) {
          cells.skipValue();
        }
        long hash = hasher.ofFact(rows.relation(), rows.array(), from, cells.position());
        change += rows.added() ? hash : -hash;
      }
    }
    return change;
  }
}
