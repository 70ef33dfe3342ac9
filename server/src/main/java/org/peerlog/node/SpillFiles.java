package org.peerlog.node;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.peerlog.memory.SpillSpace;
import org.peerlog.process.Heartbeat;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Spills to memory-mapped temporary files, so that the system's page cache decides what stays in
 * memory. A file has no name once it is open, so none outlives a crash.
 *
 * <p>Invariant: all requests together stay within the owner's limit, and leave room on the disk for
 * the store.
 */
final class SpillFiles implements SpillSpace {
  private static final Logger log = LoggerFactory.getLogger(SpillFiles.class);
  private static final int FILE_BYTES = 4 << 20;
  private static final long FREE_BYTES_KEPT = 1L << 30;

  /** Unmapping a large answer takes tenths of a second, too long for a worker or an event loop. */
  private static final Executor CLOSER =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("spill-closer").daemon().factory());

  private final Path folder;
  private final long limitBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  SpillFiles(Path folder, long limitBytes) {
    this.folder = folder;
    this.limitBytes = limitBytes;
    CLOSER.execute(() -> {}); // Started now, since there may be no thread to be had later.
  }

  long usedBytes() {
    return usedBytes.get();
  }

  @Override
  public Area open() {
    return new MappedArea();
  }

  private final class MappedArea implements Area {
    @SuppressWarnings("MustBeClosedChecker") // Closed with the area.
    private final Arena arena = Arena.ofShared();

    private MemorySegment unused = MemorySegment.NULL;
    private long mappedBytes;
    private volatile boolean isClosed;

    @Override
    public synchronized @Nullable MemorySegment allocate(int bytes) {
      long aligned = Math.ceilDiv(bytes, Long.BYTES) * (long) Long.BYTES;
      if (isClosed || (unused.byteSize() < aligned && !mapFile(Math.max(aligned, FILE_BYTES)))) {
        return null;
      }
      MemorySegment taken = unused.asSlice(0, bytes);
      unused = unused.asSlice(aligned);
      return taken;
    }

    @Override
    public void close() {
      isClosed = true;
      CLOSER.execute(this::unmap);
    }

    private synchronized void unmap() {
      arena.close();
      usedBytes.addAndGet(-mappedBytes);
    }

    private boolean mapFile(long bytes) {
      try {
        if (usedBytes.addAndGet(bytes) <= limitBytes
            && Files.getFileStore(folder).getUsableSpace() > FREE_BYTES_KEPT + bytes) {
          unused = map(bytes);
          mappedBytes += bytes;
          return true;
        }
      } catch (IOException e) {
        log.warn("A large answer could not spill to {}: {}", folder, e.toString());
      }
      usedBytes.addAndGet(-bytes);
      return false;
    }

    /**
     * The zeros are written out, so that a full disk is an exception now, and not a fault later.
     */
    private MemorySegment map(long bytes) throws IOException {
      Path path = Files.createTempFile(folder, "spill", null);
      try (var file = FileChannel.open(path, READ, WRITE, DELETE_ON_CLOSE)) {
        var zeros = ByteBuffer.allocate(1 << 16);
        while (file.position() < bytes) {
          file.write(zeros.clear());
          Heartbeat.beat();
        }
        return file.map(FileChannel.MapMode.READ_WRITE, 0, bytes, arena);
      }
    }
  }
}
