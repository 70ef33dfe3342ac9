package org.peerlog.server.node;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.FileChannel.MapMode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.kept.KeptFiles;
import org.peerlog.datalog.engine.kept.KeptStore;
import org.peerlog.datalog.store.DiskReserve;
import org.peerlog.peer.process.Failures;
import org.peerlog.peer.process.OpenFiles;
import org.peerlog.peer.process.OwnThread;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The folder of a node's {@link KeptStore}, and the thread that writes it. No file is synced, and
 * nobody waits for a write.
 */
final class KeptFolder implements KeptFiles, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(KeptFolder.class);

  /** So that many audits' records share one write. */
  private static final Duration GATHER = Duration.ofMillis(50);

  /** Others fill the disk too, and the tables give way though nobody asks for them. */
  private static final Duration LOOK_AT_DISK = Duration.ofSeconds(1);

  private static final Duration LONGEST_CLOSE = Duration.ofSeconds(1);
  private static final int MOST_OPEN = OpenFiles.share(32, 256);

  final KeptStore store;

  private final Path folder;
  private final int node;
  private final Supplier<Directory> directory;
  private final Semaphore wakes = new Semaphore(1);
  private final CountDownLatch ended = new CountDownLatch(1);

  /** The least recently used first. One that is closed under a reader fails only that read. */
  private final SequencedMap<String, FileChannel> open = new LinkedHashMap<>(16, 0.75f, true);

  private volatile boolean isClosed;
  private @Nullable Directory followed;
  private boolean hasWarned;

  KeptFolder(Path folder, KeptStore.Settings settings, int node, Supplier<Directory> directory) {
    this.folder = folder;
    this.node = node;
    this.directory = directory;
    store = new KeptStore(settings, this);
    OwnThread.start("kept-tables", this::run);
  }

  @Override
  public List<String> list() {
    return folder.toFile().list() instanceof String[] names ? List.of(names) : List.of();
  }

  @Override
  public long size(String name) {
    return folder.resolve(name).toFile().length();
  }

  /** The mapping is never touched, so a disk that fails can't raise a signal. */
  @Override
  public boolean isInMemory(String name, int offset, int length) {
    try (var arena = Arena.ofConfined()) {
      return channelOf(name).map(MapMode.READ_ONLY, offset, length, arena).isLoaded();
    } catch (IOException _) {
      return false;
    }
  }

  @Override
  public boolean read(String name, int offset, byte[] into, int length) {
    try {
      SpillFiles.transfer(channelOf(name)::read, ByteBuffer.wrap(into, 0, length), offset);
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  @Override
  public boolean write(String name, int offset, byte[] bytes, int length) {
    try {
      Files.createDirectories(folder);
      if (!DiskReserve.QUERY.allows(folder, length)) {
        return false;
      }
      try (var file = FileChannel.open(folder.resolve(name), CREATE, WRITE)) {
        SpillFiles.transfer(file::write, ByteBuffer.wrap(bytes, 0, length), offset);
      }
      return true;
    } catch (IOException e) {
      warn(e);
      return false;
    }
  }

  @Override
  public void delete(String name) {
    try {
      Files.deleteIfExists(folder.resolve(name));
    } catch (IOException e) {
      warn(e);
    }
    FileChannel file;
    synchronized (open) {
      file = open.remove(name);
    }
    closeQuietly(file);
  }

  /** Also for a new directory. */
  @Override
  public void wake() {
    wakes.release();
  }

  @Override
  public void close() {
    isClosed = true;
    wake();
    try {
      var _ = ended.await(LONGEST_CLOSE.toMillis(), TimeUnit.MILLISECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void run() {
    for (boolean isLast = false; !isLast; ) {
      awaitWork();
      isLast = isClosed;
      wakes.drainPermits();
      Failures.guarded(this::maintain).run();
      if (isClosed) {
        wake();
      } else {
        LockSupport.parkNanos(GATHER.toNanos());
      }
    }
    synchronized (open) {
      open.values().forEach(KeptFolder::closeQuietly);
      open.clear();
    }
    ended.countDown();
  }

  private void awaitWork() {
    try {
      var _ = wakes.tryAcquire(LOOK_AT_DISK.toMillis(), TimeUnit.MILLISECONDS);
    } catch (InterruptedException _) {
      // Only closing ends this thread.
    }
  }

  private void maintain() {
    store.maintain();
    while (!isClosed && !DiskReserve.QUERY.allows(folder, 0) && store.giveUpSegment()) {
      store.maintain();
    }
    Directory now = directory.get();
    if (!now.equals(followed)) {
      followed = now;
      store.retain(
          asker -> now.peer(asker) instanceof Peer peer && peer.livesOn(node),
          maker -> now.peer(maker) != null);
    }
  }

  private FileChannel channelOf(String name) throws IOException {
    synchronized (open) {
      FileChannel file = open.get(name);
      if (file == null || !file.isOpen()) {
        file = FileChannel.open(folder.resolve(name), READ);
        open.put(name, file);
        if (open.size() > MOST_OPEN) {
          closeQuietly(open.pollFirstEntry().getValue());
        }
      }
      return file;
    }
  }

  private static void closeQuietly(@Nullable FileChannel file) {
    try (file) {
      // It was only read.
    } catch (IOException _) {
      // Nothing is lost.
    }
  }

  private void warn(IOException why) {
    if (!hasWarned) {
      hasWarned = true;
      LOG.warn(
          "Tables can't be kept in {}, so queries will fetch more: {}", folder, why.toString());
    }
  }
}
