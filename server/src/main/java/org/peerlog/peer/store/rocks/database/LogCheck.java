package org.peerlog.peer.store.rocks.database;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.peerlog.datalog.store.StoreFailedException;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks a closed database's manifest and write-ahead logs. RocksDB's recovery is no such check: it
 * skips zeros, silently deletes all that follows a bad checksum, and loops on some record types.
 *
 * <p>Invariant: RocksDB reads only sound records, and is not let change the folder unless it will
 * recover every write that is known to have been synced. A write is known to have been if a later
 * one {@linkplain AtomicWrite#followsSync says so}. Any other flaw may be a power cut's, which can
 * lose unsynced pages in any order, and the file is cut off there, once the whole folder has
 * passed.
 */
final class LogCheck {
  private static final Logger LOG = LoggerFactory.getLogger(LogCheck.class);

  /** The earlier log's number, its length, and a sequence number near its end. */
  private static final int PREDECESSOR_BYTES = 3 * Long.BYTES;

  /**
   * A flush adds a record for each column family, and one for the logs, and syncs them together.
   */
  private static final int MANIFEST_RECORDS_IN_A_SYNC = 4;

  private final Path folder;
  private final StoreHealth health;
  private final Map<Path, Long> soundBytesOfTornFiles = new LinkedHashMap<>();

  /** The torn files that have sound records after the tear. */
  private final Set<Path> filesWithHoles = new HashSet<>();

  /** Every write up to this sequence number was durable. */
  private long syncedSequence;

  /** The log before the newest, if it has been deleted, and the number of its last write. */
  private long deletedLog;

  private long lastWriteOfDeletedLog;

  private LogCheck(Path folder, StoreHealth health) {
    this.folder = folder;
    this.health = health;
  }

  /** Stops the store as damaged, or cuts off the torn tails. No process may have it open. */
  static void run(Path folder, Tuning tuning, StoreHealth health)
      throws IOException, RocksDBException {
    LogCheck check = read(folder, health);
    if (check.syncedSequence > 0
        || check.lastWriteOfDeletedLog > 0
        || !check.soundBytesOfTornFiles.isEmpty()) {
      check.rehearseRecovery(tuning, RocksDB::getLatestSequenceNumber);
    }
    check.cutTornTails();
  }

  /** Whether a start and a check of the tables of facts would pass. It changes nothing. */
  static boolean isSound(Path folder, Tuning tuning) {
    try {
      read(folder, new StoreHealth(folder))
          .rehearseRecovery(
              tuning,
              db -> {
                db.verifyChecksum();
                return db.getLatestSequenceNumber();
              });
      return true;
    } catch (IOException | RocksDBException | StoreFailedException _) {
      return false;
    }
  }

  /**
   * For a new checkpoint or a database that has been closed, which no crash can have torn. It
   * changes nothing.
   */
  static void runOnWhole(Path folder, StoreHealth health) throws IOException {
    Set<Path> torn = read(folder, health).soundBytesOfTornFiles.keySet();
    if (!torn.isEmpty()) {
      throw health.stopAsDamaged("the end of " + torn + " is damaged", null);
    }
  }

  /** For a database that is running. A change that is half written makes it seem unsound. */
  static boolean hasSoundManifest(Path folder) {
    var check = new LogCheck(folder, new StoreHealth(folder));
    try {
      check.readManifest();
      return check.soundBytesOfTornFiles.isEmpty()
          && Files.exists(folder.resolve("CURRENT"))
          && !ManifestSeal.isBroken(folder);
    } catch (IOException | StoreFailedException _) {
      return false;
    }
  }

  private static LogCheck read(Path folder, StoreHealth health) throws IOException {
    var check = new LogCheck(folder, health);
    List<Path> logs = check.logs();
    try {
      if (ManifestSeal.isBroken(folder)) {
        throw health.stopAsDamaged("the manifest has changed", null);
      }
      check.readManifest();
      boolean isManifestTorn = !check.soundBytesOfTornFiles.isEmpty();
      for (Path log : logs) {
        check.readLog(log, log.equals(logs.getLast()), isManifestTorn);
      }
    } catch (IOException e) {
      if (StoreHealth.isBadSector(e)) {
        throw health.stopAsDamaged("a log or the manifest can't be read", e);
      }
      throw e;
    }
    return check;
  }

  /** Each change to a manifest is synced before the next, so only its end can be torn. */
  private void readManifest() throws IOException {
    Path current = folder.resolve("CURRENT");
    if (!Files.exists(current)) {
      try (Stream<Path> files = Files.list(folder)) {
        // RocksDB would make a new manifest before it refused, and the next start would trust that.
        if (files.anyMatch(file -> file.toString().matches(".*[.](log|sst)"))) {
          throw health.stopAsDamaged("CURRENT is missing", null);
        }
      }
      return;
    }
    String name = Files.readString(current, ISO_8859_1);
    if (!name.matches("MANIFEST-\\d{1,20}\n") || !Files.exists(folder.resolve(name.strip()))) {
      throw health.stopAsDamaged("CURRENT names no manifest that is there", null);
    }
    Path manifest = folder.resolve(name.strip());
    try (var reader = new LogReader(manifest)) {
      while (reader.next()) {
        if (reader.recordsPastFlaw() >= MANIFEST_RECORDS_IN_A_SYNC || reader.isPredecessor()) {
          throw damaged(manifest, reader);
        }
      }
      noteTail(manifest, reader);
    }
  }

  private List<Path> logs() throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files
          .filter(file -> file.getFileName().toString().matches("\\d{1,18}\\.log"))
          .sorted(Comparator.comparingLong(LogCheck::numberOf))
          .toList();
    }
  }

  private static long numberOf(Path log) {
    return Long.parseLong(log.getFileName().toString().replace(".log", ""));
  }

  private void readLog(Path log, boolean isNewest, boolean isManifestTorn) throws IOException {
    try (var reader = new LogReader(log)) {
      for (long expected = 0; reader.next(); ) {
        ByteBuffer head = reader.head();
        if (head.limit()
            < (reader.isPredecessor() ? PREDECESSOR_BYTES : AtomicWrite.FIRST_RECORD)) {
          throw damaged(log, reader);
        }
        if (reader.isPredecessor()) {
          // RocksDB deletes a log only once its writes are in tables.
          if (isNewest && !Files.exists(folder.resolve("%06d.log".formatted(head.getLong(0))))) {
            // Earlier releases logged empty writes, whose number is one that no record has taken.
            long lastWrite = head.getLong(2 * Long.BYTES);
            deletedLog = head.getLong(0);
            lastWriteOfDeletedLog = lastWrite;
            syncedSequence = Math.max(syncedSequence, isManifestTorn ? lastWrite : lastWrite - 1);
          }
          continue;
        }
        long sequence = AtomicWrite.sequenceOf(head);
        if (AtomicWrite.followsSync(head, reader.tail())) {
          syncedSequence = Math.max(syncedSequence, sequence - 1);
          // The description of the predecessor is synced only with the log's first write.
          if (reader.isPastFlaw()
              && reader.recordStart() > LogReader.HEADER_BYTES + PREDECESSOR_BYTES) {
            throw damaged(log, reader);
          }
        }
        if (!reader.isPastFlaw() && expected != 0 && sequence != expected) {
          throw health.stopAsDamaged(
              "writes are missing before byte %d of %s"
                  .formatted(reader.recordStart(), log.getFileName()),
              null);
        }
        // After a recovery, RocksDB may start a log with an empty write and then skip some numbers.
        int count = AtomicWrite.countOf(head);
        expected = count == 0 && expected == 0 ? 0 : sequence + count;
      }
      noteTail(log, reader);
    }
  }

  private StoreFailedException damaged(Path file, LogReader reader) {
    return health.stopAsDamaged(
        "%s is damaged after byte %d, and has later records"
            .formatted(file.getFileName(), reader.soundBytes()),
        null);
  }

  private void noteTail(Path file, LogReader reader) {
    if (reader.hasUnsoundTail()) {
      soundBytesOfTornFiles.put(file, reader.soundBytes());
    }
    if (reader.recordsPastFlaw() > 0) {
      filesWithHoles.add(file);
    }
  }

  private void cutTornTails() throws IOException {
    for (Map.Entry<Path, Long> torn : soundBytesOfTornFiles.entrySet()) {
      if (filesWithHoles.contains(torn.getKey())) {
        // It may have been damage after all. RocksDB ignores a file of this name.
        Path kept = Path.of(torn.getKey() + ".torn");
        StoreFolder.sync(Files.copy(torn.getKey(), kept, StandardCopyOption.REPLACE_EXISTING));
        StoreFolder.sync(folder);
      }
      try (FileChannel file = FileChannel.open(torn.getKey(), StandardOpenOption.WRITE)) {
        LOG.warn(
            "the last {} bytes of {} are dropped, as a write that a crash cut short",
            file.size() - torn.getValue(),
            torn.getKey());
        file.truncate(torn.getValue());
        file.force(true);
      }
    }
  }

  /** This finds a log that is missing or short, and a manifest that has forgotten a flush. */
  private void rehearseRecovery(Tuning tuning, Database.Call<RocksDB, Long> lastSequence)
      throws IOException, RocksDBException {
    Path trial = folder.resolve("trial");
    try {
      // Without the log's family, which a crash may have caught in the midst of being replaced.
      long recovered =
          Database.readClosed(
              soundBytesOfTornFiles.isEmpty() ? folder : withoutTornTails(trial),
              tuning.database(),
              tuning.families().subList(0, 2),
              db -> {
                // A manifest that still needs the deleted log has forgotten that log's flush.
                if (db.getLongProperty("rocksdb.min-log-number-to-keep") <= deletedLog) {
                  syncedSequence = Math.max(syncedSequence, lastWriteOfDeletedLog);
                }
                return lastSequence.on(db);
              });
      if (recovered < syncedSequence) {
        throw health.stopAsDamaged(
            "its files reach record %d, and it had synced %d".formatted(recovered, syncedSequence),
            null);
      }
    } finally {
      StoreFolder.deleteScratch(trial);
    }
  }

  /** Makes the folder as it would be once cut, mostly of links. */
  private Path withoutTornTails(Path trial) throws IOException {
    StoreFolder.delete(trial);
    List<Path> files;
    try (Stream<Path> found = Files.list(folder)) {
      files = found.toList();
    }
    Files.createDirectory(trial);
    for (Path file : files) {
      Path twin = trial.resolve(file.getFileName());
      if (soundBytesOfTornFiles.get(file) instanceof Long soundBytes) {
        try (var copy = FileChannel.open(Files.copy(file, twin), StandardOpenOption.WRITE)) {
          copy.truncate(soundBytes);
        }
      } else {
        Files.createSymbolicLink(twin, file.toAbsolutePath());
      }
    }
    return trial;
  }
}
