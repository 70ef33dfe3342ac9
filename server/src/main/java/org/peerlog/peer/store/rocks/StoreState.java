package org.peerlog.peer.store.rocks;

import static org.peerlog.datalog.value.Invariants.check;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.error.InvalidException;
import org.peerlog.datalog.store.DiskReserve;
import org.peerlog.datalog.store.Entry;
import org.peerlog.datalog.store.FactHasher;
import org.peerlog.datalog.store.Forgotten;
import org.peerlog.datalog.store.Part;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.store.UnreadableException;
import org.peerlog.datalog.store.Write;
import org.peerlog.datalog.store.entry.Change;
import org.peerlog.datalog.store.entry.FactRows;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.peer.store.rocks.database.AtomicWrite;
import org.peerlog.peer.store.rocks.database.Database;
import org.peerlog.peer.store.rocks.database.LogDamagedException;
import org.peerlog.peer.store.rocks.database.MetadataKeys;
import org.peerlog.peer.store.rocks.facts.FactWriter;
import org.peerlog.peer.store.rocks.facts.SlicedWriter;
import org.peerlog.peer.store.rocks.facts.Spellings;
import org.peerlog.peer.store.rocks.facts.StoredIndex;
import org.peerlog.peer.store.rocks.read.ChangeFeed;
import org.peerlog.peer.store.rocks.read.HashIndexes;
import org.peerlog.peer.store.rocks.read.ReadResources;
import org.peerlog.peer.store.rocks.read.ScanCache;
import org.peerlog.peer.store.rocks.read.WrittenKeys;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What one database holds: a log, and what it adds up to. Installing a checkpoint replaces a
 * store's state by another. One thread at a time changes it, while any may read.
 *
 * <p>Invariant: an entry, its effects and the new {@link Progress} reach the disk in one atomic
 * write, and its version is shown only once the entry is durable and the change feed has it. Only
 * the effects of an {@link UnfinishedWrite} go ahead of their entry.
 */
final class StoreState {
  /** At the least, by {@link Write#bytesToSave}. */
  private static final int MEMORY_FOR_A_STORED_BYTE = 4;

  private static final Logger LOG = LoggerFactory.getLogger(StoreState.class);

  /** About what the log spends on an entry, besides its payload. */
  private static final int ENTRY_OVERHEAD = 24;

  private static final int REPLAY_BYTES = 64 << 10;

  /** Some thousands of rows take this much to save. */
  private static final long BULK_BYTES = 2 << 20;

  /** In place of the weight of an entry that changes the rules. */
  private static final long RULES = -1;

  private final Database database;
  private final long firstVersion;
  private final long logBudgetBytes;
  private final AppendBudget budget;
  private final Log log;
  private final ServedTimes servedTimes;
  private final SavedReaders savedReaders;
  private final Catalog catalog;
  private final UnfinishedWrite unfinished;
  private final Spellings spellings;
  private final ChangeFeed feed;
  private final HashIndexes hashIndexes;
  private final ScanCache scans;
  private WrittenKeys keysOfParts = new WrittenKeys();
  private long bytesOfParts;
  private volatile Progress progress;
  private volatile Forgotten forgotten;
  private volatile long logKeptAfter = Long.MAX_VALUE;

  /** It may lag the last version for as long as the partner is down, and must stay readable. */
  private volatile long servedVersion;

  /** Used only by the passes of retention, which do not overlap. */
  private OptionalLong lastPassMillis = OptionalLong.empty();

  /** A copy of the progress's, which every read checks; this one is seldom written. */
  private volatile long oldestVersion;

  StoreState(
      Database database,
      ReadResources node,
      Path hashIndexFolder,
      long logBudgetBytes,
      AppendBudget budget) {
    this.budget = budget;
    this.database = database;
    this.logBudgetBytes = logBudgetBytes;
    this.log = new Log(database);
    this.servedTimes = new ServedTimes(database, log);
    this.savedReaders = new SavedReaders(database);
    this.catalog = new Catalog(database);
    this.unfinished = new UnfinishedWrite(database);
    this.progress = Progress.read(database);
    this.spellings = new Spellings(database);
    if (Progress.recallSlashes(database, catalog.newest())) {
      spellings.trust(catalog.newest().indexes());
    } else if (spellings.cover(catalog.newest().indexes(), () -> {})) {
      database.writeUnsynced(batch -> record(batch, progress));
    }
    this.oldestVersion = progress.oldestVersion();
    this.firstVersion = progress.lastVersion();
    this.forgotten = Retention.forgotten(database);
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
      for (Entry entry : entries) {
        replayIntoFeed(entry);
        version = entry.version();
      }
    }
  }

  private void replayIntoFeed(Entry entry) {
    Schema schema = catalog.at(entry.version());
    if (schema.version() == entry.version()) {
      feed.add(Map.of(), entry.version());
      return;
    }
    Change.Facts facts = factsOf(entry, schema);
    long bytes = facts.bytesToSave(schema.program());
    if (bytes > budget.unslicedBytes()) {
      feed.addLarge(addKeys(new WrittenKeys(), facts, schema), entry.version());
      return;
    }
    budget.run(
        bytes,
        () -> {
          var writer = new FactWriter(database, 0, 0);
          addEvents(writer, schema, facts, entry.version());
          feed.add(writer.events(), entry.version());
        });
  }

  private static Change.Facts factsOf(Entry entry, Schema schema) {
    return (Change.Facts) Change.decode(entry.payload(), schema.program());
  }

  private static List<StoredIndex> indexesOf(Change.Facts facts, Schema schema) {
    return facts.parts().stream()
        .flatMap(rows -> schema.indexes(rows.relation()).stream())
        .toList();
  }

  private static WrittenKeys addKeys(WrittenKeys keys, Change.Facts facts, Schema schema) {
    for (FactRows rows : facts.parts()) {
      schema.indexes(rows.relation()).forEach(index -> keys.add(index, rows));
    }
    return keys;
  }

  private static void addEvents(
      FactWriter writer, Schema schema, Change.Facts facts, long version) {
    for (FactRows rows : facts.parts()) {
      for (StoredIndex index : schema.indexes(rows.relation())) {
        writer.add(index, rows, version);
      }
    }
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

  Spellings spellings() {
    return spellings;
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

  SavedReaders savedReaders() {
    return savedReaders;
  }

  Catalog catalog() {
    return catalog;
  }

  Progress progress() {
    return progress;
  }

  /** Whether all that has been written to an index after a version went through this object. */
  boolean hasWrittenSince(long version, StoredIndex index) {
    return version >= firstVersion && catalog.newest().indexes().contains(index);
  }

  Forgotten forgotten() {
    database.checkOpen();
    return forgotten;
  }

  /** As {@link Snapshot#lastWrite}. */
  long lastLoadBy(long version) {
    long last = log.lastWriteBy(version);
    while (last > 0 && catalog.isInstalledAt(last) && log.lastWriteBy(last - 1) > 0) {
      last = log.lastWriteBy(last - 1);
    }
    return last;
  }

  Snapshot snapshot(long version, long newestVersion) {
    Schema schema = catalog.at(version);
    Schema current = version == newestVersion ? schema : catalog.at(newestVersion);
    return new RocksSnapshot(this, version, schema, current);
  }

  FactSums sums(FactHasher hasher) {
    return new FactSums(database, catalog.newest(), progress.lastVersion(), hasher);
  }

  void checkReadable(long version) {
    database.checkOpen();
    if (version < oldestVersion) {
      throw new UnreadableException("version " + version + " has been compacted away", null);
    }
  }

  void append(List<Entry> entries) {
    if (!entries.isEmpty() && unfinished.isFinishedBy(entries.getFirst())) {
      finishParts(entries.getFirst());
      append(entries.subList(1, entries.size()));
      return;
    }
    long[] weights = weigh(entries);
    dropParts();
    for (int from = 0, to = 1; from < entries.size(); from = to++) {
      Entry first = entries.get(from);
      long bytes = weights[from];
      if (bytes == RULES) {
        if (from > 0) {
          budget.checkWanted();
        }
        var rules = (Change.Rules) Change.decode(first.payload(), catalog.newest().program());
        appendRules(first, rules.program());
      } else if (bytes > budget.unslicedBytes()) {
        budget.run(bytes, () -> appendInSlices(first));
      } else {
        while (to < entries.size()
            && weights[to] != RULES
            && bytes + weights[to] <= budget.unslicedBytes() / 2) {
          bytes += weights[to++];
        }
        List<Entry> group = entries.subList(from, to);
        budget.run(bytes, () -> appendFacts(group));
      }
      if (bytes > BULK_BYTES) {
        hashIndexes.wroteMuch();
      }
    }
  }

  /**
   * The memory that it takes to save each entry, or {@link #RULES}. It decodes them all before any
   * is saved, so that one that is malformed or has no room changes nothing, and keeps none, since
   * each may be large.
   */
  private long[] weigh(List<Entry> entries) {
    var weights = new long[entries.size()];
    Program program = catalog.newest().program();
    long diskBytes = 0;
    for (int i = 0; i < weights.length; i++) {
      Entry entry = entries.get(i);
      long version = progress.lastVersion() + i;
      check(entry.version() == version + 1, "appending %s after %s", entry.version(), version);
      switch (Change.decode(entry.payload(), program)) {
        case Change.Rules(var next) -> {
          program = next;
          weights[i] = RULES;
          diskBytes += catalog.bytesToBuild(next);
        }
        case Change.Facts facts -> {
          weights[i] = facts.bytesToSave(program);
          diskBytes += weights[i] / MEMORY_FOR_A_STORED_BYTE;
        }
        case Change.Parts _ -> throw new MalformedException("an entry came without its parts");
        case Change.Trial _ -> throw new MalformedException("a trial came as an entry");
      }
      if (weights[i] > budget.heaviestEntryBytes()) {
        throw new MalformedException(
            ("version %d needs %d MiB with its indexes, which is more than one write may. If an"
                    + " earlier release wrote it, start the receiving node once with six times"
                    + " that much heap")
                .formatted(entry.version(), weights[i] >> 20));
      }
    }
    if (!entries.isEmpty()) {
      database.requireRoom(DiskReserve.WRITE, diskBytes);
    }
    return weights;
  }

  private void appendRules(Entry entry, Program program) {
    Schema schema = catalog.newest().followedBy(program, entry.version());
    catalog.buildIndexes(schema, budget);
    spellings.forgetFrom(catalog.newest().nextId());
    var _ = spellings.cover(schema.indexes(), budget::checkWanted);
    Progress next =
        commit(
            List.of(entry),
            batch -> batch.put(MetadataKeys.SCHEMA.at(entry.version()), schema.encode()));
    catalog.installed(schema);
    feed.add(Map.of(), entry.version());
    progress = next;
  }

  private void appendFacts(List<Entry> entries) {
    Schema schema = catalog.newest();
    var writer = new FactWriter(database, oldestVersion, entries.getFirst().version());
    List<Change.Facts> all = entries.stream().map(entry -> factsOf(entry, schema)).toList();
    for (int i = 0; i < all.size(); i++) {
      addEvents(writer, schema, all.get(i), entries.get(i).version());
    }
    Progress next =
        commit(
            entries,
            batch -> {
              writer.writeTo(batch);
              all.forEach(facts -> addSpellings(batch, facts));
            });
    feed.add(writer.events(), next.lastVersion());
    progress = next;
  }

  /** It is still one atomic write, which gathers outside the heap. */
  private void appendInSlices(Entry entry) {
    Schema schema = catalog.newest();
    Change.Facts facts = factsOf(entry, schema);
    Progress next =
        commit(
            List.of(entry),
            batch -> writeInSlices(batch, facts, entry.version(), budget.sliceBytes(), 0));
    feed.addLarge(addKeys(new WrittenKeys(), facts, schema), entry.version());
    progress = next;
  }

  private void writeInSlices(
      AtomicWrite batch, Change.Facts facts, long version, long sliceBytes, long part) {
    long seed = version + (part << Integer.SIZE);
    var writer = new SlicedWriter(database, batch, oldestVersion, version, sliceBytes, seed);
    for (FactRows rows : facts.parts()) {
      catalog.newest().indexes(rows.relation()).forEach(index -> writer.add(index, rows));
    }
    writer.flush();
    addSpellings(batch, facts);
  }

  private void addSpellings(AtomicWrite batch, Change.Facts facts) {
    for (FactRows rows : facts.parts()) {
      catalog.newest().indexes(rows.relation()).forEach(index -> spellings.add(batch, index, rows));
    }
  }

  List<byte[]> trialOf(Entry entry) {
    Program program = catalog.newest().program();
    return switch (Change.decode(entry.payload(), program)) {
      case Change.Rules(Program next) when catalog.bytesToBuild(next) > 0 ->
          List.of(entry.payload());
      case Change.Facts facts -> {
        long diskBytes = facts.bytesToSave(program) / MEMORY_FOR_A_STORED_BYTE;
        yield List.of(new Change.Trial(Math.toIntExact(diskBytes)).encode());
      }
      default -> List.of();
    };
  }

  void appendPart(Part part) {
    Schema schema = catalog.newest();
    Change change = Change.decode(part.payload(), schema.program());
    if (change instanceof Change.Trial(int diskBytes)) {
      database.requireRoom(DiskReserve.WRITE, diskBytes);
      return;
    }
    if (change instanceof Change.Rules(Program tried)) {
      database.requireRoom(DiskReserve.WRITE, catalog.bytesToBuild(tried));
      return;
    }
    if (part.version() != progress.lastVersion() + 1
        || (part.index() != 0 && !unfinished.isContinuedBy(part))
        || !(change instanceof Change.Facts facts)
        || facts.bytesToSave(schema.program()) > Write.MOST_BYTES_TO_SAVE) {
      throw new MalformedException(
          "part %d of version %d is out of place".formatted(part.index(), part.version()));
    }
    if (part.index() == 0) {
      dropParts();
      keysOfParts = new WrittenKeys();
      bytesOfParts = 0;
    }
    int indexes =
        facts.parts().stream()
            .mapToInt(rows -> schema.indexes(rows.relation()).size())
            .max()
            .orElse(0);
    long bytes = (long) indexes * part.payload().length;
    // Undoing parts takes up to as much room again, before it frees any.
    database.requireRoom(DiskReserve.BULK, bytesOfParts + bytes);
    bytesOfParts += bytes;
    var _ = addKeys(keysOfParts, facts, schema);
    hashIndexes.wroteMuch();
    budget.run(
        facts.bytesToSave(schema.program()),
        () ->
            database.writeUnsynced(
                batch -> {
                  unfinished.add(batch, part, indexesOf(facts, schema));
                  writeInSlices(batch, facts, part.version(), budget.unslicedBytes(), part.index());
                }));
  }

  /** The entry says nothing without its parts, so the log can't go on through it. */
  private void finishParts(Entry entry) {
    List<Entry> entries = List.of(entry);
    Progress next = progress.appended(entries, 0, logBudgetBytes, logKeptAfter).withEmptyLog();
    write(entries, unfinished::finish, next);
    feed.addLarge(keysOfParts, entry.version());
    keysOfParts = new WrittenKeys();
    hashIndexes.wroteMuch();
    progress = next;
  }

  void skipTo(long version, long epoch, long mac, long epochBetween, long lastReadable) {
    long first = progress.lastVersion() + 1;
    check(first < version, "skipping from %s to %s", first, version);
    dropParts();

    Schema schema = catalog.newest().followedBy(catalog.newest().program(), version);
    Progress next = progress.skippedTo(version, mac);
    write(
        List.of(),
        batch -> {
          log.beginEpoch(batch, first, epochBetween);
          log.beginEpoch(batch, version, epoch);
          catalog.hideAfter(lastReadable, batch);
          batch.put(MetadataKeys.SCHEMA.at(version), schema.encode());
        },
        next);
    catalog.installed(schema);
    catalog.forgetParsed();
    feed.add(Map.of(), version);
    progress = next;
  }

  boolean hasParts() {
    return !unfinished.isEmpty();
  }

  void dropParts() {
    unfinished.erase(progress.lastVersion(), budget);
  }

  private Progress commit(List<Entry> entries, Database.Changes effects) {
    long bytes = 0;
    for (Entry entry : entries) {
      bytes += ENTRY_OVERHEAD + entry.payload().length;
    }
    Progress next = progress.appended(entries, bytes, logBudgetBytes, logKeptAfter);
    write(entries, effects, next);
    return next;
  }

  private void write(List<Entry> entries, Database.Changes effects, Progress next) {
    database.write(
        batch -> {
          effects.writeTo(batch);
          for (Entry entry : entries) {
            log.append(batch, entry);
          }
          servedTimes.writeTo(batch);
          savedReaders.writeTo(batch);
          record(batch, next);
        });
  }

  void close() {
    database.close();
    hashIndexes.close();
    catalog.newest().memory().abandon();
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
    dropLog(database, progress, damage, next -> progress = next);
  }

  /**
   * @param onSaved is told of the new progress before the entries go
   */
  static void dropLog(
      Database database,
      Progress progress,
      LogDamagedException damage,
      Consumer<Progress> onSaved) {
    LOG.warn(
        "a replication log is corrupt, and is dropped; no fact is lost: {}", damage.getMessage());
    Progress next = progress.withEmptyLog();
    database.write(batch -> batch.put(MetadataKeys.PROGRESS.prefix(), next.encode()));
    onSaved.accept(next);
    database.emptyLog();
  }

  /**
   * Gives up the versions before one. Only after this may their events be dropped.
   *
   * @param others saved in the same atomic write
   */
  void retainFrom(long version, Database.Changes others) {
    Progress next = progress.retaining(Math.max(version, oldestVersion));
    database.write(
        batch -> {
          others.writeTo(batch);
          record(batch, next);
        });
    oldestVersion = next.oldestVersion();
    progress = next;
    forgotten = Retention.forgotten(database);
  }

  private void record(AtomicWrite batch, Progress next) {
    log.trim(batch, progress.firstLogged(), next.firstLogged());
    batch.put(
        MetadataKeys.PROGRESS.prefix(),
        next.encodeWithSlashes(catalog.newest(), spellings.isWhole()));
  }
}
