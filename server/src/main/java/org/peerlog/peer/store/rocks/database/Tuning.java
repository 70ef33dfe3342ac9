package org.peerlog.peer.store.rocks.database;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import java.util.function.ToLongFunction;
import org.peerlog.datalog.store.DiskReserve;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactionOptionsUniversal;
import org.rocksdb.CompactionStopStyle;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.MutableDBOptions;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.StringAppendOperator;
import org.rocksdb.WALRecoveryMode;
import org.rocksdb.WriteOptions;

/**
 * RocksDB's settings, and the native memory that all of a node's databases share. They also share
 * RocksDB's background threads, which belong to the process.
 */
public final class Tuning implements AutoCloseable {
  private static final long MIB = 1 << 20;

  private static final long MANIFEST_BYTES = 8 * MIB;

  /** RocksDB's default for how far a large manifest may outgrow its contents. */
  private static final int MANIFEST_GROWTH_PERCENT = 500;

  /** So many runs, each within twice the size of the next, become one. See {@link Compactions}. */
  static final int RUNS_IN_A_TIER = 12;

  /** Writes wait for the merges of a column family that has so many runs. */
  private static final int RUNS_THAT_SLOW = 32;

  private static final int RUNS_THAT_STOP = 48;

  /** Up to this much of the block cache keeps index and filter blocks in preference to others. */
  private static final double INDEX_SHARE = 0.5;

  private final Deque<AbstractNativeReference> owned = new ArrayDeque<>();
  private final DBOptions database;
  private final DBOptions lenient;
  private final List<ColumnFamilyDescriptor> families;
  private final ColumnFamilyDescriptor unmergedLog;
  private final ReadOptions reads;
  private final ReadOptions readsOnce;
  private final WriteOptions syncedWrites;
  private final WriteOptions unsyncedWrites;
  private final WriteBuffers writeBuffers;
  private final MergeRoom mergeRoom;

  public Tuning(long blockCacheBytes, long writeBufferBytes) {
    this(blockCacheBytes, writeBufferBytes, DiskReserve.MERGE::spareBytes);
  }

  /**
   * @param disk gives the bytes that merges may take in a folder
   */
  public Tuning(long blockCacheBytes, long writeBufferBytes, ToLongFunction<Path> disk) {
    mergeRoom = new MergeRoom(disk);
    // As much again may be on its way to the disk.
    long fillingBytes = writeBufferBytes / 2;
    long largestBuffer = Math.clamp(fillingBytes / 2, MIB, 64 * MIB);
    writeBuffers = new WriteBuffers(fillingBytes, largestBuffer);
    reads = own(new ReadOptions());
    readsOnce = own(new ReadOptions()).setFillCache(false);
    // No insert hints: RocksDB would use one for both keys and range deletions, and crash.
    syncedWrites = own(new WriteOptions()).setSync(true);
    unsyncedWrites = own(new WriteOptions());
    database =
        own(verifyingLogs())
            .setCreateIfMissing(true)
            .setCreateMissingColumnFamilies(true)
            // Power loss may tear whatever was not synced. LogCheck tells that from damage.
            .setWalRecoveryMode(WALRecoveryMode.PointInTimeRecovery)
            // Or else a manifest that lost its end could keep one column family's table and
            // forget another's, and the store would open with half of some writes.
            .setAtomicFlush(true)
            .setMaxBackgroundJobs(Math.clamp(Runtime.getRuntime().availableProcessors(), 2, 4))
            .setMaxFileOpeningThreads(1)
            .setAllowFAllocate(false)
            .setBytesPerSync(4 * MIB)
            .setMaxManifestFileSize(MANIFEST_BYTES)
            .setInfoLogLevel(InfoLogLevel.ERROR_LEVEL)
            .setKeepLogFileNum(2)
            // It logs each second for which a merge has no room.
            .setMaxLogFileSize(MIB)
            .setSstFileManager(mergeRoom.tables())
            .setStatsDumpPeriodSec(0)
            .setStatsPersistPeriodSec(0);
    lenient = own(new DBOptions(database)).setParanoidChecks(false);
    var append = own(new StringAppendOperator(""));
    var blockCache = own(new LRUCache(blockCacheBytes, -1, false, INDEX_SHARE));
    var facts =
        family(largestBuffer)
            .setMergeOperator(append)
            // Loads arrive in no order, so leveled compaction would rewrite each fact many times.
            .setCompactionStyle(CompactionStyle.UNIVERSAL)
            .setCompactionOptionsUniversal(
                own(new CompactionOptionsUniversal())
                    .setMinMergeWidth(RUNS_IN_A_TIER)
                    .setStopStyle(CompactionStopStyle.CompactionStopStyleSimilarSize)
                    .setSizeRatio(100)
                    .setMaxSizeAmplificationPercent(200 * RUNS_IN_A_TIER))
            .setLevel0FileNumCompactionTrigger(RUNS_IN_A_TIER)
            // Or it would rewrite the whole store each month, which a sweep does when it gains
            // room.
            .setPeriodicCompactionSeconds(0)
            .setTtl(0)
            .setTableFormatConfig(tables(blockCache));
    // A block's last key may go whole into its table's index, which is built in memory. So the
    // blocks are many times the longest fact, and the tables are small.
    var longKeys =
        family(largestBuffer)
            .setMergeOperator(append)
            .setTargetFileSizeBase(4 * MIB)
            .setMaxBytesForLevelBase(16 * MIB)
            .setTableFormatConfig(
                tables(blockCache)
                    .setBlockSize(256 << 10)
                    .setMetadataBlockSize(256 << 10)
                    .setIndexBlockRestartInterval(16));
    var log =
        family(largestBuffer)
            .setTableFormatConfig(
                new BlockBasedTableConfig().setNoBlockCache(true).setBlockSize(64 << 10));
    families =
        List.of(
            new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY, facts),
            new ColumnFamilyDescriptor("long".getBytes(StandardCharsets.UTF_8), longKeys),
            new ColumnFamilyDescriptor("log".getBytes(StandardCharsets.UTF_8), log));
    unmergedLog =
        new ColumnFamilyDescriptor(
            families.getLast().getName(),
            own(new ColumnFamilyOptions(log)).setDisableAutoCompactions(true));
  }

  /**
   * Each write-ahead log then describes the one before. Without that, RocksDB replays a later log
   * over a missing one, or over the table that a damaged manifest forgot, and leaves a silent hole.
   */
  private static DBOptions verifyingLogs() {
    var options = new Properties();
    options.setProperty("track_and_verify_wals", "true"); // It has no setter in Java.
    return Objects.requireNonNull(DBOptions.getDBOptionsFromProps(options));
  }

  /**
   * The size at which a running database starts a new manifest. RocksDB lets these two options
   * change, but its Java builder does not know them yet, so this goes past the builder.
   */
  static MutableDBOptions manifestLimit(boolean isReached) {
    String[] names = {"max_manifest_file_size", "max_manifest_space_amp_pct"};
    String[] values = {
      String.valueOf(isReached ? 1 : MANIFEST_BYTES),
      String.valueOf(isReached ? 0 : MANIFEST_GROWTH_PERCENT)
    };
    try {
      var constructor =
          MutableDBOptions.class.getDeclaredConstructor(String[].class, String[].class);
      constructor.setAccessible(true);
      return constructor.newInstance(names, values);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this release of RocksDB makes its options in another way", e);
    }
  }

  /** Writes must not wait for a merge that may never have room. */
  static MutableColumnFamilyOptions waitsForMerges(boolean waits) {
    return MutableColumnFamilyOptions.builder()
        .setLevel0SlowdownWritesTrigger(waits ? RUNS_THAT_SLOW : 1 << 20)
        .setLevel0StopWritesTrigger(waits ? RUNS_THAT_STOP : 1 << 20)
        .build();
  }

  private BlockBasedTableConfig tables(LRUCache blockCache) {
    return new BlockBasedTableConfig()
        .setBlockCache(blockCache)
        .setFilterPolicy(own(new BloomFilter(10)))
        // Or each table's whole index and filter would stay in memory. In partitions,
        // a miss reads one small block of them.
        .setCacheIndexAndFilterBlocks(true)
        .setIndexType(IndexType.kTwoLevelIndexSearch)
        .setPartitionFilters(true);
  }

  /** {@link WriteBuffers} flushes before RocksDB would. */
  private ColumnFamilyOptions family(long largestBuffer) {
    return own(new ColumnFamilyOptions())
        .setWriteBufferSize(2 * largestBuffer)
        .setArenaBlockSize(64 << 10)
        .setLevel0SlowdownWritesTrigger(RUNS_THAT_SLOW)
        .setLevel0StopWritesTrigger(RUNS_THAT_STOP)
        .setCompressionType(CompressionType.LZ4_COMPRESSION);
  }

  private <T extends AbstractNativeReference> T own(T object) {
    owned.push(object);
    return object;
  }

  /**
   * A fact may be a key. Among small blocks, long ones would make an index as large as the data.
   */
  static boolean isLong(byte[] key) {
    return key.length > 256;
  }

  public DBOptions database() {
    return database;
  }

  /** With these, RocksDB opens a database though it can't open one of the tables. */
  DBOptions lenientDatabase() {
    return lenient;
  }

  /**
   * The facts and records, then those of them with {@linkplain #isLong long keys}, then the log.
   */
  public List<ColumnFamilyDescriptor> families() {
    return families;
  }

  List<ColumnFamilyDescriptor> familiesWithUnmergedLog() {
    return List.of(families.get(0), families.get(1), unmergedLog);
  }

  ReadOptions reads() {
    return reads;
  }

  ReadOptions readsOnce() {
    return readsOnce;
  }

  WriteOptions syncedWrites() {
    return syncedWrites;
  }

  WriteOptions unsyncedWrites() {
    return unsyncedWrites;
  }

  public WriteBuffers writeBuffers() {
    return writeBuffers;
  }

  public MergeRoom mergeRoom() {
    return mergeRoom;
  }

  @Override
  public void close() {
    owned.forEach(AbstractNativeReference::close);
    mergeRoom.close();
  }
}
