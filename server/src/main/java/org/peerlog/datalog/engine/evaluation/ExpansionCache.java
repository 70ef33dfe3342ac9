package org.peerlog.datalog.engine.evaluation;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.concurrent.atomic.LongAdder;
import org.peerlog.datalog.value.ByteWriter;

/**
 * Remembers encoded expansions across queries, for all the workers and peers of one node, in a
 * fixed amount of memory. It maps a 64-bit hash to bytes; the {@link Evaluator} checks that those
 * bytes are for the right subgoal, and still true.
 *
 * <p>Entries are appended to a ring buffer, which overwrites the oldest. An entry that is read when
 * it is nearly the oldest is appended again, so what is in use stays. A set-associative index holds
 * each entry's address, which is the number of bytes that were appended before it.
 *
 * <p>Invariant: a reader gets the bytes that were written, or nothing. It takes no lock. As with a
 * seqlock, it copies the entry and then checks that the ring's head has not come round to it.
 */
public final class ExpansionCache {
  /** Nothing larger is remembered. The largest {@link SubgoalRecord} fits, with its lookups. */
  static final int LARGEST_ENTRY_BYTES = 192 << 10;

  private static final VarHandle SLOTS = MethodHandles.arrayElementVarHandle(long[].class);
  private static final VarHandle LENGTHS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  /** A slot is some bits of the hash and then an address, which wraps round at this many bits. */
  private static final int ADDRESS_BITS = 44;

  private static final long ADDRESS_MASK = (1L << ADDRESS_BITS) - 1;
  private static final int SLOTS_PER_BUCKET = 8;
  private static final int BYTES_PER_SLOT = 64;
  private static final int LARGEST_CHUNK_BITS = 18;

  /** Counted by the {@link Evaluator}. An entry that is out of date is a miss. */
  public final LongAdder hits = new LongAdder();

  public final LongAdder misses = new LongAdder();

  private final long seed;
  private final long[] slots;

  /** The ring, whose chunks are allocated as the head first reaches them. No entry spans two. */
  private final byte[][] chunks;

  private final int chunkBits;
  private final long ringBytes;
  private volatile long head;

  /**
   * @param seed for hashing, and secret, so that a caller can't aim at one bucket
   */
  public ExpansionCache(long bytes, long seed) {
    this.seed = seed;
    int buckets = Math.clamp(bytes / BYTES_PER_SLOT / SLOTS_PER_BUCKET, 1, 1 << 26);
    slots = new long[buckets * SLOTS_PER_BUCKET];
    chunkBits = Math.clamp(60 - Long.numberOfLeadingZeros(bytes), 6, LARGEST_CHUNK_BITS);
    chunks = new byte[(int) Math.max(2, (bytes - (long) Long.BYTES * slots.length) >> chunkBits)][];
    ringBytes = (long) chunks.length << chunkBits;
  }

  long seed() {
    return seed;
  }

  /**
   * Draws the index's buckets for these hashes towards the processor. The loads do not depend on
   * one another, so their waits for memory overlap. The result means nothing, but must be kept, or
   * the compiler would drop the loads.
   */
  long prefetchBuckets(long[] hashes, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      int bucket = bucketOf(hashes[i]);
      sum += slots[bucket] + slots[bucket + SLOTS_PER_BUCKET - 1];
    }
    return sum;
  }

  /** The same for the entries at these addresses, as far as a usual one reaches. */
  long prefetchEntries(long[] addresses, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      if (addresses[i] >= 0) {
        byte[] chunk = chunkOf(addresses[i]);
        int at = offsetOf(addresses[i]);
        sum +=
            chunk[at]
                + chunk[offsetOf(at + 64L)]
                + chunk[offsetOf(at + 128L)]
                + chunk[offsetOf(at + 176L)];
      }
    }
    return sum;
  }

  /** Negative if it has no entry with that hash. */
  long addressOf(long hash) {
    return addressOf(hash, head);
  }

  /** Appends the entry to {@code out}, which holds rubbish if this returns false. */
  boolean get(long hash, ByteWriter out) {
    long address = addressOf(hash, head);
    if (address < 0) {
      return false;
    }
    byte[] chunk = chunkOf(address);
    int from = offsetOf(address) + Integer.BYTES;
    int length = (int) LENGTHS.get(chunk, from - Integer.BYTES); // Rubbish, if it is overwritten.
    out.putRaw(chunk, from, Math.clamp(length, 0, chunk.length - from));
    VarHandle.acquireFence();
    long age = head - address;
    if (age > ringBytes) {
      return false;
    }
    if (age > ringBytes - ringBytes / 4) {
      put(hash, out);
    }
    return true;
  }

  /** Takes the place of any entry with the same hash, or else of the oldest in its bucket. */
  synchronized void put(long hash, ByteWriter entry) {
    int needed = Integer.BYTES + entry.size();
    int chunkBytes = 1 << chunkBits;
    if (needed > Math.min(chunkBytes, LARGEST_ENTRY_BYTES)) {
      return;
    }
    long address = head;
    if (offsetOf(address) + needed > chunkBytes) {
      address += chunkBytes - offsetOf(address);
    }
    if (address < ringBytes && offsetOf(address) == 0) {
      chunks[(int) (address >> chunkBits)] = new byte[chunkBytes];
    }
    head = address + needed;
    VarHandle.storeStoreFence();
    byte[] chunk = chunkOf(address);
    LENGTHS.set(chunk, offsetOf(address), entry.size());
    System.arraycopy(entry.array(), 0, chunk, offsetOf(address) + Integer.BYTES, entry.size());
    SLOTS.setRelease(slots, slotToReplace(hash), fingerprintOf(hash) | (address & ADDRESS_MASK));
  }

  /** Negative if there is no such entry between the ring's tail and {@code end}. */
  private long addressOf(long hash, long end) {
    int bucket = bucketOf(hash);
    for (int i = bucket; i < bucket + SLOTS_PER_BUCKET; i++) {
      long slot = (long) SLOTS.getAcquire(slots, i);
      if ((slot & ~ADDRESS_MASK) == fingerprintOf(hash)) {
        long age = (end - slot) & ADDRESS_MASK;
        return age > 0 && age <= ringBytes ? end - age : -1;
      }
    }
    return -1;
  }

  private int slotToReplace(long hash) {
    int bucket = bucketOf(hash);
    int oldest = bucket;
    for (int i = bucket; i < bucket + SLOTS_PER_BUCKET; i++) {
      if (slots[i] == 0 || (slots[i] & ~ADDRESS_MASK) == fingerprintOf(hash)) {
        return i;
      }
      if (((head - slots[i]) & ADDRESS_MASK) > ((head - slots[oldest]) & ADDRESS_MASK)) {
        oldest = i;
      }
    }
    return oldest;
  }

  /** Never 0, which marks a free slot. */
  private static long fingerprintOf(long hash) {
    return (hash | (1L << ADDRESS_BITS)) & ~ADDRESS_MASK;
  }

  private int bucketOf(long hash) {
    return (int) (((hash & 0xFFFF_FFFFL) * (slots.length / SLOTS_PER_BUCKET)) >>> Integer.SIZE)
        * SLOTS_PER_BUCKET;
  }

  private byte[] chunkOf(long address) {
    return chunks[(int) ((address >> chunkBits) % chunks.length)];
  }

  private int offsetOf(long address) {
    return (int) address & ((1 << chunkBits) - 1);
  }
}
