package org.peerlog.store.cache.table;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.peerlog.value.ByteReader;
import org.peerlog.value.ByteWriter;

/** The cells of one partition as they arrived, and their sorting into bins. */
final class SpillPartition {
  /** A pile is sorted on the heap, where it then takes three times its size. */
  private static final long MOST_BYTES = Math.min(48 << 20, Runtime.getRuntime().maxMemory() / 24);

  private final CRC32C spilledChecksum = new CRC32C();

  /** Each entry is the low half of a hash, a key, and a cell. */
  private ByteWriter buffer = new ByteWriter(1024);

  private @Nullable Path spill;
  private int spilledBytes;
  private int entries;

  /** Returns how many bytes that took. */
  int add(int hash, byte[] key, int column, ByteWriter value) throws IOException {
    int before = buffer.size();
    buffer.putVarint(Integer.toUnsignedLong(hash)).putBytes(key);
    buffer.putVarint(column).putVarint(value.size()).putRaw(value.array(), 0, value.size());
    entries++;
    if (bytes() > MOST_BYTES) {
      throw new IOException("the table is far larger than was expected");
    }
    return buffer.size() - before;
  }

  int bytes() {
    return spilledBytes + buffer.size();
  }

  /** Moves what is on the heap to the end of a file, which is always the same one. */
  void spillTo(Path file) throws IOException {
    spill = file;
    try (OutputStream out =
        Files.newOutputStream(file, StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
      out.write(buffer.array(), 0, buffer.size());
    }
    spilledChecksum.update(buffer.array(), 0, buffer.size());
    spilledBytes += buffer.size();
    buffer.clear();
  }

  /** Takes all the entries, and leaves the pile unusable. */
  Sorted sort() throws IOException {
    byte[] bytes = drain();
    var in = new ByteReader(bytes);
    var order = new long[entries];
    for (int i = 0; i < entries; i++) {
      int at = in.position();
      order[i] = in.getVarint() << Sorted.OFFSET_BITS | at;
      in.skip(in.getInt());
      in.getInt();
      in.skip(in.getInt());
    }
    Arrays.sort(order);
    return new Sorted(bytes, order);
  }

  private byte[] drain() throws IOException {
    var bytes = new byte[bytes()];
    System.arraycopy(buffer.array(), 0, bytes, spilledBytes, buffer.size());
    buffer = new ByteWriter(0);
    if (spill != null) {
      try (InputStream in = Files.newInputStream(spill)) {
        in.readNBytes(bytes, 0, spilledBytes);
      }
      var checksum = new CRC32C();
      checksum.update(bytes, 0, spilledBytes);
      if (checksum.getValue() != spilledChecksum.getValue()) {
        throw new IOException(spill + " has a bad checksum");
      }
      Files.delete(spill);
    }
    return bytes;
  }

  /** The entries by hash, and so by bin. */
  static final class Sorted {
    private static final int OFFSET_BITS = Integer.SIZE - 1;

    private final byte[] bytes;
    private final long[] order;
    private final ByteWriter cells = new ByteWriter(256);
    private int next;

    private Sorted(byte[] bytes, long[] order) {
      this.bytes = bytes;
      this.order = order;
    }

    /** About how many there are. */
    int keys() {
      int keys = 0;
      for (int i = 0; i < order.length; i++) {
        keys += i == 0 || hash(i) != hash(i - 1) ? 1 : 0;
      }
      return keys;
    }

    /** Writes the records of a bin. Each must be asked for, in turn. */
    void putBin(ByteWriter out, int bin, int bins) {
      while (next < order.length && Partition.binOf(hash(next), bins) == bin) {
        putRecord(out);
      }
    }

    /** Takes the next entry, and those after it that have the same key. */
    private void putRecord(ByteWriter out) {
      int first = offset(next);
      int hash = hash(next);
      var in = new ByteReader(bytes, first, bytes.length);
      in.getVarint();
      int key = in.position();
      in.skip(in.getInt());
      int head = in.position() - first;
      cells.clear();
      for (; next < order.length && hash(next) == hash && sameHead(first, head); next++) {
        int cell = offset(next) + head;
        in = new ByteReader(bytes, cell, bytes.length);
        in.getInt();
        in.skip(in.getInt());
        cells.putRaw(bytes, cell, in.position() - cell);
      }
      out.putRaw(bytes, key, first + head - key);
      out.putVarint(cells.size()).putRaw(cells.array(), 0, cells.size());
    }

    private boolean sameHead(int first, int head) {
      int other = offset(next);
      int end = Math.min(bytes.length, other + head);
      return Arrays.equals(bytes, first, first + head, bytes, other, end);
    }

    private int hash(int entry) {
      return (int) (order[entry] >>> OFFSET_BITS);
    }

    private int offset(int entry) {
      return (int) order[entry] & Integer.MAX_VALUE;
    }
  }
}
