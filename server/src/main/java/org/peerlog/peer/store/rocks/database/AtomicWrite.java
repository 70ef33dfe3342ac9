package org.peerlog.peer.store.rocks.database;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.value.ByteWriter;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

/**
 * One atomic write, built in RocksDB's serialized form and handed over in one call: a native call
 * for each record was a tenth of a bulk load. That form is also RocksDB's log format, which every
 * release must read.
 *
 * <p>One that outgrows {@link #MOST_HEAP_BYTES} is handed over early, and gets its other records by
 * native calls. So the heap that it takes is bounded, whatever its size.
 */
public final class AtomicWrite implements AutoCloseable {
  private static final int MOST_HEAP_BYTES = 12 << 20;
  private static final byte[] NOTHING = {};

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
  private final IntFunction<ColumnFamilyHandle> families;
  private final Consumer<byte[]> onLongKey;
  private final BooleanSupplier takeTurn;
  private int count;

  /** Null until it has been handed over. */
  private @Nullable WriteBatch handedOver;

  /**
   * @param longFamily the id of the column family for long keys
   * @param families by id
   * @param takeTurn keeps other writes from the log until this one is in it, and says whether every
   *     earlier write is durable. If so, and this write is ever found in a log, that proves that no
   *     power cut can have harmed those
   */
  AtomicWrite(
      int longFamily,
      IntFunction<ColumnFamilyHandle> families,
      Consumer<byte[]> onLongKey,
      BooleanSupplier takeTurn) {
    this.longFamily = longFamily;
    this.families = families;
    this.onLongKey = onLongKey;
    this.takeTurn = takeTurn;
  }

  public void put(byte[] key, byte[] value) {
    add(PUT, PUT_IN, familyOf(key), key, value, value.length);
  }

  /** Appends to the key's value. */
  public void merge(byte[] key, ByteWriter more) {
    add(MERGE, MERGE_IN, familyOf(key), key, more.array(), more.size());
  }

  public void delete(byte[] key) {
    add(DELETE, DELETE_IN, familyOf(key), key, NOTHING, 0);
  }

  void deleteRange(byte[] from, byte[] until) {
    deleteRangeIn(0, from, until);
    deleteRangeIn(longFamily, from, until);
  }

  public void putIn(int family, byte[] key, byte[] value) {
    add(PUT, PUT_IN, family, key, value, value.length);
  }

  public void deleteRangeIn(int family, byte[] from, byte[] until) {
    add(DELETE_RANGE, DELETE_RANGE_IN, family, from, until, until.length);
  }

  public int count() {
    return count;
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

  WriteBatch toNative() {
    if (handedOver == null) {
      byte[] bytes = out.toArray();
      bytes[FOLLOWS_SYNC] = (byte) (takeTurn.getAsBoolean() ? 1 : 0);
      ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).putInt(Long.BYTES, count);
      handedOver = new WriteBatch(bytes);
    }
    return handedOver;
  }

  @Override
  public void close() {
    if (handedOver != null) {
      handedOver.close();
    }
  }

  private int familyOf(byte[] key) {
    if (!Tuning.isLong(key)) {
      return 0;
    }
    onLongKey.accept(key);
    return longFamily;
  }

  private void add(int kind, int kindIn, int family, byte[] key, byte[] value, int length) {
    if (handedOver != null || out.size() + key.length + length > MOST_HEAP_BYTES) {
      addNatively(kind, family, key, length == value.length ? value : Arrays.copyOf(value, length));
    } else {
      (family == 0 ? out.putByte(kind) : out.putByte(kindIn).putVarint(family)).putBytes(key);
      if (kind != DELETE) {
        out.putVarint(length).putRaw(value, 0, length);
      }
    }
    count++;
  }

  private void addNatively(int kind, int family, byte[] key, byte[] value) {
    ColumnFamilyHandle handle = families.apply(family);
    try {
      switch (kind) {
        case PUT -> toNative().put(handle, key, value);
        case MERGE -> toNative().merge(handle, key, value);
        case DELETE -> toNative().delete(handle, key);
        default -> toNative().deleteRange(handle, key, value);
      }
    } catch (RocksDBException e) {
      throw new IllegalStateException("only a record of over 4 GiB is refused", e);
    }
  }
}
