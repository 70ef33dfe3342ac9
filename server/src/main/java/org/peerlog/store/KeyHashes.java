package org.peerlog.store;

import it.unimi.dsi.fastutil.HashCommon;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import org.peerlog.value.ByteWriter;
import org.peerlog.value.Text;
import org.peerlog.value.Value;

/** The hashes by which the store knows a leading value, and what a lookup depends on. */
public final class KeyHashes {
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
  public static int ofKey(String relation, int column, int valueHash) {
    return HashCommon.murmurHash3(ofRelation(relation) + column + 1) ^ valueHash;
  }

  /** Files on disk are laid out by this hash, so it must not depend on the process. */
  public static int ofValue(Value value) {
    byte[] bytes =
        value instanceof Text text ? text.utf8() : new ByteWriter(16).putValue(value).toArray();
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
