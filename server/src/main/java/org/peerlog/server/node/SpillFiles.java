package org.peerlog.server.node;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.memory.MemoryLimitException;
import org.peerlog.datalog.memory.SpillSpace;
import org.peerlog.datalog.store.DiskReserve;
import org.peerlog.peer.process.Heartbeat;
import org.peerlog.peer.process.OwnThread;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Spills to one temporary file for each request. A file has no name once it is open, so none
 * outlives a crash. It is not mapped, so that a failing disk gives an exception to its request
 * alone.
 *
 * <p>Invariant: all requests together stay within the owner's limit, and leave room on the disk for
 * the store.
 */
final class SpillFiles implements SpillSpace {
  private static final Logger log = LoggerFactory.getLogger(SpillFiles.class);

  /** The JDK keeps a native buffer for each thread, as large as its largest read or write. */
  private static final int PIECE_BYTES = 128 << 10;

  /** Deleting a large file takes tenths of a second, too long for a worker or an event loop. */
  private static final Executor CLOSER = OwnThread.queue("spill-closer");

  private final Path folder;
  private final long limitBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  SpillFiles(Path folder, long limitBytes) {
    this.folder = folder;
    this.limitBytes = limitBytes;
  }

  long usedBytes() {
    return usedBytes.get();
  }

  @Override
  public Area open() {
    return new FileArea();
  }

  private final class FileArea implements Area {
    private @Nullable FileChannel file;
    private long size;
    private volatile boolean isClosed;
    private boolean hasFailed;
    private boolean hasBeenRefused;

    @Override
    public synchronized @Nullable Extent store(ByteBuffer bytes) {
      int length = bytes.remaining();
      try {
        if (usedBytes.addAndGet(length) <= limitBytes
            && !isClosed
            && !hasFailed
            && DiskReserve.QUERY.allows(folder, length)) {
          if (file == null) {
            Path path = Files.createTempFile(folder, "spill", null);
            file = FileChannel.open(path, READ, WRITE, DELETE_ON_CLOSE);
          }
          transfer(file::write, bytes, size);
          size += length;
          return new FileExtent(file, size - length);
        }
        if (!hasBeenRefused && !isClosed && !hasFailed) {
          hasBeenRefused = true;
          log.warn(
              "A large request has no more room in {}: the disk is nearly full, or request.spill is"
                  + " used up",
              folder);
        }
      } catch (IOException e) {
        hasFailed = true;
        log.warn("A large answer could not spill to {}: {}", folder, e.toString());
      }
      usedBytes.addAndGet(-length);
      return null;
    }

    @Override
    public void close() {
      isClosed = true;
      CLOSER.execute(this::delete);
    }

    private synchronized void delete() {
      try (FileChannel _ = file) {
        usedBytes.addAndGet(-size);
      } catch (IOException _) {
        // Nothing in it is wanted.
      }
    }
  }

  private record FileExtent(FileChannel file, long start) implements Extent {
    @Override
    public void read(int offset, ByteBuffer into) {
      orEndRequest(file::read, into, offset);
    }

    @Override
    public void write(int offset, ByteBuffer bytes) {
      orEndRequest(file::write, bytes, offset);
    }

    private void orEndRequest(Access access, ByteBuffer bytes, int offset) {
      try {
        transfer(access, bytes, start + offset);
      } catch (IOException e) {
        if (file.isOpen()) {
          log.warn("A large answer has lost its temporary file: {}", e.toString());
        }
        throw MemoryLimitException.nodeIsFull();
      }
    }
  }

  /** A read or a write at a position. */
  interface Access {
    int at(ByteBuffer bytes, long position) throws IOException;
  }

  static void transfer(Access access, ByteBuffer bytes, long position) throws IOException {
    for (int done = 0; done < bytes.remaining(); ) {
      int length = Math.min(PIECE_BYTES, bytes.remaining() - done);
      int count = access.at(bytes.slice(bytes.position() + done, length), position + done);
      if (count < 0) {
        throw new EOFException("the file ends too soon");
      }
      done += count;
      Heartbeat.beat();
    }
  }
}
