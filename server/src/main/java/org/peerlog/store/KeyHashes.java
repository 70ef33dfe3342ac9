package org.peerlog.store;

import it.unimi.dsi.fastutil.HashCommon;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import org.peerlog.value.ByteWriter;
import org.peerlog.value.Text;
import org.peerlog.value.Value;

/**
 * The hashes by which the store knows a leading value, and what a lookup depends on. The top bits
 * of the latter are the <i>group</i> of its relation, which few of a peer's relations share.
 */
public final class KeyHashes {
  private static final int GROUP_BITS = 6;
  public static final int GROUPS = 1 << GROUP_BITS;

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
    // The low bits leave the relation out, so that one cache line of the change feed serves all the
    // lookups of one value.
    int ofValue = withoutGroup(HashCommon.mix(column + 1) + valueHash);
    return (relationHash & ~(-1 >>> GROUP_BITS)) | ofValue;
  }

  public static int withoutGroup(int keyHash) {
    return keyHash & (-1 >>> GROUP_BITS);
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
    long hash = HashCommon.mix(bytes.length + 1L);
    if (bytes.length < Long.BYTES) {
      for (byte next : bytes) {
        hash = HashCommon.mix(hash ^ next);
      }
    } else {
      int last = bytes.length - Long.BYTES;
      for (int i = 0; i < last; i += Long.BYTES) {
        hash = HashCommon.mix(hash ^ (long) LONGS.get(bytes, i));
      }
      hash ^= (long) LONGS.get(bytes, last);
    }
    return (int) HashCommon.murmurHash3(hash);
  }
}
