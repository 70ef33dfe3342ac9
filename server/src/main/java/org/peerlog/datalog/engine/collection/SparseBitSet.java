package org.peerlog.datalog.engine.collection;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.Arrays;
import org.peerlog.datalog.memory.MemoryAccount;

/**
 * A set of numbers from 0 up, as words of 64 bits. Word W holds the numbers from 64 W, and only the
 * words that are not empty are kept and paid for.
 */
public final class SparseBitSet {
  private static final int EMPTY_BYTES = 96;

  /** A slot of 12 bytes, in a table that is at least three eighths full. */
  private static final int WORD_BYTES = 32;

  private final MemoryAccount memory;
  private final Int2LongOpenHashMap words = new Int2LongOpenHashMap(0);

  /** A copy of a set's words, in order. */
  public static final class Words {
    public static final Words NONE = new Words(new int[0], new long[0]);

    private final int[] numbers;
    private final long[] bits;

    private Words(int[] numbers, long[] bits) {
      this.numbers = numbers;
      this.bits = bits;
    }

    public int size() {
      return numbers.length;
    }

    public int number(int index) {
      return numbers[index];
    }

    public long bits(int index) {
      return bits[index];
    }
  }

  public SparseBitSet(MemoryAccount memory) {
    this.memory = memory;
    memory.reserve(EMPTY_BYTES);
  }

  /** Returns those of the bits that are new. */
  public long add(int word, long bits) {
    long before = words.get(word);
    long added = bits & ~before;
    if (added != 0) {
      if (before == 0) {
        memory.reserve(WORD_BYTES);
      }
      words.put(word, before | added);
    }
    return added;
  }

  public Words words() {
    int[] numbers = words.keySet().toIntArray();
    Arrays.sort(numbers);
    long[] bits = new long[numbers.length];
    Arrays.setAll(bits, index -> words.get(numbers[index]));
    return new Words(numbers, bits);
  }

  /** Gives back its memory. It is not to be used afterwards. */
  public void release() {
    memory.release(EMPTY_BYTES + (long) WORD_BYTES * words.size());
  }
}
