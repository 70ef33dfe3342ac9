package org.peerlog.peer.store.rocks.database;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.StampedLock;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.store.DiskReserve;
import org.peerlog.datalog.store.StoreFailedException;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.DBOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.Range;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * One open RocksDB.
 *
 * <p>Invariant: every native call goes through {@link #call}. So none runs during or after closing,
 * which would crash the process, and every error stops the store.
 */
public final class Database implements AutoCloseable {
  public interface Call<A, R extends @Nullable Object> {
    R on(A argument) throws RocksDBException;
  }

  public interface Changes {
    void writeTo(AtomicWrite batch) throws RocksDBException;
  }

  /** About what a write buffer spends on a record, besides its bytes. */
  private static final int RECORD_OVERHEAD = 24;

  private static final long SMALL_BYTES = 4 << 20;
  private static final long AMPLE_BYTES = 4L << 30;
  private static final long AMPLE_NANOS = Duration.ofSeconds(2).toNanos();

  /** A lock on a file keeps out only other processes. */
  private static final Set<Path> OPEN_FOLDERS = ConcurrentHashMap.newKeySet();

  private final Path folder;
  private final Tuning tuning;
  private final StoreHealth health;
  private final RocksDB db;
  private final List<ColumnFamilyHandle> families = new CopyOnWriteArrayList<>();

  /** Closed only with the database, since a reader may still be using one. */
  private final List<ColumnFamilyHandle> droppedFamilies = new CopyOnWriteArrayList<>();

  private final Set<Integer> spacesWithLongKeys = ConcurrentHashMap.newKeySet();
  private final Set<Moment> moments = ConcurrentHashMap.newKeySet();
  private final Compactions compactions;
  private final StampedLock inUse = new StampedLock();
  private final AtomicLong bufferedBytes = new AtomicLong();

  /** Writes take turns, so that each knows whether all before it are durable. */
  private final ReentrantLock logging = new ReentrantLock(true);

  private boolean isAllSynced = true;
  private volatile long lastWriteNanos;
  private volatile long ampleUntilNanos = System.nanoTime();
  private volatile boolean closed;

  /** Creates it if the folder is empty. */
  public Database(Path folder, Tuning tuning, StoreHealth health) {
    this(folder, tuning, tuning.database(), tuning.families(), health);
  }

  /**
   * Opens it without reading or merging the log's tables, so that the log can be emptied. RocksDB
   * then overlooks other damage too, so this is only for a draft that is checked before and after.
   */
  public static Database despiteItsLog(Path folder, Tuning tuning, StoreHealth health) {
    return new Database(
        folder, tuning, tuning.lenientDatabase(), tuning.familiesWithUnmergedLog(), health);
  }

  private Database(
      Path folder,
      Tuning tuning,
      DBOptions options,
      List<ColumnFamilyDescriptor> wanted,
      StoreHealth health) {
    this.tuning = tuning;
    this.health = health;
    this.folder = folder.toAbsolutePath().normalize();
    if (!OPEN_FOLDERS.add(this.folder)) {
      throw health.stop(new IOException("this process holds its LOCK"));
    }
    try {
      checkFiles();
      tuning.mergeRoom().measure(folder);
      db = RocksDB.open(options, folder.toString(), wanted, families);
    } catch (RocksDBException | IOException | RuntimeException e) {
      OPEN_FOLDERS.remove(this.folder);
      throw health.stop(e);
    }
    compactions = new Compactions(this, tuning.mergeRoom());
    tuning.mergeRoom().add(this);
    try {
      ManifestSeal.renew(folder);
      findLongKeys();
    } catch (RocksDBException | IOException e) {
      close();
      throw health.stop(e);
    }
  }

  /** Holds RocksDB's own lock meanwhile, since the check may cut a log short. */
  private void checkFiles() throws IOException, RocksDBException {
    try (FileChannel lock =
        FileChannel.open(
            folder.resolve("LOCK"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      if (lock.tryLock() == null) {
        throw new IOException("another process holds its LOCK");
      }
      LogCheck.run(folder, tuning, health);
    }
  }

  /** Looks into a database that is not open, and changes none of its files. */
  public static <R> R readClosed(
      Path folder, DBOptions options, List<ColumnFamilyDescriptor> wanted, Call<RocksDB, R> call)
      throws RocksDBException {
    List<ColumnFamilyHandle> families = new ArrayList<>();
    try (RocksDB db = RocksDB.openReadOnly(options, folder.toString(), wanted, families)) {
      try {
        return call.on(db);
      } finally {
        families.forEach(ColumnFamilyHandle::close);
      }
    }
  }

  /**
   * Has RocksDB write a new manifest from what it holds in memory. It never reads the old one while
   * it runs, so damage there would otherwise show only in a checkpoint, or at the next start.
   */
  public void renewManifest() {
    call(
        db -> {
          db.setDBOptions(Tuning.manifestLimit(/* isReached= */ true));
          try (var options = new FlushOptions().setWaitForFlush(true)) {
            // The manifest is replaced when it next changes, and a flush of nothing is no change.
            writeUnsynced(batch -> batch.delete(MetadataKeys.space(0)));
            db.flush(options, families);
          } finally {
            db.setDBOptions(Tuning.manifestLimit(/* isReached= */ false));
          }
          try {
            ManifestSeal.renew(folder);
          } catch (NoSuchFileException _) {
            // A merge has just replaced it again. A seal counts only for the manifest that it
            // names.
          } catch (IOException e) {
            throw health.stop(e);
          }
          return db;
        });
  }

  /**
   * Checks a checkpoint of this database as a start and a {@link TableCheck} would. Its tables are
   * links to this database's, so if it is damaged, this database is checked too.
   *
   * @throws StoreFailedException if it is unsound
   */
  public void verifyCheckpoint(Path checkpoint) throws IOException {
    var itsHealth = new StoreHealth(checkpoint);
    try {
      LogCheck.runOnWhole(checkpoint, itsHealth);
      readClosed(
          checkpoint,
          tuning.database(),
          tuning.families(),
          copy -> {
            copy.verifyChecksum();
            return copy;
          });
    } catch (RocksDBException e) {
      TableCheck.runOnFacts(this);
      throw itsHealth.stop(e);
    }
  }

  /**
   * See {@link DiskReserve#require}. A disk with far more room than it could fill meanwhile is
   * asked about small writes only now and then.
   */
  public void requireRoom(DiskReserve reserve, long bytes) {
    checkOpen();
    long now = System.nanoTime();
    if (bytes > SMALL_BYTES || now - ampleUntilNanos >= 0) {
      ampleUntilNanos = reserve.require(folder, bytes) > AMPLE_BYTES ? now + AMPLE_NANOS : now;
    }
  }

  public boolean hasSoundManifest() {
    return LogCheck.hasSoundManifest(folder);
  }

  public Compactions compactions() {
    return compactions;
  }

  public <R extends @Nullable Object> R call(Call<RocksDB, R> call) {
    // Never waits: only closing takes the lock for writing, and it must not be kept waiting either.
    long stamp = closed ? 0 : inUse.tryReadLock();
    if (stamp == 0) {
      throw health.closed();
    }
    try {
      checkOpen();
      return call.on(db);
    } catch (RocksDBException e) {
      throw health.stop(e);
    } finally {
      inUse.unlockRead(stamp);
    }
  }

  /**
   * @throws StoreFailedException if it is closed, or the store has stopped
   */
  public void checkOpen() {
    health.check();
    if (closed) {
      throw health.closed();
    }
  }

  public ColumnFamilyHandle logFamily() {
    return families.getLast();
  }

  /**
   * Reads the log's column family.
   *
   * @throws LogDamagedException where {@link #call} would stop the store as damaged
   */
  public <R> R iterateLog(Call<RocksIterator, R> call) {
    return call(
        db -> {
          try (RocksIterator iterator = db.newIterator(logFamily())) {
            return call.on(iterator);
          } catch (RocksDBException e) {
            if (StoreHealth.isDamage(e)) {
              throw new LogDamagedException(e);
            }
            throw e;
          }
        });
  }

  /**
   * Replaces the log's column family by an empty one, unread. No entry may be written meanwhile.
   */
  public void emptyLog() {
    call(
        db -> {
          synchronized (families) {
            db.dropColumnFamily(logFamily());
            ColumnFamilyHandle empty = db.createColumnFamily(tuning.families().getLast());
            droppedFamilies.add(families.set(families.size() - 1, empty));
          }
          return db;
        });
  }

  Path folder() {
    return folder;
  }

  List<ColumnFamilyHandle> families() {
    return List.copyOf(families);
  }

  /** The column family of short keys, and that of long ones. */
  List<ColumnFamilyHandle> factFamilies() {
    return List.of(families.get(0), families.get(1));
  }

  ColumnFamilyHandle longFamily() {
    return families.get(1);
  }

  public byte @Nullable [] get(byte[] key) {
    ColumnFamilyHandle family = Tuning.isLong(key) ? longFamily() : families.getFirst();
    return this.<byte @Nullable []>call(db -> db.get(family, tuning.reads(), key));
  }

  /** For {@link MetadataKeys}. It sees one moment, and must be tested with {@link #isValid}. */
  public <R extends @Nullable Object> R iterate(Call<RocksIterator, R> call) {
    return iterate(tuning.reads(), call);
  }

  /** The cursor sees one moment. Outside this index's space, it may miss keys. */
  public <R extends @Nullable Object> R scan(int indexId, Call<Cursor, R> call) {
    return scan(indexId, tuning.reads(), call);
  }

  /** As {@link #scan}, for blocks that will not be wanted again soon. */
  public <R extends @Nullable Object> R scanOnce(int indexId, Call<Cursor, R> call) {
    return scan(indexId, tuning.readsOnce(), call);
  }

  <R extends @Nullable Object> R scan(int indexId, ReadOptions options, Call<Cursor, R> call) {
    // Asked once the iterator is open, since a space is listed before its first long key is
    // written.
    return iterate(
        options,
        iterator ->
            spacesWithLongKeys.contains(indexId)
                ? scanAll(options, call)
                : call.on(new Cursor(List.of(iterator))));
  }

  private <R extends @Nullable Object> R scanAll(ReadOptions options, Call<Cursor, R> call)
      throws RocksDBException {
    List<RocksIterator> both = db.newIterators(factFamilies(), options);
    try {
      return call.on(new Cursor(both));
    } finally {
      both.forEach(RocksIterator::close);
    }
  }

  <R extends @Nullable Object> R iterate(ReadOptions options, Call<RocksIterator, R> call) {
    return call(
        db -> {
          try (RocksIterator iterator = db.newIterator(options)) {
            return call.on(iterator);
          }
        });
  }

  /** Keeps what the database holds now, until the moment or the database is closed. */
  public Moment hold() {
    return call(
        db -> {
          var moment = new Moment(this, db.getSnapshot());
          moments.add(moment);
          return moment;
        });
  }

  /** Unlike a {@link #call}, this works when the store has stopped. */
  void release(Moment moment) {
    long stamp = inUse.readLock();
    try {
      if (moments.remove(moment)) {
        moment.free(db);
      }
    } finally {
      inUse.unlockRead(stamp);
    }
  }

  /** At opening, and after tables have been added by other means than a write. */
  void findLongKeys() throws RocksDBException {
    try (RocksIterator iterator = db.newIterator(longFamily(), tuning.readsOnce())) {
      for (iterator.seekToFirst(); isValid(iterator); ) {
        iterator.seek(MetadataKeys.space(noteLongKey(iterator.key()) + 1));
      }
    }
  }

  private int noteLongKey(byte[] key) {
    int space = ByteBuffer.wrap(key).getInt();
    spacesWithLongKeys.add(space);
    return space;
  }

  /** An iterator that meets an error looks as if it had reached the end; this tells them apart. */
  public static boolean isValid(RocksIterator iterator) throws RocksDBException {
    if (iterator.isValid()) {
      return true;
    }
    iterator.status();
    return false;
  }

  public static boolean isAt(RocksIterator iterator, byte[] prefix) throws RocksDBException {
    return isValid(iterator) && MetadataKeys.startsWith(iterator.key(), prefix);
  }

  public static byte[] number(long number) {
    return ByteBuffer.allocate(Long.BYTES).putLong(number).array();
  }

  /** All the records of a kind whose values are a {@link #number}, by version. */
  public NavigableMap<Long, Long> numbers(MetadataKeys kind) {
    return iterate(
        iterator -> {
          NavigableMap<Long, Long> numbers = new TreeMap<>();
          for (iterator.seek(kind.prefix()); isAt(iterator, kind.prefix()); iterator.next()) {
            numbers.put(
                MetadataKeys.version(iterator.key()), ByteBuffer.wrap(iterator.value()).getLong());
          }
          return numbers;
        });
  }

  /** Atomic, and durable on return, as are all the writes before it. */
  public void write(Changes changes) {
    write(tuning.syncedWrites(), changes);
  }

  /** Atomic. A crash may lose it, but then loses every later write too. */
  public void writeUnsynced(Changes changes) {
    write(tuning.unsyncedWrites(), changes);
  }

  private void write(WriteOptions options, Changes changes) {
    long bytes =
        call(
            db -> {
              int longId = longFamily().getID();
              try (var batch =
                  new AtomicWrite(
                      longId,
                      id ->
                          id == 0 ? families.getFirst() : id == longId ? longFamily() : logFamily(),
                      this::noteLongKey,
                      this::takeTurnToLog)) {
                changes.writeTo(batch);
                if (batch.count() == 0 && !options.sync()) {
                  return 0L; // Its sequence number would name a record that does not exist.
                }
                WriteBatch whole = batch.toNative();
                long size = whole.getDataSize();
                isAllSynced = false;
                db.write(options, whole);
                isAllSynced = options.sync();
                return size + (long) RECORD_OVERHEAD * batch.count();
              } finally {
                if (logging.isHeldByCurrentThread()) {
                  logging.unlock();
                }
              }
            });
    bufferedBytes.addAndGet(bytes);
    lastWriteNanos = System.nanoTime();
    tuning.writeBuffers().wrote(this, bytes);
  }

  private boolean takeTurnToLog() {
    logging.lock();
    return isAllSynced;
  }

  /** Deletes a range. It looks first, since even a tombstone over nothing slows reads. */
  public void clear(byte[] from, byte[] until) {
    Call<Cursor, Boolean> hasAny =
        cursor -> {
          cursor.seek(from);
          return cursor.isValid() && Arrays.compareUnsigned(cursor.key(), until) < 0;
        };
    if (call(_ -> scanAll(tuning.reads(), hasAny))) {
      writeUnsynced(batch -> batch.deleteRange(from, until));
    }
  }

  /** About how much room a range of keys takes, compressed or in write buffers. */
  public long bytesBetween(byte[] from, byte[] until) {
    return call(
        db -> {
          try (var start = new Slice(from);
              var limit = new Slice(until)) {
            long bytes = 0;
            for (ColumnFamilyHandle family : factFamilies()) {
              bytes +=
                  db.getApproximateSizes(
                          family,
                          List.of(new Range(start, limit)),
                          SizeApproximationFlag.INCLUDE_FILES,
                          SizeApproximationFlag.INCLUDE_MEMTABLES)[0];
            }
            return bytes;
          }
        });
  }

  /** About how much has been written since the last {@link #startFlush}. */
  long bufferedBytes() {
    return bufferedBytes.get();
  }

  long lastWriteNanos() {
    return lastWriteNanos;
  }

  /** Starts to move the write buffers to disk, and returns about how many bytes that frees. */
  public long startFlush() {
    long bytes = bufferedBytes.getAndSet(0);
    try (var options = new FlushOptions().setWaitForFlush(false).setAllowWriteStall(true)) {
      return call(
          db -> {
            try {
              synchronized (families) { // RocksDB refuses to flush a family that has been dropped.
                db.flush(options, families);
              }
              compactions.flushed(bytes);
              return bytes;
            } catch (RocksDBException e) {
              if (e.getStatus() == null || e.getStatus().getCode() != Status.Code.TryAgain) {
                throw e;
              }
              // Earlier flushes are behind, and RocksDB is holding writes back until they end.
              bufferedBytes.addAndGet(bytes);
              return 0L;
            }
          });
    } catch (StoreFailedException _) {
      return bytes; // Its own store has been told; whoever needed the room is not at fault.
    }
  }

  @Override
  public void close() {
    closed = true;
    tuning.mergeRoom().remove(this);
    compactions.cancel();
    long stamp = inUse.writeLock();
    try {
      if (db.isOwningHandle()) {
        moments.forEach(moment -> moment.free(db));
        moments.clear();
        families.forEach(ColumnFamilyHandle::close);
        droppedFamilies.forEach(ColumnFamilyHandle::close);
        db.close();
        compactions.close();
        OPEN_FOLDERS.remove(folder);
      }
    } finally {
      inUse.unlockWrite(stamp);
    }
    tuning.writeBuffers().forget(this, bufferedBytes.getAndSet(0));
  }
}
