package org.peerlog.peer.store.rocks;

import static org.peerlog.datalog.value.Invariants.check;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.error.InvalidException;
import org.peerlog.datalog.store.Checkpoint;
import org.peerlog.datalog.store.DiskReserve;
import org.peerlog.datalog.store.Entry;
import org.peerlog.datalog.store.FactHasher;
import org.peerlog.datalog.store.Forgotten;
import org.peerlog.datalog.store.Installation;
import org.peerlog.datalog.store.OpenQuery;
import org.peerlog.datalog.store.Part;
import org.peerlog.datalog.store.ReaderLoss;
import org.peerlog.datalog.store.Reading;
import org.peerlog.datalog.store.Reception;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.store.Store;
import org.peerlog.datalog.store.StoreFailedException;
import org.peerlog.datalog.store.StoreSettings;
import org.peerlog.datalog.store.SumScan;
import org.peerlog.datalog.store.Transfer;
import org.peerlog.datalog.store.UnreadableException;
import org.peerlog.datalog.store.Write;
import org.peerlog.datalog.store.entry.Change;
import org.peerlog.datalog.store.entry.Preparer;
import org.peerlog.peer.store.rocks.database.Database;
import org.peerlog.peer.store.rocks.database.LogDamagedException;
import org.peerlog.peer.store.rocks.database.StoreFolder;
import org.peerlog.peer.store.rocks.database.StoreHealth;
import org.peerlog.peer.store.rocks.database.TableCheck;
import org.peerlog.peer.store.rocks.database.Tuning;
import org.peerlog.peer.store.rocks.read.ReadResources;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One copy's folder and the {@link StoreState} in it; and the turns that its writers take. */
final class RocksStore implements Store {
  private interface Turn {
    void take() throws IOException;
  }

  private static final Logger LOG = LoggerFactory.getLogger(RocksStore.class);

  /** A write is refused before its append would be, since that ends an epoch. */
  private static final long USUAL_APPEND_BYTES = 4 << 20;

  /** A little under the second between two calls of {@link #syncTimeIfIdle}. */
  private static final long IDLE_NANOS = Duration.ofMillis(800).toNanos();

  private final StoreSettings settings;
  private final Tuning tuning;
  private final ReadResources reads;
  private final AppendBudget appends;
  private final Consumer<RocksStore> onClose;
  private final StoreHealth health;
  private final StoreFolder folder;
  private final int format;

  /** Fair, so that a sweep, which takes it again and again, lets appends in. */
  private final ReentrantLock writing = new ReentrantLock(true);

  /** Also its own lock, which is taken after {@link #writing}. */
  private final Preparer preparer = new Preparer();

  private final byte[] noteAtOpening;

  private volatile StoreState state;
  private volatile byte[] metadata;
  private volatile long lostVersion;

  /** When the last served time was noted, if it has not been synced. */
  private OptionalLong unsyncedTimeNanos = OptionalLong.empty();

  RocksStore(
      Path root,
      StoreSettings settings,
      Tuning tuning,
      ReadResources reads,
      AppendBudget appends,
      Consumer<RocksStore> onClose) {
    this.settings = settings;
    this.tuning = tuning;
    this.reads = reads;
    this.appends = appends;
    this.onClose = onClose;
    this.health = new StoreHealth(root);
    this.folder = new StoreFolder(root, health);
    try {
      if (folder.formatText().equals(StoreFolder.formatLine(FormatOne.NUMBER))) {
        new FormatOne(tuning, health).convertInPlace(root, folder);
      }
      this.format = folder.chooseFormat(settings.format());
      Path database = folder.recover(this::create);
      this.metadata = folder.readMetadata();
      this.lostVersion = folder.readLostVersion();
      this.noteAtOpening = folder.recoverNote();
      this.state = open(database);
    } catch (IOException e) {
      throw health.stop(e);
    }
    try {
      folder.writeFormat(format); // Last, so that a store which does not open keeps its format.
    } catch (IOException e) {
      state.close();
      throw health.stop(e);
    }
    // Only now is it known that no other process has the folder.
    folder.clearScratch();
  }

  private void create(Path path) {
    new Database(path, tuning, health).close();
  }

  private StoreState open(Path path) {
    var database = new Database(path, tuning, health);
    try {
      var opened =
          new StoreState(database, reads, folder.hashIndexes(), settings.logBytes(), appends);
      opened.servedTimes().recover(folder.readServed(), opened.progress().lastVersion());
      return opened;
    } catch (RuntimeException e) {
      database.close();
      // Damage fails a checksum, and has stopped the store already. These bytes are as written.
      throw stopAsUnreadable(health, e);
    }
  }

  static StoreFailedException stopAsUnreadable(StoreHealth health, RuntimeException why) {
    return health.stop(
        ("holds %s that this release can't read (%s). It has been left as it is; run the release"
                + " that wrote it")
            .formatted(why instanceof InvalidException ? "rules" : "data", why.getMessage()),
        why);
  }

  @Override
  public long lastVersion() {
    return state.progress().lastVersion();
  }

  @Override
  public long lastMac() {
    return state.progress().lastMac();
  }

  @Override
  public long epochAt(long version) {
    StoreState current = state;
    long last = current.progress().lastVersion();
    check(version <= last, "asked for the epoch of version %s, at %s", version, last);
    return current.log().epochAt(version);
  }

  @Override
  public Entry prepare(Write write, long epoch) {
    synchronized (preparer) {
      StoreState current = state;
      current.database().requireRoom(DiskReserve.WRITE, USUAL_APPEND_BYTES);
      long version = current.progress().lastVersion();
      try {
        return preparer.prepare(
            write, epoch, current.snapshot(version, version), current.log()::epochAt);
      } catch (UnreadableException e) {
        current.database().checkOpen();
        throw e;
      }
    }
  }

  @Override
  public void abandonPrepared() {
    writing.lock();
    try {
      synchronized (preparer) {
        preparer.abandon();
      }
    } finally {
      writing.unlock();
    }
  }

  @Override
  public void append(List<Entry> entries) {
    inTurn(
        () -> {
          state.append(entries);
          synchronized (preparer) {
            preparer.forgetThrough(lastVersion());
          }
        });
  }

  @Override
  public void appendPart(Part part) {
    inTurn(() -> state.appendPart(part));
  }

  @Override
  public List<byte[]> trialOf(Entry entry) {
    return state.trialOf(entry);
  }

  @Override
  public OptionalLong sum(FactHasher hasher) {
    return state.sums(hasher).whole();
  }

  @Override
  public LongPredicate readableVersions() {
    StoreState current = state;
    return VersionSpan.readableIn(current.database(), current.progress());
  }

  @Override
  public SumScan scanSums(FactHasher hasher, LongUnaryOperator weightBefore) {
    StoreState current = state;
    return new WeightedSums(current.database(), current.progress(), hasher, weightBefore);
  }

  @Override
  public boolean couldHavePrepared(List<Entry> entries) {
    Program program = state.catalog().newest().program();
    return entries.stream()
        .map(entry -> Change.decode(entry.payload(), program))
        .takeWhile(change -> !(change instanceof Change.Rules))
        .allMatch(change -> change instanceof Change.Facts facts && facts.isWellFormed(program));
  }

  @Override
  public long[] changesOfSum(List<Entry> entries, FactHasher hasher) {
    Set<Entry> differences;
    synchronized (preparer) {
      differences = preparer.differences();
    }
    return state.sums(hasher).changesBy(entries, differences);
  }

  @Override
  public long changeOfSum(Part part, FactHasher hasher) {
    return state.sums(hasher).changeBy(part);
  }

  @Override
  public void skipTo(long version, long epoch, long mac, long epochBetween, long lastReadable) {
    inTurn(() -> state.skipTo(version, epoch, mac, epochBetween, lastReadable));
  }

  @Override
  public void dropParts() {
    if (state.hasParts()) {
      inTurn(() -> state.dropParts());
    }
  }

  @Override
  public Path scratchFolder() {
    return folder.scratch();
  }

  @Override
  public long firstLoggedVersion() {
    return state.progress().firstLogged();
  }

  @Override
  public List<Entry> readLog(long fromVersion, int maxBytes) {
    StoreState current = state;
    try {
      return current.log().read(fromVersion, current.progress().lastVersion(), maxBytes);
    } catch (LogDamagedException e) {
      inTurn(() -> current.dropLog(e));
      return List.of();
    }
  }

  @Override
  public void keepLogAfter(long version) {
    state.keepLogAfter(version);
  }

  @Override
  public void noteServed(long version) {
    noteServed(version, System.currentTimeMillis());
  }

  void noteServed(long version, long nowMillis) {
    ServedTimes times = state.servedTimes();
    try {
      if (!times.has(version)) {
        folder.writeServed(times.add(version, nowMillis));
        unsyncedTimeNanos = OptionalLong.of(System.nanoTime());
      }
    } catch (IOException e) {
      throw health.stop(e);
    }
  }

  @Override
  public boolean hasUnsyncedTime() {
    return unsyncedTimeNanos.isPresent();
  }

  @Override
  public void syncTimeIfIdle() {
    try {
      if (hasUnsyncedTime() && System.nanoTime() - unsyncedTimeNanos.getAsLong() >= IDLE_NANOS) {
        folder.syncServed();
        unsyncedTimeNanos = OptionalLong.empty();
      }
    } catch (IOException e) {
      throw health.stop(e);
    }
  }

  @Override
  public long versionServedBy(long millis) {
    return state.servedTimes().versionServedBy(millis);
  }

  @Override
  public Map<Long, Long> servedTimes(long fromVersion, long throughVersion) {
    return state.servedTimes().between(fromVersion, throughVersion);
  }

  @Override
  public void addServedTimes(Map<Long, Long> times) {
    inTurn(() -> state.servedTimes().addAll(times));
  }

  @Override
  public Map<OpenQuery, Long> keptVersions() {
    return state.savedReaders().read();
  }

  @Override
  public void saveKeptVersions(
      Map<OpenQuery, Long> added, Collection<OpenQuery> dropped, boolean mayWaitForEntry) {
    inTurn(() -> state.savedReaders().save(added, dropped, mayWaitForEntry));
  }

  @Override
  public List<ReaderLoss> readerLosses() {
    return state.savedReaders().readLosses();
  }

  @Override
  public void saveReaderLosses(List<ReaderLoss> losses) {
    inTurn(() -> state.savedReaders().saveLosses(losses));
  }

  @Override
  public byte[] metadata() {
    return metadata.clone();
  }

  @Override
  public void saveMetadata(byte[] bytes) {
    inTurn(
        () -> {
          folder.writeMetadata(bytes);
          metadata = bytes.clone();
          lostVersion = 0;
          StoreFolder.deleteScratch(folder.incoming());
        });
  }

  @Override
  public void saveInterimMetadata(byte[] bytes) {
    inTurn(
        () -> {
          folder.writeInterimMetadata(bytes);
          metadata = bytes.clone();
        });
  }

  @Override
  public void saveNote(byte[] note) {
    try {
      folder.writeNote(note); // Not in turn, since nothing else writes that file.
    } catch (IOException e) {
      throw health.stop(e);
    }
  }

  @Override
  public void syncNote() {
    try {
      folder.syncNote();
    } catch (IOException e) {
      throw health.stop(e);
    }
  }

  @Override
  public byte[] noteAtOpening() {
    return noteAtOpening.clone();
  }

  @Override
  public long lostVersion() {
    return lostVersion;
  }

  @Override
  public Checkpoint checkpoint() {
    var made = new Checkpoint[1];
    inTurn(
        () -> {
          try {
            TableCheck.runOnLog(state.database());
          } catch (LogDamagedException e) {
            state.dropLog(e);
          }
          made[0] = CheckpointFiles.of(state, format, folder.newScratch());
        });
    return made[0];
  }

  @Override
  public Installation install() {
    state.database().checkOpen();
    try {
      return new IncomingCheckpoint(
          folder.newScratch(),
          format,
          tuning,
          health,
          arrived -> inTurn(() -> replaceState(arrived)));
    } catch (IOException e) {
      throw health.stop(e);
    }
  }

  @Override
  public Transfer transfer(byte[] bookmark) {
    Bookmark reached = bookmark.length == 0 ? null : Bookmark.decode(bookmark);
    var made = new Transfer[1];
    inTurn(
        () -> {
          state.dropParts();
          mendManifest(); // This may be the only copy until the other has been filled.
          state.database().writeUnsynced(state.servedTimes()::writeTo); // No entry has the last.
          made[0] =
              reached != null && canResume(reached)
                  ? OutgoingRecords.after(reached, state.database().hold(), state.progress())
                  : new OutgoingRecords(state.database().hold(), state.progress());
        });
    return made[0];
  }

  /** Whether this store still has that version, with the same rules, and the log from there on. */
  private boolean canResume(Bookmark bookmark) {
    Progress now = state.progress();
    long version = bookmark.progress().lastVersion();
    return version >= Math.max(now.oldestVersion(), now.firstLogged() - 1)
        && version <= now.lastVersion()
        && epochAt(version) == bookmark.epoch()
        && state.catalog().at(now.lastVersion()).version() <= version;
  }

  @Override
  public byte[] bookmark() {
    return ResumableReception.bookmarkIn(folder.incoming(), tuning);
  }

  @Override
  public Reception receive() {
    state.database().checkOpen();
    return new ResumableReception(
        folder.incoming(),
        tuning,
        health,
        forgotten(),
        arrived -> inTurn(() -> replaceState(arrived)));
  }

  /** See {@link org.peerlog.datalog.store.Stores#openAgain}. */
  void takeBackIfSound() {
    inTurn(
        () -> {
          if (lastVersion() == 0
              && folder.soundSetAside(tuning).orElse(null) instanceof Path sound) {
            LOG.warn("{} can be read again, and is put back; check the disk", sound);
            replaceState(sound);
          }
        });
  }

  private void replaceState(Path replacement) throws IOException {
    synchronized (preparer) {
      preparer.abandon();
      state.close();
      folder.supersede(replacement);
      state = open(folder.recover(this::create));
    }
  }

  @Override
  public Reading snapshot(long version, long newestVersion) {
    StoreState current = state;
    if (Math.max(version, newestVersion) > current.progress().lastVersion()) {
      return new Reading.Unavailable();
    }
    try {
      current.database().checkOpen();
      Snapshot snapshot = current.snapshot(version, newestVersion);
      // Afterwards, since a sweep may have dropped this version's rules meanwhile.
      long oldest = current.progress().oldestVersion();
      return version >= oldest
          ? new Reading.Ready(snapshot)
          : new Reading.VersionGone(
              "version %d has expired or been forgotten; the oldest is %d"
                  .formatted(version, oldest));
    } catch (StoreFailedException _) {
      return new Reading.Unavailable();
    } catch (InvalidException _) {
      return new Reading.VersionGone(
          "version %d was given up, or has rules that this release can't read".formatted(version));
    }
  }

  @Override
  public long oldestVersion() {
    return state.progress().oldestVersion();
  }

  @Override
  public Forgotten forgotten() {
    return state.forgotten();
  }

  @Override
  public void forget(Forgotten order) {
    inTurn(() -> new Retention(state, writing).forget(order));
  }

  @Override
  public void verifyFacts() {
    TableCheck.runOnFacts(state.database());
  }

  @Override
  public Map<String, Long> relationSizes() {
    return RelationSizes.of(state);
  }

  @Override
  public void onFailure(Consumer<StoreFailedException> listener) {
    health.onFailure(listener);
  }

  Database database() {
    return state.database();
  }

  @Override
  public void expectLoad() {
    state.hashIndexes().expectLoad();
  }

  void buildHashIndexesAhead(long nowNanos, long leastBytes) {
    state.hashIndexes().buildAhead(nowNanos, leastBytes);
  }

  void mergeTail(long nowNanos) {
    try {
      state.database().compactions().mergeTail(nowNanos);
    } catch (StoreFailedException _) {
      // It was closed or replaced meanwhile; or it stopped, and the listener has been told.
    }
  }

  /** Writes nothing unless it must, since that would stop an idle copy whose disk is full. */
  void mendManifest() {
    try {
      inTurn(
          () -> {
            if (!state.database().hasSoundManifest()) {
              state.database().renewManifest();
            }
          });
    } catch (StoreFailedException _) {
      // It was closed meanwhile; or it stopped, and the listener has been told.
    }
  }

  void checkTables() {
    try {
      StoreState current = state;
      try {
        TableCheck.run(current.database());
      } catch (LogDamagedException e) {
        inTurn(() -> current.dropLog(e));
      }
    } catch (StoreFailedException _) {
      // It was closed or replaced meanwhile; or it stopped, and the listener has been told.
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt(); // The node is stopping.
    }
  }

  /**
   * One pass of {@link Retention}. Passes must not overlap.
   *
   * @param nowMillis by a clock that never jumps; only its differences count
   */
  void forgetOldVersions(long nowMillis) {
    try {
      StoreState current = state;
      new Retention(current, writing)
          .pass(
              current.millisSinceLastPass(nowMillis),
              settings.retention(),
              current.servedVersion());
    } catch (StoreFailedException _) {
      // It was closed or replaced meanwhile; or it stopped, and the listener has been told.
    }
  }

  @Override
  public void close() {
    writing.lock();
    try {
      mendManifest(); // The last chance, since the next start will read it.
      state.close();
    } finally {
      folder.closeFiles();
      writing.unlock();
    }
    onClose.accept(this);
  }

  private void inTurn(Turn turn) {
    writing.lock();
    try {
      state.database().checkOpen();
      turn.take();
    } catch (IOException e) {
      throw health.stop(e);
    } finally {
      writing.unlock();
    }
  }
}
