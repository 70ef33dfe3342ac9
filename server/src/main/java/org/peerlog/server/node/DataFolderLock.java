package org.peerlog.server.node;

import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import org.peerlog.peer.config.ConfigException;
import org.peerlog.peer.config.TextFiles;
import org.peerlog.peer.file.Durable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One process's hold on a data folder, and the {@code pid} file that says whose it is. The system
 * frees the lock however the process ends, so a stale file never keeps a node from starting.
 */
final class DataFolderLock implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(DataFolderLock.class);
  private static final Duration RETRY = Duration.ofSeconds(1);

  private final FileChannel lock;
  private final Path pidFile;
  private boolean isAnnounced;

  private DataFolderLock(FileChannel lock, Path pidFile) {
    this.lock = lock;
    this.pidFile = pidFile;
  }

  static DataFolderLock take(Path data, Path pidFile) {
    try {
      Durable.createFolder(data);
      closeToOthers(data);
      var lock =
          FileChannel.open(
              data.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
      if (!tryLock(lock)) {
        lock.close();
        throw new ConfigException(
            "%s is in use by another node. Stop that one (see %s), or choose another folder with --data."
                .formatted(data, pidFile));
      }
      return new DataFolderLock(lock, pidFile);
    } catch (IOException e) {
      throw new ConfigException(
          "cannot keep data in %s (%s). Check its permissions, or choose another folder with --data."
              .formatted(data, e),
          e);
    }
  }

  /** Whether another process holds that folder. To open our own lock again would release it. */
  static boolean isHeld(File data, Path ownData) {
    var file = new File(data, "lock");
    try {
      if (!file.isFile() || Files.isSameFile(file.toPath(), ownData.resolve("lock"))) {
        return false;
      }
      try (var lock = FileChannel.open(file.toPath(), StandardOpenOption.WRITE)) {
        return !tryLock(lock);
      }
    } catch (IOException e) {
      throw new ConfigException(
          "cannot tell whether this node still runs in %s: %s".formatted(data, e), e);
    }
  }

  /** The files in it are made as the umask says, so only the folder keeps other users out. */
  private static void closeToOthers(Path data) throws IOException {
    Set<PosixFilePermission> permissions = Files.getPosixFilePermissions(data);
    try {
      if (permissions.retainAll(PosixFilePermissions.fromString("rwx------"))) {
        Files.setPosixFilePermissions(data, permissions);
      }
    } catch (FileSystemException e) {
      LOG.warn(
          "Other users may be able to read {}, which only its owner can change: {}",
          data,
          e.toString());
    }
  }

  /**
   * Call it once the port for links is ours, so that a second start never overwrites the first
   * one's file; and before a client is answered, since that client may go on to read the file.
   */
  void announce() {
    isAnnounced = true;
    try {
      writePid();
    } catch (ConfigException e) {
      LOG.warn("{}; will retry", e.getMessage()); // A full disk must not keep the node down.
      var _ = pidFile.toFile().delete(); // Its number may be a stranger's by now.
      Thread.startVirtualThread(this::retry);
    }
  }

  private void retry() {
    while (true) {
      try {
        writePid();
        return;
      } catch (ConfigException _) {
        LockSupport.parkNanos(RETRY.toNanos());
      }
    }
  }

  private synchronized void writePid() {
    if (lock.isOpen()) {
      TextFiles.replace(pidFile, ProcessHandle.current().pid() + "\n");
    }
  }

  @Override
  public synchronized void close() throws IOException {
    try (lock) {
      if (isAnnounced) {
        Files.deleteIfExists(pidFile);
      }
    }
  }

  private static boolean tryLock(FileChannel file) throws IOException {
    try {
      return file.tryLock() != null;
    } catch (OverlappingFileLockException heldByThisProcess) {
      return false;
    }
  }
}
