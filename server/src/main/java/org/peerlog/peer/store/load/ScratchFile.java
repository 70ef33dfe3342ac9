package org.peerlog.peer.store.load;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.store.DiskReserve;
import org.peerlog.datalog.value.ByteWriter;

/**
 * One load's temporary file, of blocks with checksums. One thread appends, and any may read. Every
 * failure of the disk is an {@link UncheckedIOException}. The first few blocks stay in memory, so
 * that a small write makes no file.
 */
public final class ScratchFile implements AutoCloseable {
  private static final long BYTES_BETWEEN_CHECKS = 1 << 20;

  private static final int MOST_KEPT_BYTES = 32 << 10;

  /**
   * @param kept its bytes, if they are not in the file
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Block(long offset, int length, int checksum, byte @Nullable [] kept) {}

  private final Path folder;
  private volatile @Nullable FileChannel channel;
  private long keptBytes;
  private long size;
  private long allowedSize;

  ScratchFile(Path folder) {
    this.folder = folder;
  }

  private FileChannel open() throws IOException {
    if (channel instanceof FileChannel opened) {
      return opened;
    }
    Path file = Files.createTempFile(Files.createDirectories(folder), "load", null);
    FileChannel opened = FileChannel.open(file, READ, WRITE, DELETE_ON_CLOSE);
    channel = opened;
    return opened;
  }

  Block append(ByteWriter bytes) {
    if (keptBytes + bytes.size() <= MOST_KEPT_BYTES) {
      keptBytes += bytes.size();
      return new Block(0, bytes.size(), 0, Arrays.copyOf(bytes.array(), bytes.size()));
    }
    var block = new Block(size, bytes.size(), checksum(bytes.array(), bytes.size()), null);
    try {
      if (size + bytes.size() > allowedSize) {
        allowedSize = size + bytes.size() + BYTES_BETWEEN_CHECKS;
        DiskReserve.BULK.require(Files.createDirectories(folder), allowedSize - size);
      }
      for (var rest = ByteBuffer.wrap(bytes.array(), 0, bytes.size()); rest.hasRemaining(); ) {
        size += open().write(rest, size);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return block;
  }

  /** For saving the load. One that has needed no file counts as a small write. */
  void requireRoom(long bytes) {
    if (channel != null) {
      DiskReserve.BULK.require(folder, bytes);
    }
  }

  byte[] read(Block block) {
    if (block.kept != null) {
      return block.kept;
    }
    var bytes = ByteBuffer.allocate(block.length);
    try {
      while (bytes.hasRemaining()) {
        if (open().read(bytes, block.offset + bytes.position()) < 0) {
          throw new EOFException("its temporary file ends too soon");
        }
      }
      if (checksum(bytes.array(), block.length) != block.checksum) {
        throw new IOException("its temporary file has a bad checksum");
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.array();
  }

  private static int checksum(byte[] bytes, int length) {
    var checksum = new CRC32C();
    checksum.update(bytes, 0, length);
    return (int) checksum.getValue();
  }

  @Override
  public void close() {
    try {
      if (channel instanceof FileChannel opened) {
        opened.close();
      }
    } catch (IOException _) {
      // Nothing in it is wanted, and the store's next start clears the folder.
    }
  }
}
