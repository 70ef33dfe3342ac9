package org.peerlog.store.cache;

import static java.util.Objects.requireNonNull;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.BooleanSupplier;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A ring of slabs that entries are appended to, and a set-associative table of pointers into them.
 * When the ring is full the oldest slab goes, whole. When an eighth is dead, what is alive is
 * copied to new slabs, so the memory held follows the live entries and not the rate of writes.
 *
 * <p>Invariant: bytes in a slab are written once, before a pointer to them is published, and a slab
 * is never reused. So readers need no lock: the collector keeps a dropped slab for whoever is still
 * reading it.
 */
final class Shard {
  /** Eight pointers are one processor cache line. */
  private static final int WAYS = 8;

  // A pointer is the top of the key's hash, the slab's number, and the offset in that slab.
  private static final int OFFSET_BITS = 18;
  private static final int NUMBER_BITS = 18;
  private static final int TAG_SHIFT = OFFSET_BITS + NUMBER_BITS;
  private static final int NUMBER_MASK = (1 << NUMBER_BITS) - 1;

  /** Leaves room for the array's header, so that slabs fill the collector's regions. */
  private static final int LARGEST_SLAB = (1 << OFFSET_BITS) - 64;

  // An entry is its region, its key's length, its own length, its key and its value.
  private static final int HEADER_BYTES = 3 * Integer.BYTES;
  private static final int LENGTH_AT = 2 * Integer.BYTES;
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());

  /** By number, modulo its length, which is a power of two. A slab starts with its own number. */
  private final AtomicReferenceArray<byte @Nullable []> ring;

  /** As the ring: the bytes of each slab that no pointer leads to any more. */
  private final int[] deadBytes;

  private final int slabBytes;
  private final int mostSlabs;
  private final long mostPointers;

  private volatile AtomicLongArray table = new AtomicLongArray(16 * WAYS);

  private byte[] newest = {};
  private int newestNumber;
  private int used;
  private int pointers;
  private int slabs;
  private int slabsSinceRebuild;

  Shard(long budgetBytes) {
    long slabBudget = budgetBytes - budgetBytes / 8;
    slabBytes = Math.clamp(slabBudget / 8, 1024, LARGEST_SLAB);
    mostSlabs = Math.clamp(slabBudget / slabBytes, 2, 1 << (NUMBER_BITS - 3));
    ring = new AtomicReferenceArray<>(2 * Integer.highestOneBit(mostSlabs));
    deadBytes = new int[ring.length()];
    mostPointers = budgetBytes / 8 / Long.BYTES;
  }

  @Nullable Cached find(long hash, int region, byte[] key) {
    AtomicLongArray table = this.table;
    int set = set(table, hash);
    for (int way = set; way < set + WAYS; way++) {
      long pointer = table.getAcquire(way);
      byte[] bytes = sameTag(pointer, hash) ? slab(pointer) : null;
      if (bytes != null) {
        int at = offset(pointer);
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

  synchronized long heldBytes() {
    return (long) slabs * slabBytes;
  }

  /**
   * @param current asked under the lock; if not, nothing is kept
   */
  synchronized void put(long hash, int region, byte[] key, byte[] value, BooleanSupplier current) {
    int length = HEADER_BYTES + key.length + value.length;
    if (length > slabBytes / 2 || !current.getAsBoolean()) {
      return;
    }
    remove(hash);
    if (used + length > newest.length && isWorthCompacting()) {
      compact();
    }
    if (2L * pointers > table.length() && 2L * table.length() <= mostPointers) {
      rebuild(2 * table.length(), pointer -> pointer);
    } else if (slabsSinceRebuild > ring.length()) {
      // Numbers wrap around, so pointers to dropped slabs must not stay for ever.
      rebuild(table.length(), pointer -> pointer);
    }
    long pointer = allocate(hash, length);
    int at = offset(pointer);
    INTS.set(newest, at, region);
    INTS.set(newest, at + Integer.BYTES, key.length);
    INTS.set(newest, at + LENGTH_AT, length);
    System.arraycopy(key, 0, newest, at + HEADER_BYTES, key.length);
    System.arraycopy(value, 0, newest, at + HEADER_BYTES + key.length, value.length);
    link(table, pointer);
  }

  /** Makes room in the newest slab, and returns a pointer to it. */
  private long allocate(long hashOrPointer, int length) {
    if (used + length > newest.length) {
      startSlab();
    }
    long tag = hashOrPointer >>> TAG_SHIFT << TAG_SHIFT;
    long pointer = tag | (long) newestNumber << OFFSET_BITS | used;
    used += length;
    return pointer;
  }

  private void startSlab() {
    if (slabs == mostSlabs) {
      dropOldestSlab();
    }
    newest = new byte[slabBytes];
    newestNumber = (newestNumber + 1) & NUMBER_MASK;
    INTS.set(newest, 0, newestNumber);
    ring.set(place(newestNumber), newest);
    used = Integer.BYTES;
    slabs++;
    slabsSinceRebuild++;
  }

  private void dropOldestSlab() {
    slabs--;
    int oldest = place(newestNumber - slabs);
    ring.set(oldest, null);
    deadBytes[oldest] = 0;
  }

  /** In a full ring, copying would push out the slabs that it copies from; and there is no need. */
  private boolean isWorthCompacting() {
    long held = heldBytes();
    long dead = Arrays.stream(deadBytes).asLongStream().sum();
    return 8 * dead > held && 2 * held - dead + slabBytes < (long) mostSlabs * slabBytes;
  }

  private void compact() {
    startSlab();
    int first = newestNumber;
    rebuild(table.length(), this::move);
    while (slabs > 1 + ((newestNumber - first) & NUMBER_MASK)) {
      dropOldestSlab();
    }
  }

  private long move(long pointer) {
    byte[] from = requireNonNull(slab(pointer));
    int length = (int) INTS.get(from, offset(pointer) + LENGTH_AT);
    long moved = allocate(pointer, length);
    System.arraycopy(from, offset(pointer), newest, offset(moved), length);
    return moved;
  }

  private void rebuild(int length, LongUnaryOperator relocate) {
    var rebuilt = new AtomicLongArray(length);
    pointers = 0;
    slabsSinceRebuild = 0;
    for (int way = 0; way < table.length(); way++) {
      long pointer = table.getPlain(way);
      if (slab(pointer) != null) {
        link(rebuilt, relocate.applyAsLong(pointer));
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
    died(into.getPlain(oldest));
    into.setRelease(oldest, pointer);
  }

  synchronized void remove(long hash) {
    int set = set(table, hash);
    for (int way = set; way < set + WAYS; way++) {
      long pointer = table.getPlain(way);
      if (pointer != 0 && sameTag(pointer, hash)) {
        table.setRelease(way, 0);
        pointers--;
        died(pointer);
      }
    }
  }

  private void died(long pointer) {
    if (slab(pointer) instanceof byte[] slab) {
      deadBytes[place(number(pointer))] += (int) INTS.get(slab, offset(pointer) + LENGTH_AT);
    }
  }

  /** Null if the pointer is empty, or its slab has been dropped. */
  private byte @Nullable [] slab(long pointer) {
    byte[] slab = ring.getAcquire(place(number(pointer)));
    return pointer != 0 && slab != null && (int) INTS.get(slab, 0) == number(pointer) ? slab : null;
  }

  private int age(long pointer) {
    return (newestNumber - number(pointer)) & NUMBER_MASK;
  }

  private int place(int number) {
    return number & (ring.length() - 1);
  }

  private static int offset(long pointer) {
    return (int) pointer & ((1 << OFFSET_BITS) - 1);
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
