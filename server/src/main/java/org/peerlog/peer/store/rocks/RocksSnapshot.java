package org.peerlog.peer.store.rocks;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.ast.Index;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.store.KeyHashes;
import org.peerlog.datalog.store.Page;
import org.peerlog.datalog.store.SkipEpochs;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.store.SortedPage;
import org.peerlog.datalog.store.StoreFailedException;
import org.peerlog.datalog.store.UnreadableException;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.process.Heartbeat;
import org.peerlog.peer.store.rocks.facts.Events;
import org.peerlog.peer.store.rocks.facts.Scan;
import org.peerlog.peer.store.rocks.facts.SortKeys;
import org.peerlog.peer.store.rocks.facts.Spellings;
import org.peerlog.peer.store.rocks.facts.StoredIndex;
import org.peerlog.peer.store.rocks.read.ChangeFeed;
import org.peerlog.peer.store.rocks.read.HashIndex;
import org.peerlog.peer.store.rocks.read.ScanCache;

/**
 * Reads one version. A lookup is served from an {@link IndexSurvey} or a {@link HashIndex} if its
 * key has not been written since that was built, and all else through the {@link ScanCache}.
 *
 * <p>Invariant: a page is returned only if the version was still retained <i>after</i> it was read.
 * Nothing pins a version, so that is what keeps compaction from making a page wrong.
 */
final class RocksSnapshot implements Snapshot {
  /** A small write reads each key several times. A load would only empty the queries' cache. */
  private static final int MOST_CACHED_FOR_A_WRITE = 1000;

  private final StoreState state;
  private final ChangeFeed feed;
  private final long version;
  private final Schema schema;
  private final Schema currentSchema;

  /** A rule often reads several relations by the same value, and one record has them all. */
  private HashIndex.@Nullable KeyRecord lastRecord;

  /** Between those reads, it may look another value up. */
  private HashIndex.@Nullable KeyRecord recordBefore;

  private long scansForWrite;

  RocksSnapshot(StoreState state, long version, Schema schema, Schema currentSchema) {
    this.state = state;
    this.feed = state.feed();
    this.version = version;
    this.schema = schema;
    this.currentSchema = currentSchema;
  }

  @Override
  public long version() {
    return version;
  }

  @Override
  public long epoch() {
    try {
      return state.log().epochAt(version);
    } catch (StoreFailedException e) {
      throw e.asUnreadable();
    }
  }

  @Override
  public boolean isUnwrittenSince(long earlier) {
    try {
      return SkipEpochs.isUnwrittenSince(earlier, version, state.log()::epochAt);
    } catch (StoreFailedException e) {
      throw e.asUnreadable();
    }
  }

  @Override
  public boolean isCutOffFrom(long other) {
    try {
      return SkipEpochs.isCutOff(other, version, state.log()::epochAt);
    } catch (StoreFailedException e) {
      throw e.asUnreadable();
    }
  }

  @Override
  public long lastWrite() {
    try {
      return state.lastLoadBy(version);
    } catch (StoreFailedException e) {
      throw e.asUnreadable();
    }
  }

  @Override
  public long servedMillis() {
    try {
      return state.servedTimes().millisOf(state.lastLoadBy(version));
    } catch (StoreFailedException _) {
      return 0; // No row rests on it, and the next read meets the failure.
    }
  }

  @Override
  public Program program() {
    return schema.program();
  }

  @Override
  public Program currentProgram() {
    return currentSchema.program();
  }

  @Override
  public void holdPrograms(MemoryAccount holder, int peer) {
    schema.memory().hold(holder, peer);
    if (!currentSchema.equals(schema)) {
      currentSchema.memory().hold(holder, peer);
    }
  }

  @Override
  public boolean isUnchanged(int keyHash, long otherVersion) {
    return feed.isUnchanged(keyHash, version, otherVersion);
  }

  @Override
  public boolean isValueUnchanged(int valuePart, long otherVersion) {
    return feed.isValueUnchanged(valuePart, version, otherVersion);
  }

  @Override
  public boolean areGroupsUnchanged(long groups, long otherVersion) {
    return feed.areGroupsUnchanged(groups, version, otherVersion);
  }

  @Override
  public long prefetchChanges(int valueHash) {
    return feed.prefetch(valueHash);
  }

  @Override
  public long generation() {
    return (long) schema.serial() << Integer.SIZE | Integer.toUnsignedLong(currentSchema.serial());
  }

  @Override
  public Page read(Index index, Value[] key) {
    return read(index, key, /* distinct= */ false, /* isOfAQuery= */ true);
  }

  @Override
  public Page readDistinct(Index index, Value[] key) {
    return read(index, key, /* distinct= */ true, /* isOfAQuery= */ true);
  }

  @Override
  public Page readFolded(Index index, Value lead, Value key) {
    StoredIndex stored = schema.index(index.ordinal());
    if (!state.spellings().covers(stored)) {
      return Snapshot.super.readFolded(index, lead, key);
    }
    return isKnownToLack(index, stored, KeyHashes.ofValue(lead))
        ? checked(Page.EMPTY)
        : readSpellings(index, lead, key, null);
  }

  private Page readSpellings(Index index, Value lead, Value key, byte @Nullable [] from) {
    StoredIndex stored = schema.index(index.ordinal());
    try {
      Spellings.Found found = state.spellings().find(stored, lead, key, from);
      if (!state.spellings().covers(stored)) {
        throw new UnreadableException("the spellings of a dropped index have been swept", null);
      }
      List<Supplier<Page>> lookups = new ArrayList<>();
      found.keys().forEach(each -> lookups.add(() -> read(index, each)));
      if (found.resume() instanceof byte[] resume) {
        lookups.add(() -> readSpellings(index, lead, key, resume));
      }
      return checked(Page.chain(lookups));
    } catch (StoreFailedException e) {
      throw e.asUnreadable();
    }
  }

  @Override
  public Page readForWrite(Index index, Value[] key, boolean isDistinct) {
    return read(index, key, isDistinct, /* isOfAQuery= */ false);
  }

  @Override
  public boolean isEmpty(Index index) {
    if (schema.surveys().get(index.ordinal()) instanceof IndexSurvey seen
        && (!seen.isEmpty || isUnchanged(KeyHashes.ofRelation(index.relation()), seen.version))) {
      return seen.isEmpty;
    }
    return surveyAnew(index) instanceof IndexSurvey now && now.isEmpty;
  }

  @Override
  public boolean hasFacts(Index index) {
    if (schema.surveys().get(index.ordinal()) instanceof IndexSurvey seen
        && isUnchanged(seen.keyHashOfSample, seen.version)) {
      return seen.hasFacts;
    }
    return surveyAnew(index) instanceof IndexSurvey now && now.hasFacts;
  }

  @Override
  public boolean mayHaveSlashInLead(Index index, Runnable pause) {
    StoredIndex stored = schema.index(index.ordinal());
    Runnable between =
        () -> {
          pause.run();
          state.checkReadable(version);
        };
    try {
      return !state.hasWrittenSince(version, stored)
          || stored.leadSlashes().mayHave(state.database(), stored, version, between);
    } catch (StoreFailedException e) {
      throw e.asUnreadable();
    }
  }

  private @Nullable IndexSurvey surveyAnew(Index index) {
    if (version != state.progress().lastVersion()) {
      return null;
    }
    try {
      var survey = new IndexSurvey(index, read(index, Value.NONE), version);
      schema.surveys().set(index.ordinal(), survey);
      return survey;
    } catch (UnreadableException _) {
      return null; // The lookup will meet that too, if it needs the disk.
    }
  }

  @Override
  public long prefetch(int valueHash, boolean isSecondStep) {
    return state.hashIndexes().prefetch(valueHash, isSecondStep);
  }

  @Override
  public SortedPage readSorted(Index index, byte @Nullable [] from, int mostFacts) {
    try {
      StoredIndex stored = schema.index(index.ordinal());
      SortedPage page = SortKeys.read(state.database(), stored, from, mostFacts, version);
      state.checkReadable(version);
      return page;
    } catch (StoreFailedException e) {
      throw e.asUnreadable();
    }
  }

  @Override
  public Page scanLeads(Index index) {
    return leadsFrom(index, null);
  }

  @Override
  public @Nullable List<Value> leadsWrittenSince(Index index, long earlier) {
    return feed.leadsAdded(schema.index(index.ordinal()), earlier, version);
  }

  private Page leadsFrom(Index index, byte @Nullable [] from) {
    Heartbeat.beat();
    SortedPage page = readSorted(index, from, PAGE_ROWS);
    List<Value> leads = new ArrayList<>();
    for (byte[] fact : page.facts()) {
      Value lead = Events.lead(fact);
      if (leads.isEmpty() || !leads.getLast().equals(lead)) {
        leads.add(lead);
      }
    }
    return new Page(
        leads.toArray(Value.NONE),
        leads.size(),
        page.resume() == null ? null : () -> leadsFrom(index, page.resume()));
  }

  private Page read(Index index, Value[] key, boolean distinct, boolean isOfAQuery) {
    StoredIndex stored = schema.index(index.ordinal());
    Page page = null;
    if (key.length > 0) {
      int valueHash = KeyHashes.ofValue(key[0]);
      page =
          isKnownToLack(index, stored, valueHash)
              ? Page.EMPTY
              : readHashIndex(stored, key, valueHash, distinct);
    }
    if (page == null) {
      byte[] prefix = Events.prefix(stored.id(), key);
      return scan(stored, Snapshot.keyHash(index, key), prefix, prefix, distinct, isOfAQuery);
    }
    return checked(page);
  }

  private boolean isKnownToLack(Index index, StoredIndex stored, int valueHash) {
    return schema.surveys().get(index.ordinal()) instanceof IndexSurvey seen
        && seen.lacks(valueHash)
        && isUnchanged(stored.keyHash(valueHash), seen.version);
  }

  private Page checked(Page page) {
    try {
      state.checkReadable(version);
      return page;
    } catch (StoreFailedException e) {
      throw e.asUnreadable();
    }
  }

  /** Null if no hash index can say. */
  private @Nullable Page readHashIndex(
      StoredIndex index, Value[] key, int valueHash, boolean distinct) {
    HashIndex file = state.hashIndexes().fileOf(index);
    if (file == null) {
      return null;
    }
    if (lastRecord != null && !lastRecord.isOf(file, key[0])) {
      HashIndex.KeyRecord other = recordBefore;
      recordBefore = lastRecord;
      lastRecord = other;
    }
    HashIndex.KeyRecord record =
        lastRecord != null && lastRecord.isOf(file, key[0]) ? lastRecord : null;
    if (!isUnchanged(index.keyHash(valueHash), file.version())) {
      return null;
    }
    try {
      if (record == null) {
        Heartbeat.beat(); // A worker whose reads return is not stuck, however slow they are.
        record = file.find(key[0], valueHash);
        lastRecord = record;
      }
      return record.read(index, key, distinct);
    } catch (IOException e) {
      state.hashIndexes().failed(file, e);
      return null;
    }
  }

  private Page scan(
      StoredIndex index,
      int keyHash,
      byte[] prefix,
      byte[] from,
      boolean distinct,
      boolean isOfAQuery) {
    Heartbeat.beat();
    try {
      Scan facts =
          isOfAQuery || scansForWrite++ < MOST_CACHED_FOR_A_WRITE
              ? state.scans().read(index, keyHash, prefix, from, version, isOfAQuery)
              : Scan.of(state.database(), index, prefix, from, version);
      state.checkReadable(version);
      facts = distinct ? facts.distinctAfter(prefix) : facts;
      byte[] resume = facts.resume();
      return new Page(
          facts.cells(index),
          facts.events().size(),
          resume == null ? null : () -> scan(index, keyHash, prefix, resume, distinct, isOfAQuery));
    } catch (StoreFailedException e) {
      throw e.asUnreadable();
    }
  }

  /** The file that has an index now, if any. */
  @Nullable HashIndex hashIndexOf(Index index) {
    return state.hashIndexes().fileOf(schema.index(index.ordinal()));
  }
}
