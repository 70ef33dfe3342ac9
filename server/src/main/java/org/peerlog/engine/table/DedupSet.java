package org.peerlog.engine.table;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.peerlog.memory.MemoryAccount;
import org.peerlog.value.ByteWriter;
import org.peerlog.value.Int;
import org.peerlog.value.Text;
import org.peerlog.value.Value;

/**
 * Tells new rows from repeated ones, for those who never need a row back. Rows are packed into
 * words, so the collector has nothing to trace; and they are sifted many at a time, so their waits
 * for memory overlap.
 *
 * <p>Invariant: two rows of one kind pack alike only if they are equal, and neither's words are a
 * prefix of the other's. Rows of one kind have one width.
 */
public final class DedupSet {
  /** The most rows that may wait to be sifted. */
  public static final int MOST_WAITING = Long.SIZE;

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** A value's first byte is the length of a short text, or one of the marks after this. */
  private static final int LONGEST_PACKED = 63;

  private static final int INTEGER = 64;
  private static final int LONG_TEXT = 65;
  private static final int DATE_OR_DECIMAL = 66;
  private static final int MOST_WORDS_PER_VALUE = 8;
  private static final int FIRST_WORDS = 64;
  private static final int LONG_TEXT_OVERHEAD_BYTES = 64;

  private final MemoryAccount memory;

  /** Numbered rather than copied, since many rows may share one. */
  private final Object2IntMap<Text> longTexts = new Object2IntOpenHashMap<>(0);

  /** Chunks that are full, and never copied; and the address of each one's first word. */
  private final List<long[]> chunks = new ArrayList<>();

  private final IntArrayList bases = new IntArrayList();

  /** The newest chunk: the rows kept, and after them those that wait. */
  private long[] words = new long[FIRST_WORDS];

  private int base = 1;
  private int kept;
  private int end;

  /** Open addressing. Each is a row's hash, and then its address; 0 is free. */
  private long[] entries = new long[32];

  private int size;

  /** For each row that waits, its hash, and then its length in words. */
  private final long[] waiting = new long[MOST_WAITING];

  private int waitingCount;

  /** Keeps the compiler from dropping the loads that only fetch. */
  @SuppressWarnings("UnusedVariable")
  private long fetched;

  public DedupSet(MemoryAccount memory) {
    this.memory = memory;
  }

  /** Makes a row wait, where there is only one kind. */
  public void put(Value[] cells, int from, int width) {
    reserve(0, width);
    pack(end, cells, from, width);
  }

  /** Makes the array's first cells wait, with a tag that is part of their identity. */
  public void put(int kind, long tag, Value[] cells, int width) {
    reserve(2, width);
    int start = end;
    words[end++] = kind;
    words[end++] = tag;
    pack(start, cells, 0, width);
  }

  /** Keeps the waiting rows that are new, and gives a bit for each of those, the first's lowest. */
  public long sift() {
    while (4L * (size + waitingCount) > 3L * entries.length) {
      growEntries();
    }
    long sum = 0;
    for (int i = 0; i < waitingCount; i++) {
      sum += entries[firstSlot(waiting[i])];
    }
    fetched = sum;
    long fresh = 0;
    int start = kept;
    for (int i = 0; i < waitingCount; i++) {
      fresh |= keep(waiting[i], start) ? 1L << i : 0;
      start += (int) waiting[i];
    }
    end = kept;
    waitingCount = 0;
    return fresh;
  }

  /** How many distinct rows have been sifted. */
  public int size() {
    return size;
  }

  private boolean keep(long row, int start) {
    int length = (int) row;
    int slot = firstSlot(row);
    for (long entry; (entry = entries[slot]) != 0; slot = (slot + 1) & (entries.length - 1)) {
      if ((entry ^ row) >>> Integer.SIZE == 0 && areAlike((int) entry, start, length)) {
        return false;
      }
    }
    entries[slot] = row - length + base + kept;
    for (int i = 0; i < length; i++) {
      words[kept + i] = words[start + i];
    }
    kept += length;
    size++;
    return true;
  }

  /** Whether the row at that address is the one that waits at {@code start}. */
  private boolean areAlike(int address, int start, int length) {
    long[] chunk = words;
    int from = address - base;
    if (from < 0) {
      int found = Arrays.binarySearch(bases.elements(), 0, bases.size(), address);
      int number = found >= 0 ? found : ~found - 1;
      chunk = chunks.get(number);
      from = address - bases.getInt(number);
    }
    return from + length <= chunk.length
        && Arrays.equals(chunk, from, from + length, words, start, start + length);
  }

  private int firstSlot(long entry) {
    return (int) (entry >>> Integer.SIZE) & (entries.length - 1);
  }

  private void pack(int start, Value[] cells, int from, int width) {
    for (int i = from; i < from + width; i++) {
      if (cells[i] instanceof Text text) {
        pack(text);
      } else if (cells[i] instanceof Int number) {
        words[end++] = INTEGER;
        words[end++] = number.value();
      } else {
        words[end++] = DATE_OR_DECIMAL;
        pack(new Text(new ByteWriter(16).putValue(cells[i]).toArray()));
      }
    }
    long hash = 0;
    for (int i = start; i < end; i++) {
      hash = HashCommon.mix(hash + words[i]);
    }
    waiting[waitingCount++] = HashCommon.mix(hash) << Integer.SIZE | (end - start);
  }

  private void pack(Text text) {
    byte[] utf8 = text.utf8();
    int length = utf8.length;
    if (length < Long.BYTES) {
      long word = 0;
      for (byte next : utf8) {
        word = word << Byte.SIZE | Byte.toUnsignedInt(next);
      }
      words[end++] = word << Byte.SIZE | length;
    } else if (length <= LONGEST_PACKED) {
      words[end++] = (long) WORDS.get(utf8, 0) << Byte.SIZE | length;
      // The last word overlaps the one before, rather than run off the end.
      for (int at = Long.BYTES - 1; at < length; at += Long.BYTES) {
        words[end++] = (long) WORDS.get(utf8, Math.min(at, length - Long.BYTES));
      }
    } else {
      words[end++] = (long) numberOf(text) << Byte.SIZE | LONG_TEXT;
    }
  }

  private int numberOf(Text text) {
    int number = longTexts.getOrDefault(text, longTexts.size());
    if (number == longTexts.size()) {
      longTexts.put(text, number);
      memory.reserve(LONG_TEXT_OVERHEAD_BYTES + text.utf8().length);
    }
    return number;
  }

  private void reserve(int header, int width) {
    int room = header + width * MOST_WORDS_PER_VALUE;
    if (end + room > words.length) {
      startChunk(room);
    }
  }

  private void startChunk(int room) {
    long[] old = words;
    if (kept > 0) {
      chunks.add(old);
      bases.add(base);
      base += kept;
    }
    end -= kept;
    int last = Math.addExact(base, Math.max(2 * (end + room), FIRST_WORDS + base / 4));
    memory.reserve((long) Long.BYTES * (last - base));
    words = Arrays.copyOfRange(old, kept, kept + (last - base));
    kept = 0;
  }

  private void growEntries() {
    long[] old = entries;
    int length = Math.multiplyExact(old.length, old.length < 1 << 11 ? 4 : 2);
    memory.reserve((long) Long.BYTES * length);
    entries = new long[length];
    for (long entry : old) {
      if (entry != 0) {
        int slot = firstSlot(entry);
        while (entries[slot] != 0) {
          slot = (slot + 1) & (entries.length - 1);
        }
        entries[slot] = entry;
      }
    }
  }
}
