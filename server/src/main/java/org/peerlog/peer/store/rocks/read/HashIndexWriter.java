package org.peerlog.peer.store.rocks.read;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import org.peerlog.datalog.store.DiskReserve;
import org.peerlog.datalog.store.KeyHashes;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.rocks.database.Database;
import org.peerlog.peer.store.rocks.facts.Holdings;
import org.peerlog.peer.store.rocks.facts.StoredIndex;

/**
 * Writes the file of a {@link HashIndex} of any size in little memory. The first pass walks the
 * indexes, and deals each key's facts into a partition by its hash; partitions spill to a temporary
 * file. The second pass sorts each partition in memory, and writes it as consecutive bins.
 */
final class HashIndexWriter {
  private static final int PARTITION_BYTES = 1 << 20;
  private static final int LARGEST_PARTITION_BYTES = 8 << 20;
  private static final int MOST_PARTITIONS = 2048;
  private static final int MOST_BUFFERED_BYTES = 8 << 20;

  /**
   * Smaller bins would be a fifth directory and checksums. They grow where the directory would take
   * too much memory.
   */
  private static final int SMALLEST_BIN_BYTES = 192;

  private static final int LARGEST_BIN_BYTES = 1024;

  /** Items, each of which is the key's hash, the key and one cell, the last two with a length. */
  private static final class Partition {
    ByteWriter buffer = new ByteWriter(256);

    /** The position and the length of each piece in the temporary file. */
    final LongArrayList pieces = new LongArrayList();

    final CRC32C checksum = new CRC32C();
    long spilledBytes;
  }

  private static final class PartitionFullException extends IOException {
    PartitionFullException() {
      super("a part of the index is too large to sort in memory");
    }
  }

  private final long id = new SecureRandom().nextLong();
  private final Database database;
  private final Runnable pause;
  private final Path folder;
  private final FileChannel spill;
  private final Partition[] partitions;
  private final ByteWriter cell = new ByteWriter(256);
  private final ByteWriter cells = new ByteWriter(256);
  private long totalBytes;
  private long spilledBytes;

  private HashIndexWriter(
      Database database, Path folder, long storedBytes, int partitionCount, Runnable pause)
      throws IOException {
    this.database = database;
    this.pause = pause;
    this.folder = Files.createDirectories(folder);
    this.partitions = new Partition[partitionCount];
    Arrays.setAll(partitions, _ -> new Partition());
    checkRoom(3 * storedBytes);
    Path file = folder.resolve(HashIndexLayout.fileName(id) + ".spill");
    this.spill = FileChannel.open(file, CREATE_NEW, READ, WRITE, DELETE_ON_CLOSE);
  }

  /**
   * The file is not synced: what a power loss takes from it shows as a bad checksum.
   *
   * @param storedBytes about how large the indexes are in the database
   * @param directoryBytes how large the directory should be at most
   * @param pause is run after every few megabytes, and may throw to end the work
   */
  static HashIndexLayout write(
      Database database,
      List<StoredIndex> indexes,
      long version,
      long storedBytes,
      Path folder,
      long directoryBytes,
      Runnable pause)
      throws IOException {
    int partitions = Math.clamp(storedBytes / PARTITION_BYTES, 1, MOST_PARTITIONS);
    while (true) {
      try {
        return new HashIndexWriter(database, folder, storedBytes, partitions, pause)
            .write(indexes, version, storedBytes, directoryBytes);
      } catch (PartitionFullException e) {
        if (partitions == MOST_PARTITIONS) {
          throw e;
        }
        // The database is compressed, so its facts may be a hundred times its size.
        partitions = Math.min(16 * partitions, MOST_PARTITIONS);
      }
    }
  }

  private HashIndexLayout write(
      List<StoredIndex> indexes, long version, long storedBytes, long directoryBytes)
      throws IOException {
    Path file = folder.resolve(HashIndexLayout.fileName(id));
    try (var _ = spill;
        var out = FileChannel.open(file, CREATE_NEW, WRITE)) {
      for (StoredIndex index : indexes) {
        Holdings.walk(database, index, version, (lead, facts) -> add(index, lead, facts));
      }
      int bins = writeBins(out, directoryBytes);
      List<Integer> ids = indexes.stream().map(StoredIndex::id).toList();
      return new HashIndexLayout(id, version, ids, storedBytes, bins, out.size());
    } catch (IOException | RuntimeException e) {
      Files.deleteIfExists(file);
      throw e;
    }
  }

  private void add(StoredIndex index, Value lead, ByteWriter holding) throws IOException {
    int hash = KeyHashes.ofValue(lead);
    Partition partition = partitions[HashIndexLayout.partOf(hash, partitions.length)];
    ByteWriter buffer = partition.buffer;
    int before = buffer.size();
    cell.clear();
    putWithLength(cell.putVarint(HashIndexLayout.tag(index, lead)), holding);
    putWithLength(
        buffer.putVarint(Integer.toUnsignedLong(hash)).putBytes(KeyHashes.bytes(lead)), cell);
    totalBytes += buffer.size() - before;
    if (partition.spilledBytes + buffer.size() > LARGEST_PARTITION_BYTES) {
      throw new PartitionFullException();
    }
    if (totalBytes - spilledBytes > MOST_BUFFERED_BYTES) {
      spillAll();
    }
  }

  private void spillAll() throws IOException {
    pause.run();
    checkRoom(totalBytes - spilledBytes);
    for (Partition partition : partitions) {
      ByteWriter piece = partition.buffer;
      writeFully(spill, piece, spilledBytes);
      partition.checksum.update(piece.array(), 0, piece.size());
      partition.pieces.add(spilledBytes);
      partition.pieces.add(piece.size());
      partition.spilledBytes += piece.size();
      spilledBytes += piece.size();
      partition.buffer = new ByteWriter(256); // Or each would stay as large as it has ever been.
    }
  }

  /** Returns how many there are. */
  private int writeBins(FileChannel out, long directoryBytes) throws IOException {
    int binBytes =
        Math.clamp(totalBytes * Long.BYTES / directoryBytes, SMALLEST_BIN_BYTES, LARGEST_BIN_BYTES);
    int binsInPartition = Math.toIntExact(1 + totalBytes / binBytes / partitions.length);
    int bins = Math.multiplyExact(binsInPartition, partitions.length);
    long position = HashIndexLayout.directoryBytes(bins);
    var directory = new ByteWriter(256);
    var bytes = new ByteWriter(256);
    for (int first = 0; first < bins; first += binsInPartition) {
      database.checkOpen();
      pause.run();
      byte[] items = readBack(partitions[first / binsInPartition]);
      long[] sorted = sort(items);
      directory.clear();
      bytes.clear();
      for (int bin = first, next = 0; bin < first + binsInPartition; bin++) {
        int start = bytes.size();
        directory.putLong(position + start);
        while (next < sorted.length && HashIndexLayout.partOf(hashOf(sorted[next]), bins) == bin) {
          next = putRecord(items, sorted, next, bytes);
        }
        int checksum = HashIndexLayout.checksum(id, bin, bytes.array(), start, bytes.size());
        bytes.putRaw(ByteBuffer.allocate(Integer.BYTES).putInt(checksum).array(), 0, Integer.BYTES);
        if (bytes.size() - start > HashIndex.MOST_BIN_BYTES) {
          throw new IOException("one key has too many bytes");
        }
      }
      checkRoom(bytes.size());
      writeFully(out, bytes, position);
      position += bytes.size();
      writeFully(out, directory.putLong(position), (long) Long.BYTES * first);
    }
    return bins;
  }

  private byte[] readBack(Partition partition) throws IOException {
    var items =
        ByteBuffer.allocate(Math.toIntExact(partition.spilledBytes + partition.buffer.size()));
    for (int i = 0; i < partition.pieces.size(); i += 2) {
      items.limit(items.position() + (int) partition.pieces.getLong(i + 1));
      HashIndex.readFully(spill::read, items, partition.pieces.getLong(i));
    }
    var checksum = new CRC32C();
    checksum.update(items.array(), 0, items.position());
    if (checksum.getValue() != partition.checksum.getValue()) {
      throw new IOException("the temporary file has a bad checksum");
    }
    items.limit(items.capacity()).put(partition.buffer.array(), 0, partition.buffer.size());
    partition.buffer = new ByteWriter(0);
    return items.array();
  }

  /** For each item, its hash and where its key is, in the order of their hashes. */
  private static long[] sort(byte[] items) {
    var places = new LongArrayList();
    for (var in = new ByteReader(items); in.remaining() > 0; ) {
      places.add((in.getVarint() << (Integer.SIZE - 1)) | in.position());
      in.skip(in.getInt());
      in.skip(in.getInt());
    }
    long[] sorted = places.toLongArray();
    Arrays.sort(sorted);
    return sorted;
  }

  private static int hashOf(long place) {
    return (int) (place >>> (Integer.SIZE - 1));
  }

  /**
   * Writes one record with the cells of all the items that have the same key as the first. Those
   * are moved to the front of the items with that hash, and the place after them is returned.
   */
  private int putRecord(byte[] items, long[] sorted, int first, ByteWriter out) {
    byte[] key = reader(items, sorted[first]).getBytes();
    int next = first;
    cells.clear();
    for (int i = first; i < sorted.length && hashOf(sorted[i]) == hashOf(sorted[first]); i++) {
      long place = sorted[i];
      ByteReader in = reader(items, place);
      if (in.getInt() == key.length && in.isAt(key)) {
        in.skip(key.length);
        int length = in.getInt();
        cells.putRaw(items, in.position(), length);
        sorted[i] = sorted[next];
        sorted[next++] = place;
      }
    }
    putWithLength(out.putBytes(key), cells);
    return next;
  }

  private static ByteReader reader(byte[] items, long place) {
    return new ByteReader(items, (int) place & Integer.MAX_VALUE, items.length);
  }

  private static void putWithLength(ByteWriter out, ByteWriter bytes) {
    out.putVarint(bytes.size()).putRaw(bytes.array(), 0, bytes.size());
  }

  private static void writeFully(FileChannel file, ByteWriter bytes, long position)
      throws IOException {
    for (var rest = ByteBuffer.wrap(bytes.array(), 0, bytes.size()); rest.hasRemaining(); ) {
      file.write(rest, position + rest.position());
    }
  }

  private void checkRoom(long bytes) throws IOException {
    if (!DiskReserve.INDEX.allows(folder, bytes)) {
      throw new IOException("the disk has too little free space");
    }
  }
}
