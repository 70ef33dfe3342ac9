package org.peerlog.cli.data;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.peerlog.value.ByteWriter;
import org.peerlog.value.KeyedHash;
import org.peerlog.value.Value;

/**
 * Finds the equal rows of a file of any size. Their hashes are partitioned into temporary files,
 * and only one partition is in memory at a time. Rows are taken for equal if they share a partition
 * and a 64-bit hash, whose key is new in every process.
 */
final class RepeatedLines implements Closeable {
  private static final int FILE_BYTES_PER_PARTITION = 4 << 20;
  private static final int MOST_PARTITIONS = 512;

  private final List<Path> files = new ArrayList<>();
  private final List<DataOutputStream> partitions = new ArrayList<>();
  private final ByteWriter bytes = new ByteWriter(256);

  RepeatedLines(long fileBytes) throws IOException {
    while (files.size() < Math.clamp(fileBytes / FILE_BYTES_PER_PARTITION, 1, MOST_PARTITIONS)) {
      files.add(Files.createTempFile("peerlog-lines", null));
      files.getLast().toFile().deleteOnExit(); // In case of Ctrl-C.
      partitions.add(
          new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(files.getLast()))));
    }
  }

  void add(Value[] row, int line) throws IOException {
    bytes.clear();
    Arrays.stream(row).forEach(bytes::putValue);
    byte[] encoded = bytes.toArray();
    DataOutputStream out = partitions.get(Math.floorMod(Arrays.hashCode(encoded), files.size()));
    out.writeLong(KeyedHash.of(encoded));
    out.writeInt(line);
  }

  /** Gives each line that repeats another, and the first of its kind. */
  void forEach(BiConsumer<Integer, Integer> repeat) throws IOException {
    for (int i = 0; i < files.size(); i++) {
      partitions.get(i).close();
      Map<Long, Integer> firstLines = new HashMap<>();
      try (var in =
          new DataInputStream(new BufferedInputStream(Files.newInputStream(files.get(i))))) {
        for (long left = Files.size(files.get(i)); left > 0; left -= Long.BYTES + Integer.BYTES) {
          long hash = in.readLong();
          int line = in.readInt();
          if (firstLines.putIfAbsent(hash, line) instanceof Integer first) {
            repeat.accept(line, first);
          }
        }
      }
    }
  }

  @Override
  public void close() throws IOException {
    for (int i = 0; i < files.size(); i++) {
      partitions.get(i).close();
      Files.delete(files.get(i));
    }
  }
}
