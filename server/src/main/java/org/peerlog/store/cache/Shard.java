package org.peerlog.store.cache;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A ring of slabs that entries are appended to, and a set-associative table of pointers into them.
 * When the ring is full the oldest slab goes, whole.
 *
 * <p>Invariant: bytes in a slab are written once, before a pointer to them is published, and a slab
 * is never reused. So readers need no lock: the collector keeps a dropped slab for whoever is still
 * reading it.
 */
final class Shard {
  /** Eight pointers are one processor cache line. */
  private static final int WAYS = 8;

  private static final int LINE_BYTES = 64;

  // A pointer is the top of the key's hash, the slab's number, and the offset in that slab.
  private static final int OFFSET_BITS = 18;
  private static final int NUMBER_BITS = 18;
  private static final int TAG_SHIFT = OFFSET_BITS + NUMBER_BITS;
  private static final int NUMBER_MASK = (1 << NUMBER_BITS) - 1;

  /** Leaves room for the array's header, so that slabs fill the collector's regions. */
  private static final int LARGEST_SLAB = (1 << OFFSET_BITS) - 64;

  // An entry is its region, its key's length, its key and its value.
  private static final int HEADER_BYTES = 2 * Integer.BYTES;
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());

  /** By number, modulo its length, which is a power of two. A slab starts with its own number. */
  private final AtomicReferenceArray<byte @Nullable []> ring;

  private final int slabBytes;
  private final int mostSlabs;
  private final long mostPointers;

  private volatile AtomicLongArray table = new AtomicLongArray(16 * WAYS);

  private byte[] newest = {};
  private int newestNumber;
  private int used;
  private int pointers;
  private long slabsStarted;

  Shard(long budgetBytes) {
    long slabBudget = budgetBytes - budgetBytes / 8;
    slabBytes = Math.clamp(slabBudget / 8, 1024, LARGEST_SLAB);
    mostSlabs = Math.clamp(slabBudget / slabBytes, 2, 1 << (NUMBER_BITS - 3));
    ring = new AtomicReferenceArray<>(2 * Integer.highestOneBit(mostSlabs));
    mostPointers = budgetBytes / 8 / Long.BYTES;
  }

  @Nullable Cached find(long hash, int region, byte[] key) {
    AtomicLongArray table = this.table;
    int set = set(table, hash);
    for (int way = set; way < set + WAYS; way++) {
      long pointer = table.getAcquire(way);
      byte[] bytes = sameTag(pointer, hash) ? slab(pointer) : null;
      if (bytes != null) {
        int at = (int) pointer & ((1 << OFFSET_BITS) - 1);
        int from = at + HEADER_BYTES;
        if ((int) INTS.get(bytes, at) == region
            && (int) INTS.get(bytes, at + Integer.BYTES) == key.length
            && Arrays.equals(bytes, from, from + key.length, key, 0, key.length)) {
          return new Cached(bytes, from + key.length);
        }
      }
    }
    return null;
  }

  /** The three steps of a {@link #find}, for the {@link Prefetcher}. */
  long touchPointers(long hash) {
    AtomicLongArray table = this.table;
    int set = set(table, hash);
    return table.getPlain(set)
        + table.getPlain(set + WAYS - 1); // An array does not start on a cache line.
  }

  long pointerTo(long hash) {
    AtomicLongArray table = this.table;
    int set = set(table, hash);
    long found = 0;
    for (int way = set; way < set + WAYS; way++) {
      long pointer = table.getPlain(way);
      found = sameTag(pointer, hash) ? pointer : found;
    }
    return found;
  }

  long touchEntry(long pointer) {
    byte[] slab = pointer == 0 ? null : ring.getPlain(number(pointer) & (ring.length() - 1));
    if (slab == null) {
      return 0;
    }
    int at = (int) pointer & ((1 << OFFSET_BITS) - 1);
    int last = slab.length - 1;
    return (long) slab[Math.min(at, last)]
        + slab[Math.min(at + LINE_BYTES, last)]
        + slab[Math.min(at + 2 * LINE_BYTES, last)];
  }

  /** How much more it can take before it first drops a slab. */
  synchronized long freeBytes() {
    return Math.max(0, mostSlabs - slabsStarted) * slabBytes;
  }

  /**
   * @param current asked under the lock; if not, nothing is kept
   */
  synchronized void put(long hash, int region, byte[] key, byte[] value, BooleanSupplier current) {
    int length = HEADER_BYTES + key.length + value.length;
    if (length > slabBytes / 2 || !current.getAsBoolean()) {
      return;
    }
    if (used + length > newest.length) {
      startSlab();
    }
    byte[] bytes = newest;
    INTS.set(bytes, used, region);
    INTS.set(bytes, used + Integer.BYTES, key.length);
    System.arraycopy(key, 0, bytes, used + HEADER_BYTES, key.length);
    System.arraycopy(value, 0, bytes, used + HEADER_BYTES + key.length, value.length);
    if (2L * pointers > table.length() && 2L * table.length() <= mostPointers) {
      rebuild(2 * table.length());
    }
    remove(hash);
    link(table, hash >>> TAG_SHIFT << TAG_SHIFT | (long) newestNumber << OFFSET_BITS | used);
    used += length;
  }

  private void startSlab() {
    int number = (newestNumber + 1) & NUMBER_MASK;
    ring.set((number - mostSlabs) & (ring.length() - 1), null);
    newest = new byte[slabBytes];
    newestNumber = number;
    INTS.set(newest, 0, number);
    ring.set(number & (ring.length() - 1), newest);
    used = Integer.BYTES;
    slabsStarted++;
    if (number % ring.length() == 0) {
      // Numbers wrap around, so pointers to dropped slabs must not stay for ever.
      rebuild(table.length());
    }
  }

  private void rebuild(int length) {
    var rebuilt = new AtomicLongArray(length);
    pointers = 0;
    for (int way = 0; way < table.length(); way++) {
      long pointer = table.getPlain(way);
      if (slab(pointer) != null) {
        link(rebuilt, pointer);
      }
    }
    table = rebuilt;
  }

  /** Takes a free way, or else the oldest. */
  private void link(AtomicLongArray into, long pointer) {
    int set = set(into, pointer);
    int oldest = set;
    for (int way = set; way < set + WAYS; way++) {
      long other = into.getPlain(way);
      if (other == 0) {
        oldest = way;
        pointers++;
        break;
      }
      if (age(other) > age(into.getPlain(oldest))) {
        oldest = way;
      }
    }
    into.setRelease(oldest, pointer);
  }

  synchronized void remove(long hash) {
    int set = set(table, hash);
    for (int way = set; way < set + WAYS; way++) {
      long pointer = table.getPlain(way);
      if (pointer != 0 && sameTag(pointer, hash)) {
        table.setRelease(way, 0);
        pointers--;
      }
    }
  }

  /** Null if the pointer is empty, or its slab has been dropped. */
  private byte @Nullable [] slab(long pointer) {
    byte[] slab = ring.getAcquire(number(pointer) & (ring.length() - 1));
    return pointer != 0 && slab != null && (int) INTS.get(slab, 0) == number(pointer) ? slab : null;
  }

  private int age(long pointer) {
    return (newestNumber - number(pointer)) & NUMBER_MASK;
  }

  private static int number(long pointer) {
    return (int) (pointer >>> OFFSET_BITS) & NUMBER_MASK;
  }

  private static boolean sameTag(long pointer, long hash) {
    return (pointer ^ hash) >>> TAG_SHIFT == 0;
  }

  private static int set(AtomicLongArray table, long hashOrPointer) {
    return (int) (hashOrPointer >>> TAG_SHIFT) * WAYS & (table.length() - 1);
  }
}
