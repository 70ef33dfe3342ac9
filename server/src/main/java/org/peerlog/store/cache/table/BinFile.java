package org.peerlog.store.cache.table;

import it.unimi.dsi.fastutil.HashCommon;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.peerlog.value.ByteWriter;

/**
 * The bins that are not on the heap, each ending in its checksum. The file is never synced, and
 * never read by a later process. It is read by system calls and not mapped, so that it does not
 * count as the process's memory, and a bad disk is an ordinary exception.
 */
final class BinFile {
  static final int CHECKSUM_BYTES = Integer.BYTES;

  /** Enough for the lookups of one key in several relations to share a read. */
  private static final int RECENT_BINS = 1 << 13;

  private static final int LARGEST_RECENT_BIN = 2048;

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Bin(long position, byte[] bytes) {}

  private final Path path;
  private final FileChannel channel;

  /** Shared without a lock: a bin's fields are final, and any bin that is found is right. */
  private final @Nullable Bin[] recent = new Bin[RECENT_BINS];

  private long size;

  BinFile(Path path) throws IOException {
    this.path = path;
    this.channel =
        FileChannel.open(
            path, StandardOpenOption.CREATE_NEW, StandardOpenOption.READ, StandardOpenOption.WRITE);
  }

  /** Ends the bin that starts at {@code from}. */
  static void seal(ByteWriter out, int from) {
    int checksum = checksum(out.array(), from, out.size());
    for (int shift = Integer.SIZE - Byte.SIZE; shift >= 0; shift -= Byte.SIZE) {
      out.putByte(checksum >>> shift);
    }
  }

  private static int checksum(byte[] bytes, int from, int to) {
    var checksum = new CRC32C();
    checksum.update(bytes, from, to - from);
    return (int) checksum.getValue();
  }

  /** Returns where they start. */
  long append(ByteWriter bins) throws IOException {
    long position = size;
    // The channel keeps a native buffer as large as the largest write, for each thread.
    for (int from = 0; from < bins.size(); ) {
      int length = Math.min(bins.size() - from, 256 << 10);
      from += channel.write(ByteBuffer.wrap(bins.array(), from, length));
    }
    size += bins.size();
    return position;
  }

  byte[] read(long position, int length) throws IOException {
    int place = (int) HashCommon.mix(position) & (RECENT_BINS - 1);
    if (recent[place] instanceof Bin bin && bin.position() == position) {
      return bin.bytes();
    }
    ByteBuffer buffer = ByteBuffer.allocate(length);
    while (buffer.hasRemaining()) {
      if (channel.read(buffer, position + buffer.position()) < 0) {
        throw new EOFException(path + " is too short");
      }
    }
    int end = length - CHECKSUM_BYTES;
    if (checksum(buffer.array(), 0, end) != buffer.getInt(end)) {
      throw new IOException(path + " has a bad checksum at " + position);
    }
    if (length <= LARGEST_RECENT_BIN) {
      recent[place] = new Bin(position, buffer.array());
    }
    return buffer.array();
  }

  long size() {
    return size;
  }

  void close() {
    try {
      channel.close();
      Files.delete(path);
    } catch (IOException _) {
      // Its folder is cleared at the next start.
    }
  }
}
