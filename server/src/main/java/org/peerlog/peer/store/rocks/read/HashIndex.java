package org.peerlog.peer.store.rocks.read;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.store.KeyHashes;
import org.peerlog.datalog.store.Page;
import org.peerlog.datalog.value.ByteReader;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.rocks.facts.Holdings;
import org.peerlog.peer.store.rocks.facts.StoredIndex;

/**
 * A file with some whole indexes at one version, hashed by leading value. One read gives all the
 * facts of a value, whatever their relation, or the news that there are none. The file never
 * changes, and outlives the process. Safe for any thread.
 *
 * <p>As much of the file as the node's budget allows is read into memory outside the heap, and the
 * rest is read with a system call. Either way a bin is first copied, and is believed only if that
 * copy has the right checksum. See {@link HashIndexLayout}.
 *
 * <p>The file is not mapped. The JVM reports a page that the disk can't give by an error in
 * whatever code runs later, and a page that hangs holds up every thread at the next safepoint.
 */
public final class HashIndex implements AutoCloseable {
  private static final ValueLayout.OfLong POSITION =
      ValueLayout.JAVA_LONG.withOrder(ByteOrder.BIG_ENDIAN);

  /** A damaged directory must not make a reader allocate without limit. */
  static final int MOST_BIN_BYTES = 16 << 20;

  private static final int CACHE_LINE_BYTES = 64;
  private static final int PIECE_BYTES = 256 << 10;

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
  private final SharedFile channel;

  /** Null if all of the file is in memory. */
  private final @Nullable ReadAhead readAhead;

  private final Arena arena = Arena.ofShared();
  private final long reservedBytes;

  /** The start of the file, once it has been {@linkplain #load loaded}. */
  private volatile MemorySegment loaded = MemorySegment.NULL;

  /** A bit for each of its indexes whose id is below 64. */
  private final long lowIndexes;

  HashIndex(HashIndexLayout layout, Path folder, ReadResources node) throws IOException {
    this.layout = layout;
    this.lowIndexes =
        layout.indexes().stream()
            .mapToLong(id -> id < Long.SIZE ? 1L << id : 0)
            .reduce(0, (some, more) -> some | more);
    this.node = node;
    Path file = folder.resolve(layout.fileName());
    if (Files.size(file) != layout.fileBytes()) {
      throw new IOException("the file has the wrong length");
    }
    this.channel = new SharedFile(file);
    this.reservedBytes =
        node.reserveForFile(HashIndexLayout.directoryBytes(layout.bins()), layout.fileBytes());
    boolean isLinux = System.getProperty("os.name").equals("Linux");
    this.readAhead = isLinux && reservedBytes < layout.fileBytes() ? ReadAhead.of(file) : null;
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
    } catch (IllegalStateException e) {
      throw new IOException("the file is closed", e);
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

  /** See {@link org.peerlog.datalog.store.Snapshot#prefetch}. */
  long prefetch(int valueHash, boolean isSecondStep) {
    MemorySegment start = loaded;
    if (start.byteSize() == 0) {
      return 0;
    }
    try {
      int bin = HashIndexLayout.partOf(valueHash, layout.bins());
      long from = start.getAtIndex(POSITION, bin);
      if (isSecondStep && from >= start.byteSize() && readAhead != null) {
        long length = start.getAtIndex(POSITION, bin + 1L) - from;
        readAhead.announce(from, Math.clamp(length, 1, PIECE_BYTES));
        return 0;
      }
      return isSecondStep && from >= 0 && from < start.byteSize() - 2 * CACHE_LINE_BYTES
          ? (long) start.get(ValueLayout.JAVA_BYTE, from)
              + start.get(ValueLayout.JAVA_BYTE, from + CACHE_LINE_BYTES)
              + start.get(ValueLayout.JAVA_BYTE, from + 2 * CACHE_LINE_BYTES)
          : from;
    } catch (IllegalStateException _) {
      return 0; // It has been closed.
    }
  }

  /**
   * Reads the start of the file into memory, and the rest into the page cache, far sooner than
   * lookups would. Call it once. Lookups need not wait for it.
   */
  void load() throws IOException {
    var piece = ByteBuffer.allocate(PIECE_BYTES);
    try {
      MemorySegment start = arena.allocate(reservedBytes, Long.BYTES);
      for (long at = 0; at < reservedBytes; at += PIECE_BYTES) {
        readFully(
            channel::read,
            piece.clear().limit((int) Math.min(PIECE_BYTES, reservedBytes - at)),
            at);
        MemorySegment.copy(piece.array(), 0, start, ValueLayout.JAVA_BYTE, at, piece.limit());
      }
      loaded = start;
    } catch (IllegalStateException e) {
      throw new IOException("the file is closed", e);
    }
    for (long at = reservedBytes; channel.read(piece.clear(), at) > 0; ) {
      at += piece.position();
    }
  }

  private long startOfBin(int number) throws IOException {
    MemorySegment start = loaded;
    return start.byteSize() > 0
        ? start.getAtIndex(POSITION, number)
        : ByteBuffer.wrap(read((long) Long.BYTES * number, Long.BYTES)).getLong();
  }

  private byte[] read(long from, int length) throws IOException {
    var bytes = new byte[length];
    MemorySegment start = loaded;
    if (from + length <= start.byteSize()) {
      MemorySegment.copy(start, ValueLayout.JAVA_BYTE, from, bytes, 0, length);
    } else {
      readFully(channel::read, ByteBuffer.wrap(bytes), from);
    }
    return bytes;
  }

  private byte[] readBin(int number) throws IOException {
    long from = startOfBin(number);
    long to = startOfBin(number + 1);
    if (from < 0 || to < from || to - from < Integer.BYTES || to - from > MOST_BIN_BYTES) {
      throw new IOException("the directory is damaged at bin " + number);
    }
    byte[] bin = read(from, (int) (to - from));
    int end = bin.length - Integer.BYTES;
    if (ByteBuffer.wrap(bin).getInt(end)
        != HashIndexLayout.checksum(layout.id(), number, bin, 0, end)) {
      throw new IOException("bin " + number + " has a bad checksum");
    }
    return bin;
  }

  interface Source {
    int read(ByteBuffer bytes, long position) throws IOException;
  }

  static void readFully(Source channel, ByteBuffer bytes, long position) throws IOException {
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
    if (readAhead != null) {
      readAhead.close();
    }
    node.releaseFromFile(reservedBytes);
    try {
      channel.close();
    } catch (IOException _) {
      // Nothing was written through it.
    }
  }
}
