package org.peerlog.datalog.store;

import it.unimi.dsi.fastutil.HashCommon;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Value;

/**
 * The hashes by which the store knows a leading value, and what a lookup depends on. The top byte
 * of the latter has the <i>group</i> of its relation, which few of a peer's relations share, and
 * two bits of its column. The rest is its <i>value part</i>, so that one cache line of the change
 * feed serves all the lookups of one value.
 */
public final class KeyHashes {
  private static final int GROUP_BITS = 6;
  public static final int GROUPS = 1 << GROUP_BITS;

  public static final int VALUE_BITS = 24;

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private KeyHashes() {}

  /** Stands for all the facts of a relation. */
  public static int ofRelation(String relation) {
    return HashCommon.murmurHash3(relation.hashCode());
  }

  /**
   * Stands for the facts of a relation that have one value in one column.
   *
   * @param valueHash what {@link #ofValue} gives for that value
   */
  public static int ofKey(int relationHash, int column, int valueHash) {
    return (relationHash & ~(-1 >>> GROUP_BITS))
        | (column & 3) << VALUE_BITS
        | valuePart(valueHash);
  }

  /** Of a value's hash, or of a key's. */
  public static int valuePart(int hash) {
    return hash & ((1 << VALUE_BITS) - 1);
  }

  public static int groupOf(int keyHash) {
    return keyHash >>> (Integer.SIZE - GROUP_BITS);
  }

  /** What {@link #ofValue} hashes. They tell any two texts apart, and any two other values. */
  public static byte[] bytes(Value value) {
    return value instanceof Text text ? text.utf8() : new ByteWriter(16).putValue(value).toArray();
  }

  /** Files on disk are laid out by this hash, so it must not depend on the process. */
  public static int ofValue(Value value) {
    byte[] bytes = bytes(value);
    return ofBytes(bytes, 0, bytes.length);
  }

  /** As {@link #ofValue}, for a well-formed row's first value; 0 if it has none. */
  public static int ofFirstValue(Row row) {
    if (row.length() == 0) {
      return 0;
    }
    int shortTextBytes = row.bytes()[row.from()];
    return shortTextBytes > 0 && shortTextBytes <= row.length()
        ? ofBytes(row.bytes(), row.from() + 1, row.from() + shortTextBytes)
        : ofValue(row.reader().getValue());
  }

  private static int ofBytes(byte[] bytes, int from, int to) {
    long hash = HashCommon.mix(to - from + 1L);
    if (to - from < Long.BYTES) {
      for (int i = from; i < to; i++) {
        hash = HashCommon.mix(hash ^ bytes[i]);
      }
    } else {
      int last = to - Long.BYTES;
      for (int i = from; i < last; i += Long.BYTES) {
        hash = HashCommon.mix(hash ^ (long) LONGS.get(bytes, i));
      }
      hash ^= (long) LONGS.get(bytes, last);
    }
    return (int) HashCommon.murmurHash3(hash);
  }
}
