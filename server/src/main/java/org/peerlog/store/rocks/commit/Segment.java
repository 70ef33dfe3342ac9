package org.peerlog.store.rocks.commit;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.peerlog.store.rocks.database.StoreFolder;
import org.peerlog.value.ByteReader;
import org.peerlog.value.ByteWriter;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One file of the commit log: records of a length, a checksum and a {@link Commit}, and then zeros.
 * It is filled with zeros first, so that a sync has no size or extent to save, only the record.
 *
 * <p>Invariant: once a sync has failed, no later one succeeds. The kernel reports a lost page only
 * once, and recovery stops at the first record that is damaged.
 */
final class Segment {
  private static final Logger LOG = LoggerFactory.getLogger(Segment.class);
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  /** The kernel writes back in units as large as the write that first made the pages. */
  private static final int PAGE_BYTES = 4096;

  private final FileChannel channel;
  private final ByteBuffer image;

  /** One thread adds at a time, and the bytes before this never change. */
  private volatile int added;

  private volatile int synced;
  private volatile @Nullable IOException failure;

  private Segment(FileChannel channel, int bytes) {
    this.channel = channel;
    this.image = ByteBuffer.allocate(bytes);
  }

  static Segment create(Path file, int bytes) throws IOException {
    var channel = FileChannel.open(file, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
    var segment = new Segment(channel, bytes);
    try {
      for (int from = 0; from < bytes; from += PAGE_BYTES) {
        segment.write(from, Math.min(bytes, from + PAGE_BYTES));
      }
      channel.force(true);
      StoreFolder.sync(file.resolveSibling("."));
      return segment;
    } catch (IOException e) {
      segment.close();
      Files.delete(file);
      throw e;
    }
  }

  /** Up to the first record that is not whole, which power loss may have torn. */
  static List<Commit> read(Path file) throws IOException {
    var in = ByteBuffer.wrap(Files.readAllBytes(file));
    List<Commit> commits = new ArrayList<>();
    while (in.remaining() > HEADER_BYTES) {
      int length = in.getInt();
      int checksum = in.getInt();
      int from = in.position();
      if (length == 0 && checksum == 0) {
        break;
      }
      if (length <= 0 || length > in.remaining() || checksum != crc(in.array(), from, length)) {
        LOG.warn(
            "{} is torn or damaged at byte {}; copies will fetch what they lack from their"
                + " partners",
            file,
            from - HEADER_BYTES);
        break;
      }
      commits.add(Commit.decode(new ByteReader(in.array(), from, from + length)));
      in.position(from + length);
    }
    return commits;
  }

  boolean takes(ByteWriter record) {
    return failure == null && HEADER_BYTES + record.size() <= image.capacity() - added;
  }

  /** Returns where the record ends. */
  int add(ByteWriter record) {
    int from = added;
    image.putInt(from, record.size());
    image.putInt(from + Integer.BYTES, crc(record.array(), 0, record.size()));
    image.put(from + HEADER_BYTES, record.array(), 0, record.size());
    added = from + HEADER_BYTES + record.size();
    return added;
  }

  /** Whoever syncs does so for all that has been added, so those who wait often need not. */
  void syncThrough(int end) throws IOException {
    if (synced < end) {
      synchronized (this) {
        if (synced < end) {
          sync();
        }
      }
    }
  }

  private void sync() throws IOException {
    IOException earlier = failure;
    if (earlier != null) {
      throw earlier;
    }
    int end = added;
    try {
      write(synced, end);
      channel.force(false);
    } catch (IOException e) {
      failure = e;
      throw e;
    }
    synced = end;
  }

  private void write(int from, int to) throws IOException {
    for (var bytes = ByteBuffer.wrap(image.array(), from, to - from); bytes.hasRemaining(); ) {
      channel.write(bytes, bytes.position());
    }
  }

  void close() {
    try {
      channel.close();
    } catch (IOException _) {
      // All that anyone relies on has been synced.
    }
  }

  private static int crc(byte[] bytes, int from, int length) {
    var checksum = new CRC32C();
    checksum.update(bytes, from, length);
    return (int) checksum.getValue();
  }
}
