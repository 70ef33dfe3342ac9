package org.peerlog.peer.store.rocks.read;

import it.unimi.dsi.fastutil.HashCommon;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.store.KeyHashes;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.rocks.database.MetadataKeys;
import org.peerlog.peer.store.rocks.facts.Events;
import org.peerlog.peer.store.rocks.facts.StoredIndex;

/**
 * What one copy's recent versions wrote. Whoever keeps something that was read at one version asks
 * here whether it also holds at another, so nothing is ever invalidated. One thread adds, while any
 * may ask without a lock.
 *
 * <p>It keeps the last few hundred events whole, and for many more {@linkplain KeyHashes key
 * hashes} the last version that wrote each. To forget, it raises the <i>floor</i> of one group of
 * relations: the version up to which any of their keys may have been written. So a bulk load into
 * one relation seldom costs what is known of the others.
 *
 * <p>Invariant: every write above its floor is in the table before its version is shown.
 */
public final class ChangeFeed {
  private static final int FEWEST_SLOTS = 16;
  private static final int BYTES_PER_KEY = 2 * Long.BYTES;
  private static final int WHOLE_EVENTS = 512;

  /** An event is as large as its fact, so 512 of them could take 16 MiB at each copy. */
  private static final int WHOLE_EVENT_BYTES = 128 << 10;

  private static final Comparator<byte[]> BY_VERSION =
      Comparator.comparingLong(ChangeFeed::version);

  private static final VarHandle SLOTS = MethodHandles.arrayElementVarHandle(long[].class);

  /**
   * Open addressing, at most half full. A slot has a key hash in its high half, and in its low half
   * how far above the base the last write of that key is. An empty slot is 0.
   */
  private static final class Table {
    private final long base;

    /** By {@link KeyHashes#groupOf}; none is below the base. */
    private final long[] floors;

    private final long highestFloor;

    /** By group too: neither its floor nor any of its slots has a later version. */
    private final long[] newest;

    private final long[] slots;

    /**
     * Pairs of words. The first has three bits set for each value part in the slots, and the second
     * for those written after {@link #lastBulk}. It is an eighth of their size, and so is more
     * often in the processor's cache.
     */
    private final long[] filter;

    /** What was read since a load need not look through the slots for that load's keys. */
    private volatile long lastBulk;

    /** A bit for each group whose newest version is above the base. */
    private volatile long writtenGroups;

    Table(long base, long[] floors, int slotCount) {
      this.base = base;
      this.floors = floors;
      highestFloor = Arrays.stream(floors).max().orElseThrow();
      newest = floors.clone();
      slots = new long[slotCount];
      filter = new long[2 * slotCount / FEWEST_SLOTS];
      long written = 0;
      for (int group = 0; group < floors.length; group++) {
        written |= floors[group] > base ? 1L << group : 0;
      }
      writtenGroups = written;
    }

    static Table empty(long version) {
      var floors = new long[KeyHashes.GROUPS];
      Arrays.fill(floors, version);
      return new Table(version, floors, FEWEST_SLOTS);
    }

    /** The slot that has the hash, or else the empty one where it belongs. */
    int find(int keyHash) {
      int at = keyHash & (slots.length - 1);
      for (long slot = get(at); slot != 0 && keyHash(slot) != keyHash; slot = get(at)) {
        at = (at + 1) & (slots.length - 1);
      }
      return at;
    }

    /** False only if no slot of that value part has a version after this one. */
    boolean mayHave(int keyHash, long since) {
      int word = wordOf(keyHash) + (since < lastBulk ? 0 : 1);
      return (~(long) SLOTS.getOpaque(filter, word) & bitsOf(keyHash)) == 0;
    }

    private int wordOf(int keyHash) {
      return (keyHash >>> 5) & (filter.length - 2);
    }

    private static long bitsOf(int keyHash) {
      long mixed = HashCommon.mix((long) KeyHashes.valuePart(keyHash));
      return 1L << keyHash | 1L << (mixed >>> 58) | 1L << (mixed >>> 52);
    }

    long get(int at) {
      return (long) SLOTS.getOpaque(slots, at);
    }

    long version(long slot) {
      return base + (int) slot;
    }

    long floor(int keyHash) {
      return floors[KeyHashes.groupOf(keyHash)];
    }

    /** Returns whether that has taken another slot. */
    boolean put(int keyHash, long version) {
      int at = find(keyHash);
      long old = get(at);
      if (version <= Math.max(floor(keyHash), version(old))) {
        return false;
      }
      int group = KeyHashes.groupOf(keyHash);
      long before = writtenGroups;
      writtenGroups = before | 1L << group;
      SLOTS.setOpaque(newest, group, Math.max(newest[group], version));
      int word = wordOf(keyHash);
      SLOTS.setOpaque(filter, word, filter[word] | bitsOf(keyHash));
      if (version > lastBulk) {
        SLOTS.setOpaque(filter, word + 1, filter[word + 1] | bitsOf(keyHash));
      }
      SLOTS.setOpaque(slots, at, (long) keyHash << Integer.SIZE | (version - base));
      return old == 0;
    }

    /** The last version that wrote each key of a group. */
    LongStream versions(int group) {
      return Arrays.stream(slots)
          .filter(slot -> slot != 0 && KeyHashes.groupOf(keyHash(slot)) == group)
          .map(this::version);
    }

    static int keyHash(long slot) {
      return (int) (slot >>> Integer.SIZE);
    }
  }

  /** Every event after one version, and perhaps some more, in the order of their versions. */
  private record LastEvents(long after, List<byte[]> events, long bytes) {
    int firstAfter(long version) {
      int first = events.size();
      while (first > 0 && version(events.get(first - 1)) > version) {
        first--;
      }
      return first;
    }
  }

  private final LongSupplier heapBytes;
  private volatile Table table = Table.empty(0);
  private volatile LastEvents lastEvents = new LastEvents(0, List.of(), 0);
  private volatile long lastVersion;
  private int keys;

  /**
   * @param heapBytes how much the table may take; it may change
   */
  public ChangeFeed(LongSupplier heapBytes) {
    this.heapBytes = heapBytes;
  }

  /** Goes to a version, and knows nothing of the writes up to it. */
  public void startAt(long version) {
    table = Table.empty(version);
    keys = 0;
    lastEvents = new LastEvents(version, List.of(), 0);
    lastVersion = version;
  }

  long lastVersion() {
    return lastVersion;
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
    // Most relations are seldom written, and then no array need be fetched from memory.
    int group = KeyHashes.groupOf(keyHash);
    if ((known.writtenGroups & (1L << group)) == 0) {
      return known.base <= Math.min(one, other);
    }
    if ((long) SLOTS.getOpaque(known.newest, group) <= Math.min(one, other)) {
      return true;
    }
    if (!known.mayHave(keyHash, Math.min(one, other))) {
      return known.floor(keyHash) <= Math.min(one, other);
    }
    // If the key is absent and the writer fills that slot meanwhile, this errs on the safe side.
    long written = Math.max(known.floor(keyHash), known.version(known.get(known.find(keyHash))));
    return written <= Math.min(one, other);
  }

  /** As {@link #isUnchanged}, for all the keys with one {@linkplain KeyHashes value part}. */
  public boolean isValueUnchanged(int valuePart, long one, long other) {
    if (Math.max(one, other) > lastVersion) {
      return false;
    }
    Table known = table;
    long since = Math.min(one, other);
    if (known.mayHave(valuePart, since)) {
      int mask = known.slots.length - 1;
      int at = valuePart & mask;
      for (long slot; (slot = known.get(at)) != 0; at = (at + 1) & mask) {
        if (KeyHashes.valuePart(Table.keyHash(slot)) == valuePart && known.version(slot) > since) {
          return false;
        }
      }
    }
    return known.highestFloor <= since;
  }

  /** As {@link #isUnchanged}, for all the keys of some groups, each of which has a bit. */
  public boolean areGroupsUnchanged(long groups, long one, long other) {
    if (one == other) {
      return true;
    }
    if (Math.max(one, other) > lastVersion) {
      return false;
    }
    Table known = table;
    long newest = known.base;
    for (long left = groups & known.writtenGroups; left != 0; left &= left - 1) {
      int group = Long.numberOfTrailingZeros(left);
      newest = Math.max(newest, (long) SLOTS.getOpaque(known.newest, group));
    }
    return newest <= Math.min(one, other);
  }

  /** See {@link org.peerlog.datalog.store.Snapshot#prefetchChanges}. */
  public long prefetch(int valueHash) {
    Table known = table;
    return known.filter[known.wordOf(valueHash)];
  }

  /** The events of the versions after one and up to another; null if some are forgotten. */
  @Nullable List<byte[]> eventsBetween(long after, long through) {
    LastEvents known = lastEvents;
    if (after < known.after()) {
      return null;
    }
    int from = known.firstAfter(after);
    return known.events().subList(from, Math.max(from, known.firstAfter(through)));
  }

  /** See {@link org.peerlog.datalog.store.Snapshot#leadsWrittenSince}. */
  public @Nullable List<Value> leadsAdded(StoredIndex index, long after, long through) {
    byte[] space = MetadataKeys.space(index.id());
    return eventsBetween(after, through) instanceof List<byte[]> events
        ? events.stream()
            .filter(
                each -> MetadataKeys.startsWith(each, space) && Events.added(Events.stamp(each)))
            .map(Events::lead)
            .toList()
        : null;
  }

  /** Whether some indexes' writes since a version are forgotten, or take a third of the table. */
  boolean willSoonForget(long version, List<StoredIndex> indexes) {
    Table known = table;
    int most = mostKeys() / 3;
    long since = 0;
    for (int group : indexes.stream().mapToInt(ChangeFeed::groupOf).distinct().toArray()) {
      if (known.floors[group] > version) {
        return true;
      }
      if (known.newest[group] > version && known.slots.length / 2 > most) {
        since += known.versions(group).filter(written -> written > version).count();
      }
    }
    return since > most;
  }

  /**
   * Takes note of the versions after the last that was added, up to {@code through}.
   *
   * @param events all that those versions wrote
   */
  public void add(Map<StoredIndex, List<byte[]>> events, long through) {
    if (through - table.base > Integer.MAX_VALUE) {
      startAt(through);
      return;
    }
    long count = 0;
    for (List<byte[]> some : events.values()) {
      count += some.size();
    }
    boolean isBulk = count > WHOLE_EVENTS;
    if (isBulk) {
      table.lastBulk = through;
    }
    events.forEach((index, some) -> addKeys(index, some, through));
    lastEvents = isBulk ? new LastEvents(through, List.of(), 0) : withNewEvents(events.values());
    lastVersion = through;
  }

  /** As {@link #add}, for one version whose events are too many to hold. */
  public void addLarge(WrittenKeys written, long through) {
    if (through - table.base > Integer.MAX_VALUE) {
      startAt(through);
      return;
    }
    table.lastBulk = through;
    written.unlisted.stream()
        .mapToInt(ChangeFeed::groupOf)
        .distinct()
        .forEach(g -> forget(g, through));
    written.listed.forEach(
        (index, hashes) -> {
          hashes.forEach(hash -> put(hash, through));
          put(KeyHashes.ofRelation(index.relation()), through);
        });
    lastEvents = new LastEvents(through, List.of(), 0);
    lastVersion = through;
  }

  /**
   * It touches only the events that come or go, since the others have left the processor's cache.
   */
  private LastEvents withNewEvents(Collection<List<byte[]>> fresh) {
    List<byte[]> all = new ArrayList<>(lastEvents.events());
    long bytes = lastEvents.bytes();
    for (List<byte[]> some : fresh) {
      all.addAll(some);
      for (byte[] event : some) {
        bytes += event.length;
      }
    }
    all.subList(lastEvents.events().size(), all.size()).sort(BY_VERSION);
    long after = lastEvents.after();
    int dropped = 0;
    for (; all.size() - dropped > WHOLE_EVENTS || bytes > WHOLE_EVENT_BYTES; dropped++) {
      bytes -= all.get(dropped).length;
      after = Math.max(after, version(all.get(dropped)));
    }
    all.subList(0, dropped).clear();
    return new LastEvents(after, all, bytes);
  }

  private void addKeys(StoredIndex index, List<byte[]> events, long through) {
    if (events.size() > mostKeys() / 4) {
      forget(groupOf(index), through); // A bulk load would soon push out its own keys anyway.
      return;
    }
    long latest = 0;
    for (byte[] event : events) {
      put(index.keyHash(KeyHashes.ofValue(Events.lead(event))), version(event));
      latest = Math.max(latest, version(event));
    }
    put(KeyHashes.ofRelation(index.relation()), latest);
  }

  private void put(int keyHash, long version) {
    Table old = table;
    if (!old.put(keyHash, version) || 2 * ++keys < old.slots.length) {
      return;
    }
    if (keys < mostKeys()) {
      rebuild(old.floors, keys);
      return;
    }
    var counts = new int[KeyHashes.GROUPS];
    int fullest = 0;
    for (long slot : old.slots) {
      int group = KeyHashes.groupOf(Table.keyHash(slot));
      fullest = slot != 0 && ++counts[group] > counts[fullest] ? group : fullest;
    }
    forget(fullest, old.versions(fullest).sorted().toArray()[counts[fullest] / 2]);
  }

  private void forget(int group, long throughVersion) {
    long[] floors = table.floors.clone();
    floors[group] = throughVersion;
    rebuild(floors, keys - (int) table.versions(group).filter(v -> v <= throughVersion).count());
  }

  /** Readers go on with the old table, which is right for all the versions that they know of. */
  private void rebuild(long[] floors, int keysKept) {
    Table old = table;
    int slots = Math.max(FEWEST_SLOTS, 4 * Integer.highestOneBit(keysKept));
    var next = new Table(old.base, floors, slots);
    next.lastBulk = old.lastBulk;
    for (long slot : old.slots) {
      next.put(Table.keyHash(slot), old.version(slot));
    }
    keys = keysKept;
    table = next;
  }

  private int mostKeys() {
    return Integer.highestOneBit(
        Math.clamp(heapBytes.getAsLong() / BYTES_PER_KEY, 1 << 12, 1 << 20));
  }

  private static int groupOf(StoredIndex index) {
    return KeyHashes.groupOf(index.keyHash(0));
  }

  private static long version(byte[] event) {
    return Events.version(Events.stamp(event));
  }
}
