package org.peerlog.store.rocks.read;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.peerlog.store.KeyHashes;
import org.peerlog.store.Page;
import org.peerlog.store.rocks.facts.Holdings;
import org.peerlog.store.rocks.facts.StoredIndex;
import org.peerlog.value.ByteReader;
import org.peerlog.value.Value;

/**
 * A file with some whole indexes at one version, hashed by leading value. One read gives all the
 * facts of a value, whatever their relation, or the news that there are none. The file never
 * changes, and outlives the process. Safe for any thread.
 *
 * <p>As much of the file as the node's budget allows is mapped into memory, and the rest is read
 * with a system call. Either way a bin is first copied, and is believed only if that copy has the
 * right checksum. See {@link HashIndexLayout}.
 */
public final class HashIndex implements AutoCloseable {
  private static final ValueLayout.OfLong POSITION =
      ValueLayout.JAVA_LONG.withOrder(ByteOrder.BIG_ENDIAN);

  /** A damaged directory must not make a reader allocate without limit. */
  static final int MOST_BIN_BYTES = 16 << 20;

  private static final int CACHE_LINE_BYTES = 64;

  /** The facts of one leading value in all of a file's indexes. */
  public static final class KeyRecord {
    private final HashIndex file;
    private final Value lead;
    private final byte[] bin;
    private final int from;
    private final int to;

    private KeyRecord(HashIndex file, Value lead, byte[] bin, int from, int to) {
      this.file = file;
      this.lead = lead;
      this.bin = bin;
      this.from = from;
      this.to = to;
    }

    @SuppressWarnings("ReferenceEquality") // It only saves work.
    public boolean isOf(HashIndex wantedFile, Value wantedLead) {
      return file == wantedFile && lead.equals(wantedLead);
    }

    /** The facts that match a key; null if they were too many to be put in the file. */
    public @Nullable Page read(StoredIndex index, Value[] key, boolean distinct) {
      int tag = HashIndexLayout.tag(index, lead);
      for (var in = new ByteReader(bin, from, to); in.remaining() > 0; ) {
        boolean isWanted = in.getInt() == tag;
        int length = in.getInt();
        if (isWanted) {
          return Holdings.read(in, index, key, distinct);
        }
        in.skip(length);
      }
      return Page.EMPTY;
    }
  }

  private final HashIndexLayout layout;
  private final ReadResources node;
  private final FileChannel channel;
  private final Arena arena = Arena.ofShared();
  private final MemorySegment mapped;

  /** A bit for each of its indexes whose id is below 64. */
  private final long lowIndexes;

  HashIndex(HashIndexLayout layout, Path folder, ReadResources node) throws IOException {
    this.layout = layout;
    this.lowIndexes =
        layout.indexes().stream()
            .mapToLong(id -> id < Long.SIZE ? 1L << id : 0)
            .reduce(0, (some, more) -> some | more);
    this.node = node;
    this.channel = FileChannel.open(folder.resolve(layout.fileName()));
    long bytes =
        node.reserveMapping(HashIndexLayout.directoryBytes(layout.bins()), layout.fileBytes());
    try {
      if (channel.size() != layout.fileBytes()) {
        throw new IOException("the file has the wrong length");
      }
      this.mapped = channel.map(FileChannel.MapMode.READ_ONLY, 0, bytes, arena);
    } catch (IOException e) {
      node.releaseMapping(bytes);
      channel.close();
      throw e;
    }
  }

  HashIndexLayout layout() {
    return layout;
  }

  boolean isKnownToHave(StoredIndex index) {
    return index.id() < Long.SIZE && (lowIndexes & (1L << index.id())) != 0;
  }

  /** The version whose facts it has. */
  public long version() {
    return layout.version();
  }

  /**
   * @param valueHash what {@link KeyHashes#ofValue} gives for the leading value
   * @throws IOException if the file is damaged, or has been closed
   */
  public KeyRecord find(Value lead, int valueHash) throws IOException {
    byte[] key = KeyHashes.bytes(lead);
    byte[] bin;
    try {
      bin = readBin(HashIndexLayout.partOf(valueHash, layout.bins()));
    } catch (IllegalStateException | InternalError e) {
      throw new IOException("the mapped file is closed, or the disk can't give it", e);
    }
    for (var in = new ByteReader(bin, 0, bin.length - Integer.BYTES); in.remaining() > 0; ) {
      int keyLength = in.getInt();
      int keyStart = in.position();
      in.skip(keyLength);
      int length = in.getInt();
      if (Arrays.equals(bin, keyStart, keyStart + keyLength, key, 0, key.length)) {
        return new KeyRecord(this, lead, bin, in.position(), in.position() + length);
      }
      in.skip(length);
    }
    return new KeyRecord(this, lead, bin, 0, 0);
  }

  /** See {@link org.peerlog.store.Snapshot#prefetch}. */
  long prefetch(int valueHash, boolean isSecondStep) {
    try {
      long from = mapped.getAtIndex(POSITION, HashIndexLayout.partOf(valueHash, layout.bins()));
      return isSecondStep && from >= 0 && from < mapped.byteSize() - 2 * CACHE_LINE_BYTES
          ? (long) mapped.get(ValueLayout.JAVA_BYTE, from)
              + mapped.get(ValueLayout.JAVA_BYTE, from + CACHE_LINE_BYTES)
              + mapped.get(ValueLayout.JAVA_BYTE, from + 2 * CACHE_LINE_BYTES)
          : from;
    } catch (IllegalStateException | InternalError _) {
      return 0; // A lookup will notice.
    }
  }

  /** Brings the file into the page cache, far sooner than lookups would, a page at a time. */
  void readThrough() {
    var piece = ByteBuffer.allocate(1 << 20);
    try {
      for (long at = 0; channel.read(piece.clear(), at) > 0; ) {
        at += piece.position();
      }
    } catch (IOException _) {
      // It has been closed, or a lookup will find the damage.
    }
  }

  private byte[] readBin(int number) throws IOException {
    long from = mapped.getAtIndex(POSITION, number);
    long to = mapped.getAtIndex(POSITION, number + 1L);
    if (from < 0 || to < from || to - from < Integer.BYTES || to - from > MOST_BIN_BYTES) {
      throw new IOException("the directory is damaged at bin " + number);
    }
    var bin = new byte[(int) (to - from)];
    if (to <= mapped.byteSize()) {
      MemorySegment.copy(mapped, ValueLayout.JAVA_BYTE, from, bin, 0, bin.length);
    } else {
      readFully(channel, ByteBuffer.wrap(bin), from);
    }
    int end = bin.length - Integer.BYTES;
    if (ByteBuffer.wrap(bin).getInt(end)
        != HashIndexLayout.checksum(layout.id(), number, bin, 0, end)) {
      throw new IOException("bin " + number + " has a bad checksum");
    }
    return bin;
  }

  static void readFully(FileChannel channel, ByteBuffer bytes, long position) throws IOException {
    for (long at = position; bytes.hasRemaining(); ) {
      int count = channel.read(bytes, at);
      if (count < 0) {
        throw new IOException("the file ends too soon");
      }
      at += count;
    }
  }

  /** Once only. Whoever is still reading gets the right facts, or an exception. */
  @Override
  public void close() {
    arena.close();
    node.releaseMapping(mapped.byteSize());
    try {
      channel.close();
    } catch (IOException _) {
      // Nothing was written through it.
    }
  }
}
