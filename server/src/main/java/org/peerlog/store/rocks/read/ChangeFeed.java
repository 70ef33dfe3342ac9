package org.peerlog.store.rocks.read;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.peerlog.store.KeyHashes;
import org.peerlog.store.rocks.facts.Events;
import org.peerlog.store.rocks.facts.StoredIndex;

/**
 * What one copy's recent versions wrote. Whoever keeps something that was read at one version asks
 * here whether it also holds at another, so nothing is ever invalidated. One thread adds, while any
 * may ask without a lock.
 *
 * <p>For each {@linkplain KeyHashes key hash} it keeps the last version that wrote it. When that
 * table is as large as it may be, the older half is forgotten and the <i>floor</i> rises.
 *
 * <p>Invariant: every write above the floor is in the table before its version is shown.
 */
public final class ChangeFeed {
  /** The table takes 16 bytes for each of these, once that many have been written. */
  private static final int MOST_KEYS = 1 << 16;

  private static final int FEWEST_SLOTS = 16;
  private static final VarHandle SLOTS = MethodHandles.arrayElementVarHandle(long[].class);

  /**
   * Open addressing, at most half full. A slot has a key hash in its high half, and in its low half
   * how far above the floor the last write of that key is. An empty slot is 0.
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Table(long floor, long[] slots) {
    /** The slot that has the hash, or else the empty one where it belongs. */
    int find(int keyHash) {
      int at = keyHash & (slots.length - 1);
      while (get(at) != 0 && (int) (get(at) >>> Integer.SIZE) != keyHash) {
        at = (at + 1) & (slots.length - 1);
      }
      return at;
    }

    long get(int at) {
      return (long) SLOTS.getOpaque(slots, at);
    }

    long version(long slot) {
      return floor + (int) slot;
    }

    /** Returns whether the hash is new. */
    boolean put(int keyHash, long version) {
      int at = find(keyHash);
      long old = get(at);
      long latest = Math.max(version, version(old));
      SLOTS.setOpaque(slots, at, (long) keyHash << Integer.SIZE | (latest - floor));
      return old == 0;
    }
  }

  private volatile Table table;
  private volatile long lastVersion;
  private int keys;

  /**
   * @param version the last that has been written; nothing is known of the writes up to it
   */
  public ChangeFeed(long version) {
    table = new Table(version, new long[FEWEST_SLOTS]);
    lastVersion = version;
  }

  /** True only if both versions have been added, and no write between them touched the key. */
  public boolean isUnchanged(int keyHash, long one, long other) {
    if (one == other) {
      return true;
    }
    if (Math.max(one, other) > lastVersion) {
      return false;
    }
    Table known = table;
    // If the key is absent and the writer fills that slot meanwhile, this errs on the safe side.
    return known.version(known.get(known.find(keyHash))) <= Math.min(one, other);
  }

  /**
   * Takes note of the versions after the last that was added, up to {@code through}.
   *
   * @param events all that those versions wrote
   */
  public void add(Map<StoredIndex, List<byte[]>> events, long through) {
    long count = events.values().stream().mapToLong(List::size).sum();
    if (count > MOST_KEYS / 4 || through - table.floor() > Integer.MAX_VALUE) {
      // A bulk load would soon push everything else out, so its keys are not worth hashing.
      table = new Table(through, new long[FEWEST_SLOTS]);
      keys = 0;
    } else {
      events.forEach(this::add);
    }
    lastVersion = through;
  }

  private void add(StoredIndex index, List<byte[]> events) {
    long latest = 0;
    for (byte[] event : events) {
      long version = Events.version(Events.stamp(event));
      put(index.keyHash(KeyHashes.ofValue(Events.lead(event))), version);
      latest = Math.max(latest, version);
    }
    put(KeyHashes.ofRelation(index.relation()), latest);
  }

  private void put(int keyHash, long version) {
    Table old = table;
    if (version > old.floor() && old.put(keyHash, version) && 2 * ++keys >= old.slots().length) {
      if (keys < MOST_KEYS) {
        rebuild(old.floor(), 2 * old.slots().length);
      } else {
        long[] versions = Arrays.stream(old.slots()).map(old::version).sorted().toArray();
        rebuild(versions[versions.length - keys / 2], old.slots().length);
      }
    }
  }

  private void rebuild(long floor, int slots) {
    Table old = table;
    var next = new Table(floor, new long[slots]);
    keys = 0;
    for (long slot : old.slots()) {
      if (old.version(slot) > floor) {
        next.put((int) (slot >>> Integer.SIZE), old.version(slot));
        keys++;
      }
    }
    table = next;
  }
}
