package org.peerlog.store.rocks.cached;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.peerlog.store.Page;
import org.peerlog.store.Snapshot;
import org.peerlog.store.cache.Cached;
import org.peerlog.store.cache.FactCache;
import org.peerlog.store.cache.Hashes;
import org.peerlog.store.rocks.database.MetadataKeys;
import org.peerlog.store.rocks.facts.Events;
import org.peerlog.store.rocks.facts.StoredIndex;
import org.peerlog.value.ByteReader;
import org.peerlog.value.ByteWriter;
import org.peerlog.value.Value;

/**
 * The pages of scans: of whole relations, and of keys with many facts. A page is kept as it was at
 * one version, and never invalidated. At any other version, earlier or later, it differs only in
 * the keys that were written in between, so those are looked up and the rest is reused.
 */
public final class ScanCache {
  /** What a page is made from: one version's facts. */
  public interface Source {
    long version();

    ScannedPage replay(StoredIndex index, byte[] prefix, byte[] from);

    Page read(StoredIndex index, Value[] key);
  }

  /** A page that is still right is saved again once it has to be checked against so many writes. */
  private static final int MOST_CHECKED = 32;

  /** The pages that are kept by version share this many places, so that memory stays flat. */
  private static final int DATED_PLACES = 512;

  private final FactCache.Region pages;
  private final FactCache.Region datedPages;

  /** By id, for the indexes that have been scanned. */
  private final Map<Integer, RecentWrites> recentWrites = new ConcurrentHashMap<>();

  private long lastVersion;

  ScanCache(FactCache shared) {
    this.pages = shared.newRegion();
    this.datedPages = shared.newRegion();
  }

  /**
   * @param from the prefix itself, or where an earlier page ended
   */
  public ScannedPage read(Source source, StoredIndex index, byte[] prefix, byte[] from) {
    RecentWrites writes = recentWrites.get(index.id());
    if (writes == null) {
      writes = watch(index);
    }
    byte[] key = new ByteWriter(64).putVarint(prefix.length).putBytes(from).toArray();
    Cached hit = pages.find(key);
    ScannedPage kept = hit == null ? null : ScannedPage.decode(hit, index);
    List<byte[]> slots = kept == null ? null : writes.between(kept.version(), source.version());
    ScannedPage page = null;
    if (kept != null && slots != null) {
      Map<Value, Page> changed = lookUp(source, index, slots, prefix, from, kept.resume());
      if (changed != null && changed.isEmpty() && slots.size() <= MOST_CHECKED) {
        return kept;
      }
      page = changed == null ? null : kept.patched(index, source.version(), changed);
    }
    if (page == null || page.rows() > Snapshot.PAGE_ROWS) {
      page =
          kept == null
              ? source.replay(index, prefix, from)
              : replayOnce(source, index, prefix, from, key);
    }
    if (kept == null || kept.version() < page.version()) {
      pages.put(key, page.encode(), pages.ticket());
    }
    return page;
  }

  /**
   * For a page that can't be patched, such as that of one busy key. Its history may be far longer
   * than its facts, and the queries under way are spread over its last few versions.
   */
  private ScannedPage replayOnce(
      Source source, StoredIndex index, byte[] prefix, byte[] from, byte[] key) {
    byte[] name = new ByteWriter(64).putBytes(key).putVarint(source.version()).toArray();
    long hash = Hashes.of(0, key, key.length) + source.version();
    byte[] place = new ByteWriter(16).putVarint(Math.floorMod(hash, DATED_PLACES)).toArray();
    if (datedPages.find(place) instanceof Cached hit
        && new ByteReader(hit.array(), hit.offset(), hit.array().length).isAt(name)) {
      return ScannedPage.decode(new Cached(hit.array(), hit.offset() + name.length), index);
    }
    ScannedPage page = source.replay(index, prefix, from);
    byte[] encoded = page.encode();
    var named = new ByteWriter(name.length + encoded.length).putRaw(name, 0, name.length);
    datedPages.put(place, named.putRaw(encoded, 0, encoded.length).toArray(), datedPages.ticket());
    return page;
  }

  /** The facts of those slots that lie in a page; null if one of them is not wholly in it. */
  private static @Nullable Map<Value, Page> lookUp(
      Source source,
      StoredIndex index,
      List<byte[]> slots,
      byte[] prefix,
      byte[] from,
      byte @Nullable [] until) {
    Map<Value, Page> changed = new LinkedHashMap<>();
    for (byte[] slot : slots) {
      if (MetadataKeys.startsWith(from, slot)
          || (until != null && MetadataKeys.startsWith(until, slot))) {
        return null;
      }
      if (MetadataKeys.startsWith(slot, prefix)
          && Arrays.compareUnsigned(from, slot) < 0
          && (until == null || Arrays.compareUnsigned(slot, until) < 0)) {
        Page page =
            changed.computeIfAbsent(
                Events.lead(slot), lead -> source.read(index, new Value[] {lead}));
        if (page.rest() != null) {
          return null;
        }
      }
    }
    return changed;
  }

  private synchronized RecentWrites watch(StoredIndex index) {
    return recentWrites.computeIfAbsent(index.id(), _ -> new RecentWrites(lastVersion));
  }

  /** See {@link ReadCache#ruled}. */
  synchronized void ruled(List<StoredIndex> indexes, long version) {
    recentWrites.keySet().retainAll(indexes.stream().map(StoredIndex::id).toList());
    lastVersion = version;
  }

  /** See {@link ReadCache#written}. */
  synchronized void written(Map<StoredIndex, List<byte[]>> slots, long version) {
    slots.forEach(
        (index, events) -> {
          if (recentWrites.get(index.id()) instanceof RecentWrites writes) {
            writes.add(events, lastVersion, version);
          }
        });
    lastVersion = version;
  }
}
