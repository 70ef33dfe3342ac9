package org.peerlog.store.cache.table;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.peerlog.value.ByteWriter;

/**
 * Makes a {@link HashedTable} of any size in little memory. Cells arrive in any order, and are
 * dealt onto a {@link SpillPartition} for each partition; then each pile is sorted in turn.
 */
public final class TableBuilder implements AutoCloseable {
  private static final int PARTITION_BYTES = 2 << 20;
  private static final int MOST_PARTITIONS = 1024;
  private static final int MOST_BUFFERED_BYTES = 16 << 20;

  /** Directories are on the heap even when the room is used up: a 64th of their files. */
  private static final long MOST_OVERDRAWN_BYTES = Runtime.getRuntime().maxMemory() / 16;

  /** On the heap a bin is about one key. In the file it is larger, to keep the directory small. */
  private static final int FILE_BIN_BYTES = 256;

  private final HeapBudget room;
  private final Path folder;
  private final String name = "table-" + UUID.randomUUID();
  private final SpillPartition[] piles;
  private final List<Partition> partitions = new ArrayList<>();
  private @Nullable BinFile file;
  private int bufferedBytes;
  private boolean spilled;

  /**
   * @param folder for the files, if any are needed
   */
  public TableBuilder(long expectedBytes, HeapBudget room, Path folder) {
    this.room = room;
    this.folder = folder;
    this.piles =
        new SpillPartition
            [Math.clamp(Math.ceilDiv(expectedBytes, PARTITION_BYTES), 1, MOST_PARTITIONS)];
    Arrays.setAll(piles, _ -> new SpillPartition());
  }

  /** A key and a column may be given only once together. */
  public void add(byte[] key, int column, ByteWriter value) throws IOException {
    long hash = HashedTable.hash(key);
    bufferedBytes +=
        piles[HashedTable.partitionOf(hash, piles.length)].add((int) hash, key, column, value);
    if (bufferedBytes > MOST_BUFFERED_BYTES) {
      spilled = true;
      prepareFolder(bufferedBytes);
      for (int i = 0; i < piles.length; i++) {
        piles[i].spillTo(spillOf(i));
      }
      bufferedBytes = 0;
    }
  }

  /**
   * @param checkWanted run now and then, and throws if the table is no longer wanted
   */
  public HashedTable build(Runnable checkWanted) throws IOException {
    var out = new ByteWriter(piles[0].bytes());
    for (SpillPartition pile : piles) {
      checkWanted.run();
      out.clear();
      partitions.add(layOut(pile, out));
      if (room.freeBytes() < -MOST_OVERDRAWN_BYTES) {
        throw new IOException("there is too little memory for the table's directory");
      }
    }
    return handOver();
  }

  private Partition layOut(SpillPartition pile, ByteWriter out) throws IOException {
    int bytes = pile.bytes();
    SpillPartition.Sorted sorted = pile.sort();
    boolean onHeap = bytes <= room.freeBytes();
    int bins = Math.max(1, onHeap ? sorted.keys() : bytes / FILE_BIN_BYTES);
    var starts = new int[bins + 1];
    for (int bin = 0; bin < bins; bin++) {
      sorted.putBin(out, bin, bins);
      if (!onHeap && out.size() > starts[bin]) {
        BinFile.seal(out, starts[bin]);
      }
      starts[bin + 1] = out.size();
    }
    var partition =
        onHeap
            ? new Partition(bins, starts, out.toArray(), 0)
            : new Partition(bins, starts, null, appendToFile(out));
    room.take(partition.heapBytes());
    return partition;
  }

  private long appendToFile(ByteWriter bins) throws IOException {
    prepareFolder(bins.size());
    if (file == null) {
      file = new BinFile(folder.resolve(name));
    }
    return file.append(bins);
  }

  /** A table is a luxury, and must never be what fills the disk. */
  private void prepareFolder(long bytes) throws IOException {
    long spare = Math.max(256 << 20, 2L * piles.length * PARTITION_BYTES);
    if (Files.createDirectories(folder).toFile().getUsableSpace() < bytes + spare) {
      throw new IOException("the disk has too little free space");
    }
  }

  private Path spillOf(int pile) {
    return folder.resolve(name + "." + pile);
  }

  private HashedTable handOver() {
    var table = new HashedTable(partitions.toArray(Partition[]::new), file, room);
    partitions.clear();
    file = null;
    return table;
  }

  /** Frees whatever has not become a table. */
  @Override
  public void close() throws IOException {
    handOver().close();
    for (int i = 0; spilled && i < piles.length; i++) {
      Files.deleteIfExists(spillOf(i));
    }
  }
}
