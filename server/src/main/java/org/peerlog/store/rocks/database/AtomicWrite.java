package org.peerlog.store.rocks.database;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.function.Consumer;
import org.peerlog.value.ByteWriter;
import org.rocksdb.WriteBatch;

/**
 * One atomic write, built in RocksDB's serialized form and handed over in one call: a native call
 * for each record was a tenth of a bulk load. That form is also RocksDB's log format, which every
 * release must read.
 */
public final class AtomicWrite {
  // Kinds of record, in the column family of facts.
  private static final int DELETE = 0x0;

  private static final int PUT = 0x1;
  private static final int MERGE = 0x2;
  private static final int DELETE_RANGE = 0xF;

  // The same, followed by the id of another column family.
  private static final int PUT_IN = 0x5;

  private static final int DELETE_IN = 0x4;
  private static final int MERGE_IN = 0x6;
  private static final int DELETE_RANGE_IN = 0xE;

  /** A record that goes to the write-ahead log alone, and is not counted. */
  private static final int LOG_DATA = 0x3;

  static final int FIRST_RECORD = Long.BYTES + Integer.BYTES;

  /** Follows the kind and the length of the first record. */
  private static final int FOLLOWS_SYNC = FIRST_RECORD + 2;

  private static final String PUT_OF_PROGRESS =
      new String(
          new ByteWriter(8).putByte(PUT).putBytes(MetadataKeys.PROGRESS.prefix()).toArray(),
          ISO_8859_1);

  /** Starts with a sequence number, which RocksDB fills in, the count, and one byte of log data. */
  private final ByteWriter out =
      new ByteWriter(1024)
          .putLong(0)
          .putRaw(new byte[4], 0, 4)
          .putByte(LOG_DATA)
          .putBytes(new byte[1]);

  private final int longFamily;
  private final Consumer<byte[]> onLongKey;
  private int count;

  /**
   * @param longFamily the id of the column family for long keys
   */
  AtomicWrite(int longFamily, Consumer<byte[]> onLongKey) {
    this.longFamily = longFamily;
    this.onLongKey = onLongKey;
  }

  public void put(byte[] key, byte[] value) {
    start(PUT, PUT_IN, key).putBytes(value);
  }

  /** Appends to the key's value. */
  public void merge(byte[] key, ByteWriter more) {
    start(MERGE, MERGE_IN, key).putVarint(more.size()).putRaw(more.array(), 0, more.size());
  }

  public void delete(byte[] key) {
    start(DELETE, DELETE_IN, key);
  }

  void deleteRange(byte[] from, byte[] until) {
    start(DELETE_RANGE).putBytes(from).putBytes(until);
    deleteRangeIn(longFamily, from, until);
  }

  public void putIn(int family, byte[] key, byte[] value) {
    start(PUT_IN).putVarint(family).putBytes(key).putBytes(value);
  }

  public void deleteRangeIn(int family, byte[] from, byte[] until) {
    start(DELETE_RANGE_IN).putVarint(family).putBytes(from).putBytes(until);
  }

  public int count() {
    return count;
  }

  int bytes() {
    return out.size();
  }

  /** The sequence number of a logged write's first record. The buffer is little-endian. */
  static long sequenceOf(ByteBuffer head) {
    return head.getLong(0);
  }

  static int countOf(ByteBuffer head) {
    return head.getInt(Long.BYTES);
  }

  /**
   * See {@link #toNative}. Earlier releases did not say, but each of their writes that ends with
   * the store's progress was synced with all before it. That is taken as proof, which is wrong only
   * if the power went during that very sync.
   */
  static boolean followsSync(ByteBuffer head, byte[] tail) {
    if (head.limit() > FOLLOWS_SYNC && head.get(FIRST_RECORD) == LOG_DATA) {
      return head.get(FOLLOWS_SYNC) == 1;
    }
    return new String(tail, ISO_8859_1).contains(PUT_OF_PROGRESS);
  }

  /**
   * @param followsSync whether every earlier write is durable. If this write is ever found in a
   *     log, that proves that no power cut can have harmed those
   */
  WriteBatch toNative(boolean followsSync) {
    byte[] bytes = out.toArray();
    bytes[FOLLOWS_SYNC] = (byte) (followsSync ? 1 : 0);
    ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).putInt(Long.BYTES, count);
    return new WriteBatch(bytes);
  }

  private ByteWriter start(int kind, int kindIfLong, byte[] key) {
    if (!Tuning.isLong(key)) {
      return start(kind).putBytes(key);
    }
    onLongKey.accept(key);
    return start(kindIfLong).putVarint(longFamily).putBytes(key);
  }

  private ByteWriter start(int kind) {
    count++;
    return out.putByte(kind);
  }
}
