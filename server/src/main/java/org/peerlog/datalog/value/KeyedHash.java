package org.peerlog.datalog.value;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Hashes for tables whose keys a client chooses. They depend on the {@link SecretSeed}, so nobody
 * can prepare keys that all fall in one slot and make a table quadratic. They must never be saved
 * or sent.
 */
public final class KeyedHash {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private static final long START;
  private static final long MULTIPLIER;

  static {
    var secret = new SplittableRandom(SecretSeed.VALUE);
    START = secret.nextLong();
    MULTIPLIER = secret.nextLong() | 1;
  }

  private KeyedHash() {}

  public static long of(long number) {
    return add(add(START, number), 0);
  }

  public static long of(byte[] bytes) {
    int length = bytes.length;
    long hash = add(START, length);
    long last = 0;
    if (length >= Long.BYTES) {
      for (int at = 0; at < length - Long.BYTES; at += Long.BYTES) {
        hash = add(hash, (long) WORDS.get(bytes, at));
      }
      last = (long) WORDS.get(bytes, length - Long.BYTES);
    } else {
      for (byte next : bytes) {
        last = last << Byte.SIZE | Byte.toUnsignedInt(next);
      }
    }
    return add(add(hash, last), 0);
  }

  public static long of(String text) {
    long hash = add(START, text.length());
    for (int at = 0; at < text.length(); at++) {
      hash = add(hash, text.charAt(at));
    }
    return hash;
  }

  /**
   * For a whole whose parts a client arranges. A list's or a record's own hash is a sum of those of
   * its parts, so it is the same for many arrangements, however secret those are.
   */
  public static int ofParts(List<?> parts) {
    long hash = add(START, parts.size());
    for (Object part : parts) {
      hash = add(hash, part instanceof String text ? of(text) : part.hashCode());
    }
    return (int) add(hash, 0);
  }

  /** Mixes one more word into a hash, by folding the two halves of a 128-bit product together. */
  public static long add(long hash, long word) {
    long mixed = hash ^ word;
    return (mixed * MULTIPLIER) ^ Math.unsignedMultiplyHigh(mixed, MULTIPLIER);
  }
}
