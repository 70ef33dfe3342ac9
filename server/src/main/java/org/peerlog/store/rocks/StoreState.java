package org.peerlog.store.rocks;

import static org.peerlog.value.Invariants.check;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.peerlog.language.Program;
import org.peerlog.language.error.InvalidException;
import org.peerlog.store.Entry;
import org.peerlog.store.Snapshot;
import org.peerlog.store.UnreadableException;
import org.peerlog.store.entry.Change;
import org.peerlog.store.entry.FactRows;
import org.peerlog.store.rocks.database.AtomicWrite;
import org.peerlog.store.rocks.database.Database;
import org.peerlog.store.rocks.database.LogDamagedException;
import org.peerlog.store.rocks.database.MetadataKeys;
import org.peerlog.store.rocks.facts.FactWriter;
import org.peerlog.store.rocks.facts.StoredIndex;
import org.peerlog.store.rocks.read.ChangeFeed;
import org.peerlog.store.rocks.read.HashIndexes;
import org.peerlog.store.rocks.read.ReadResources;
import org.peerlog.store.rocks.read.ScanCache;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What one database holds: a log, and what it adds up to. Installing a checkpoint replaces a
 * store's state by another. One thread at a time changes it, while any may read.
 *
 * <p>Invariant: an entry, its effects and the new {@link Progress} reach the disk in one atomic
 * write, and its version is shown only once the entry is durable and the change feed has it.
 */
final class StoreState {
  private static final Logger LOG = LoggerFactory.getLogger(StoreState.class);

  /** About what the log spends on an entry, besides its payload. */
  private static final int ENTRY_OVERHEAD = 24;

  private static final int REPLAY_BYTES = 64 << 10;

  /** Entries share an atomic write until saving them takes this much memory. */
  private static final long ATOMIC_WRITE_BYTES = 16 << 20;

  private final Database database;
  private final long logBudgetBytes;
  private final Log log;
  private final ServedTimes servedTimes;
  private final Catalog catalog;
  private final ChangeFeed feed;
  private final HashIndexes hashIndexes;
  private final ScanCache scans;
  private volatile Progress progress;
  private volatile long logKeptAfter = Long.MAX_VALUE;

  /** It may lag the last version for as long as the partner is down, and must stay readable. */
  private volatile long servedVersion;

  /** Used only by the passes of retention, which do not overlap. */
  private OptionalLong lastPassMillis = OptionalLong.empty();

  /** A copy of the progress's, which every read checks; this one is seldom written. */
  private volatile long oldestVersion;

  StoreState(Database database, ReadResources node, Path hashIndexFolder, long logBudgetBytes) {
    this.database = database;
    this.logBudgetBytes = logBudgetBytes;
    this.log = new Log(database);
    this.servedTimes = new ServedTimes(database, log);
    this.catalog = new Catalog(database);
    this.progress = Progress.read(database);
    this.oldestVersion = progress.oldestVersion();
    this.feed = new ChangeFeed(node::feedBytes);
    long oldestReplayable = Math.max(oldestVersion, progress.firstLogged() - 1);
    HashIndexes files;
    try {
      files = openHashIndexes(node, hashIndexFolder, oldestReplayable);
    } catch (InvalidException _) {
      // A file is older than the replacement of rules that this release refuses.
      files = openHashIndexes(node, hashIndexFolder, progress.lastVersion());
    } catch (LogDamagedException e) {
      dropLog(e);
      files = openHashIndexes(node, hashIndexFolder, progress.lastVersion());
    }
    this.hashIndexes = files;
    this.scans = new ScanCache(node, database, feed, hashIndexes);
  }

  private HashIndexes openHashIndexes(ReadResources node, Path folder, long oldestUsable) {
    var files =
        new HashIndexes(
            node, database, folder, feed, version -> catalog.at(version).indexes(), oldestUsable);
    try {
      replayIntoFeed(files.oldestVersion(progress.lastVersion()));
      return files;
    } catch (RuntimeException e) {
      files.close();
      throw e;
    }
  }

  /** Tells the feed what the log has after a version, so that files of that version can be used. */
  private void replayIntoFeed(long after) {
    feed.startAt(after);
    for (long version = after; version < progress.lastVersion(); ) {
      List<Entry> entries = log.read(version + 1, progress.lastVersion(), REPLAY_BYTES);
      check(!entries.isEmpty(), "the log lacks version %s, at %s", version + 1, progress);
      var writer = new FactWriter(database, 0, 0);
      for (Entry entry : entries) {
        version = entry.version();
        Schema schema = catalog.at(version);
        if (schema.version() != version) {
          addEvents(writer, schema, Change.decode(entry.payload(), schema.program()), version);
        }
      }
      feed.add(writer.events(), version);
    }
  }

  /** Returns about how much memory it will take to save them. */
  private static long addEvents(FactWriter writer, Schema schema, Change change, long version) {
    long bytes = 0;
    for (FactRows rows : ((Change.Facts) change).parts()) {
      for (StoredIndex index : schema.indexes(rows.relation())) {
        writer.add(index, rows, version);
      }
      bytes += rows.bytesToSave(schema.indexes(rows.relation()).size());
    }
    return bytes;
  }

  Database database() {
    return database;
  }

  HashIndexes hashIndexes() {
    return hashIndexes;
  }

  ScanCache scans() {
    return scans;
  }

  ChangeFeed feed() {
    return feed;
  }

  Log log() {
    return log;
  }

  ServedTimes servedTimes() {
    return servedTimes;
  }

  Catalog catalog() {
    return catalog;
  }

  Progress progress() {
    return progress;
  }

  Snapshot snapshot(long version, long newestVersion) {
    Schema schema = catalog.at(version);
    Schema current = version == newestVersion ? schema : catalog.at(newestVersion);
    return new RocksSnapshot(this, version, schema, current);
  }

  void checkReadable(long version) {
    database.checkOpen();
    if (version < oldestVersion) {
      throw new UnreadableException("version " + version + " has been compacted away", null);
    }
  }

  void append(List<Entry> entries) {
    List<Change> changes = decode(entries);
    for (int from = 0, to = 0; from < entries.size(); from = to) {
      if (changes.get(from) instanceof Change.Rules(var program)) {
        appendRules(entries.get(to++), program);
      } else {
        var writer = new FactWriter(database, oldestVersion, entries.get(from).version());
        for (long bytes = 0;
            to < entries.size()
                && bytes < ATOMIC_WRITE_BYTES
                && changes.get(to) instanceof Change.Facts;
            to++) {
          bytes += addEvents(writer, catalog.newest(), changes.get(to), entries.get(to).version());
        }
        appendFacts(entries.subList(from, to), writer);
      }
    }
  }

  /** Decodes them all first, so that a malformed one changes nothing. */
  private List<Change> decode(List<Entry> entries) {
    List<Change> changes = new ArrayList<>();
    Program program = catalog.newest().program();
    long version = progress.lastVersion();
    for (Entry entry : entries) {
      check(entry.version() == version + 1, "appending %s after %s", entry.version(), version);
      version++;
      changes.add(Change.decode(entry.payload(), program));
      if (changes.getLast() instanceof Change.Rules(var next)) {
        program = next;
      }
    }
    return changes;
  }

  private void appendRules(Entry entry, Program program) {
    Schema schema = catalog.newest().followedBy(program, entry.version());
    catalog.buildIndexes(schema);
    Progress next =
        commit(
            List.of(entry),
            batch -> batch.put(MetadataKeys.SCHEMA.at(entry.version()), schema.encode()));
    catalog.installed(schema);
    feed.add(Map.of(), entry.version());
    progress = next;
  }

  private void appendFacts(List<Entry> entries, FactWriter writer) {
    Progress next = commit(entries, writer::writeTo);
    feed.add(writer.events(), next.lastVersion());
    progress = next;
  }

  private Progress commit(List<Entry> entries, Database.Changes effects) {
    long bytes = 0;
    for (Entry entry : entries) {
      bytes += ENTRY_OVERHEAD + entry.payload().length;
    }
    Progress next = progress.appended(entries, bytes, logBudgetBytes, logKeptAfter);
    database.write(
        batch -> {
          effects.writeTo(batch);
          for (Entry entry : entries) {
            log.append(batch, entry);
          }
          servedTimes.writeTo(batch);
          record(batch, next);
        });
    return next;
  }

  void close() {
    database.close();
    hashIndexes.close();
  }

  void keepLogAfter(long version) {
    logKeptAfter = version;
    servedVersion = version;
  }

  /** 0 until this state has been served. */
  long servedVersion() {
    return servedVersion;
  }

  /** How long it is since the last call; 0 at the first. */
  long millisSinceLastPass(long nowMillis) {
    long elapsed = Math.max(0, nowMillis - lastPassMillis.orElse(nowMillis));
    lastPassMillis = OptionalLong.of(nowMillis);
    return elapsed;
  }

  /** The facts are whole without the log. A partner that is behind will get a checkpoint. */
  void dropLog(LogDamagedException damage) {
    LOG.warn(
        "a replication log is corrupt, and is dropped; no fact is lost: {}", damage.getMessage());
    Progress next = progress.withEmptyLog();
    database.write(batch -> batch.put(MetadataKeys.PROGRESS.prefix(), next.encode()));
    progress = next;
    database.emptyLog();
  }

  /** Gives up the versions before one. Only after this may their events be dropped. */
  void retainFrom(long version) {
    Progress next = progress.retaining(version);
    database.write(batch -> record(batch, next));
    oldestVersion = version;
    progress = next;
  }

  private void record(AtomicWrite batch, Progress next) {
    log.trim(batch, progress.firstLogged(), next.firstLogged());
    batch.put(MetadataKeys.PROGRESS.prefix(), next.encode());
  }
}
