package org.peerlog.store.cache.table;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.peerlog.store.cache.Hashes;
import org.peerlog.value.ByteReader;

/**
 * Maps a key and a column to a value. All the values of a key lie together, so whoever has read one
 * has the others nearly free. Safe for any thread.
 *
 * <p>A key's hash picks a {@link Partition}, and in that a bin, which is a sequence of records:
 *
 * <pre>
 * record = key's length, key, length of the rest, cell...
 * cell   = column, value's length, value
 * </pre>
 */
public final class HashedTable implements AutoCloseable {
  private final Partition[] partitions;
  private final @Nullable BinFile file;
  private final HeapBudget room;

  HashedTable(Partition[] partitions, @Nullable BinFile file, HeapBudget room) {
    this.partitions = partitions;
    this.file = file;
    this.room = room;
  }

  public static long hash(byte[] key) {
    return Hashes.of(0, key, key.length);
  }

  /** The high half of a hash picks the partition, and the low half the bin. */
  static int partitionOf(long hash, int partitions) {
    return (int) (((hash >>> Integer.SIZE) * partitions) >>> Integer.SIZE);
  }

  Partition partition(long hash) {
    return partitions[partitionOf(hash, partitions.length)];
  }

  /**
   * @return a reader that stands at the value; null if there is no such value
   * @throws IOException if the file is damaged, or has been closed
   */
  public @Nullable ByteReader find(long hash, byte[] key, int column) throws IOException {
    Partition partition = partition(hash);
    int bin = Partition.binOf((int) hash, partition.bins());
    int from = partition.start(bin);
    int to = partition.start(bin + 1);
    if (from == to) {
      return null;
    }
    if (partition.bytes() instanceof byte[] bytes) {
      return search(bytes, from, to, key, column);
    }
    byte[] bytes = requireNonNull(file).read(partition.position() + from, to - from);
    return search(bytes, 0, to - from - BinFile.CHECKSUM_BYTES, key, column);
  }

  /** A key may have several records, if another has the same hash. */
  private static @Nullable ByteReader search(
      byte[] bytes, int from, int to, byte[] key, int column) {
    var in = new ByteReader(bytes, from, to);
    while (in.remaining() > 0) {
      int keyLength = in.getInt();
      int at = in.position();
      in.skip(keyLength);
      int rest = in.getInt();
      if (!Arrays.equals(bytes, at, at + keyLength, key, 0, key.length)) {
        in.skip(rest);
        continue;
      }
      for (int end = in.position() + rest; in.position() < end; ) {
        boolean wanted = in.getInt() == column;
        int length = in.getInt();
        if (wanted) {
          return in;
        }
        in.skip(length);
      }
    }
    return null;
  }

  public long heapBytes() {
    return Arrays.stream(partitions).mapToLong(Partition::heapBytes).sum();
  }

  public long fileBytes() {
    return file == null ? 0 : file.size();
  }

  /** Once only. Whoever is still reading gets the right value, or an exception. */
  @Override
  public void close() {
    room.giveBack(heapBytes());
    if (file != null) {
      file.close();
    }
  }
}
