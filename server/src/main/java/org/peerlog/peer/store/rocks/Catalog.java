package org.peerlog.peer.store.rocks;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.Arrays;
import java.util.List;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.ast.Declaration;
import org.peerlog.datalog.store.Write;
import org.peerlog.datalog.store.entry.FactRows;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.rocks.database.AtomicWrite;
import org.peerlog.peer.store.rocks.database.Database;
import org.peerlog.peer.store.rocks.database.MetadataKeys;
import org.peerlog.peer.store.rocks.facts.FactWriter;
import org.peerlog.peer.store.rocks.facts.Scan;
import org.peerlog.peer.store.rocks.facts.StoredIndex;

/**
 * Every retained version's {@link Schema}. The newest is at hand; older ones are read on demand.
 */
final class Catalog {
  /** It holds the catalog's identity and not the catalog, which may be closed and dropped. */
  private record Key(Object catalog, long version) {}

  /**
   * The older schemas of all of the process's copies. Plans are cached by program, so the same
   * version should give the same one.
   */
  private static final Cache<Key, Schema> PARSED =
      Caffeine.newBuilder()
          .maximumWeight(Runtime.getRuntime().maxMemory() / 32)
          .weigher((Key _, Schema schema) -> Math.toIntExact(schema.program().bytesWithPlans()))
          .executor(Runnable::run)
          .build();

  private final Database database;
  private volatile Object identity = new Object();
  private volatile Schema newest;

  Catalog(Database database) {
    this.database = database;
    this.newest = read(Long.MAX_VALUE);
  }

  Schema newest() {
    return newest;
  }

  Schema at(long version) {
    Schema schema = newest;
    if (schema.version() <= version) {
      return schema;
    }
    Schema older = read(version);
    older.memory().abandon();
    return older;
  }

  /** The same, but a version that was skipped has the schema from before the skip. */
  Schema lastBy(long version) {
    long installed =
        database.iterate(
            iterator -> {
              iterator.seekForPrev(MetadataKeys.SCHEMA.at(version));
              for (; Database.isAt(iterator, MetadataKeys.SCHEMA.prefix()); iterator.prev()) {
                if (!Arrays.equals(iterator.value(), Schema.unreadable())) {
                  return MetadataKeys.version(iterator.key());
                }
              }
              return 0L;
            });
    return at(installed);
  }

  boolean isInstalledAt(long version) {
    return version <= newest.version() && database.get(MetadataKeys.SCHEMA.at(version)) != null;
  }

  /** Gives the later versions rules that no release can read, so that none answers at them. */
  void hideAfter(long version, AtomicWrite batch) {
    batch.put(MetadataKeys.SCHEMA.at(version + 1), Schema.unreadable());
    database.iterate(
        iterator -> {
          iterator.seek(MetadataKeys.SCHEMA.at(version + 1));
          for (; Database.isAt(iterator, MetadataKeys.SCHEMA.prefix()); iterator.next()) {
            batch.put(iterator.key(), Schema.unreadable());
          }
          return batch;
        });
  }

  /** After {@link #hideAfter}, since what was parsed before may have been hidden. */
  void forgetParsed() {
    identity = new Object();
  }

  /** To be called once the schema is on disk, and before its version is shown. */
  void installed(Schema schema) {
    Schema replaced = remember(newest);
    newest = schema;
    replaced.memory().abandon();
  }

  private Schema read(long version) {
    return database.iterate(
        iterator -> {
          iterator.seekForPrev(MetadataKeys.SCHEMA.at(version));
          if (!Database.isAt(iterator, MetadataKeys.SCHEMA.prefix())) {
            return Schema.empty();
          }
          long installed = MetadataKeys.version(iterator.key());
          Schema known = PARSED.getIfPresent(new Key(identity, installed));
          return known != null ? known : remember(Schema.decode(installed, iterator.value()));
        });
  }

  private Schema remember(Schema schema) {
    PARSED.put(new Key(identity, schema.version()), schema);
    return schema;
  }

  /**
   * Fills the indexes that a schema adds to existing relations. A relation that gains a column gets
   * all its indexes anew, and earlier versions go on reading the old ones. Until that schema is
   * saved, nothing refers to their ids, so a crash leaves only litter, which the next call clears.
   */
  void buildIndexes(Schema next, AppendBudget budget) {
    database.clear(MetadataKeys.space(newest.nextId()), MetadataKeys.space(Integer.MAX_VALUE));
    for (StoredIndex index : next.indexes()) {
      Declaration old = FactRows.declaration(newest.program(), index.relation());
      Declaration shape = requireNonNull(FactRows.declaration(next.program(), index.relation()));
      if (index.id() >= newest.nextId() && old != null && shape.holdsFactsOf(old)) {
        StoredIndex source = newest.indexes(index.relation()).getFirst();
        budget.build(() -> copy(source, index, shape, next.version(), budget));
      }
    }
  }

  /** About how much disk it takes to build the indexes that these rules add, and to merge them. */
  long bytesToBuild(Program next) {
    long bytes = 0;
    for (String relation :
        newest.indexes().stream().map(StoredIndex::relation).distinct().toList()) {
      Declaration old = requireNonNull(FactRows.declaration(newest.program(), relation));
      if (FactRows.declaration(next, relation) instanceof Declaration shape) {
        boolean isWidened = shape.columns().size() != old.columns().size();
        long added =
            shape.indexes().stream()
                .filter(index -> isWidened || !old.indexes().contains(index))
                .count();
        int source = newest.indexes(relation).getFirst().id();
        bytes +=
            added == 0
                ? 0
                : 2
                    * added
                    * database.bytesBetween(
                        MetadataKeys.space(source), MetadataKeys.space(source + 1));
      }
    }
    return bytes;
  }

  private void copy(
      StoredIndex source,
      StoredIndex target,
      Declaration shape,
      long version,
      AppendBudget budget) {
    byte[] prefix = MetadataKeys.space(source.id());
    var cells = new ByteWriter(4096);
    int arity = source.arity();
    List<Declaration.Column> added = shape.columns().subList(arity, target.arity());
    long seed = 0;
    int count = 0;
    for (byte[] from = prefix; from != null; ) {
      budget.checkWanted();
      Scan scan = Scan.of(database, source, prefix, from, version);
      List<Value> page = Arrays.asList(scan.cells(source));
      for (int row = 0; row < scan.events().size(); row++) {
        // For each row, since defaults can make a page thousands of times larger.
        if (Write.bytesToSave(count, cells.size(), 1) >= budget.unslicedBytes() / 2) {
          save(target, FactRows.of(target.relation(), true, count, cells), version, seed++, budget);
          cells.clear();
          count = 0;
        }
        page.subList(row * arity, (row + 1) * arity).forEach(cells::putValue);
        added.forEach(column -> cells.putValue(requireNonNull(column.byDefault())));
        count++;
      }
      from = scan.resume();
    }
    save(target, FactRows.of(target.relation(), true, count, cells), version, seed, budget);
  }

  private void save(
      StoredIndex index, FactRows rows, long version, long seed, AppendBudget budget) {
    budget.run(
        rows.bytesToSave(1),
        () -> {
          var writer = new FactWriter(database, 0, seed);
          writer.add(index, rows, version);
          database.writeUnsynced(writer::writeTo);
        });
  }
}
