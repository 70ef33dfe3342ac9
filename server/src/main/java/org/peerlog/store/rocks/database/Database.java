package org.peerlog.store.rocks.database;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.StampedLock;
import org.jspecify.annotations.Nullable;
import org.peerlog.store.StoreFailedException;
import org.rocksdb.ColumnFamilyHandle;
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

  private final Tuning tuning;
  private final StoreHealth health;
  private final RocksDB db;
  private final List<ColumnFamilyHandle> families = new ArrayList<>();
  private final Compactions compactions;
  private final StampedLock inUse = new StampedLock();
  private final AtomicLong bufferedBytes = new AtomicLong();
  private volatile long lastWriteNanos;
  private volatile boolean closed;

  /** Creates it if the folder is empty. */
  public Database(Path folder, Tuning tuning, StoreHealth health) {
    this.tuning = tuning;
    this.health = health;
    try {
      if (ManifestSeal.isBroken(folder)) {
        throw health.stopAsDamaged("the manifest has changed", null);
      }
      db = RocksDB.open(tuning.database(), folder.toString(), tuning.families(), families);
    } catch (RocksDBException | IOException e) {
      throw health.stop(e);
    }
    compactions = new Compactions(this);
    try {
      ManifestSeal.renew(folder);
    } catch (IOException e) {
      close();
      throw health.stop(e);
    }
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

  public byte @Nullable [] get(byte[] key) {
    return this.<byte @Nullable []>call(db -> db.get(tuning.reads(), key));
  }

  /** The iterator sees one moment, and must be tested with {@link #isValid}. */
  public <R extends @Nullable Object> R iterate(Call<RocksIterator, R> call) {
    return iterate(tuning.reads(), call);
  }

  /** As {@link #iterate}, for blocks that will not be wanted again soon. */
  public <R extends @Nullable Object> R iterateOnce(Call<RocksIterator, R> call) {
    return iterate(tuning.readsOnce(), call);
  }

  private <R extends @Nullable Object> R iterate(ReadOptions options, Call<RocksIterator, R> call) {
    return call(
        db -> {
          try (RocksIterator iterator = db.newIterator(options)) {
            return call.on(iterator);
          }
        });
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
              var batch = new AtomicWrite();
              changes.writeTo(batch);
              try (WriteBatch whole = batch.toNative()) {
                db.write(options, whole);
              }
              return batch.bytes() + (long) RECORD_OVERHEAD * batch.count();
            });
    bufferedBytes.addAndGet(bytes);
    lastWriteNanos = System.nanoTime();
    tuning.writeBuffers().wrote(this, bytes);
  }

  /** Deletes a range. It looks first, since even a tombstone over nothing slows reads. */
  public void clear(byte[] from, byte[] until) {
    boolean any =
        iterate(
            iterator -> {
              iterator.seek(from);
              return isValid(iterator) && Arrays.compareUnsigned(iterator.key(), until) < 0;
            });
    if (any) {
      writeUnsynced(batch -> batch.deleteRange(from, until));
    }
  }

  /** About how much room a range of keys takes, compressed or in write buffers. */
  public long bytesBetween(byte[] from, byte[] until) {
    return call(
        db -> {
          try (var start = new Slice(from);
              var limit = new Slice(until)) {
            return db.getApproximateSizes(
                    List.of(new Range(start, limit)),
                    SizeApproximationFlag.INCLUDE_FILES,
                    SizeApproximationFlag.INCLUDE_MEMTABLES)[0];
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
              db.flush(options, families);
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
    compactions.cancel();
    long stamp = inUse.writeLock();
    try {
      families.forEach(ColumnFamilyHandle::close);
      db.close();
      compactions.close();
    } finally {
      inUse.unlockWrite(stamp);
    }
    tuning.writeBuffers().forget(this, bufferedBytes.getAndSet(0));
  }
}
