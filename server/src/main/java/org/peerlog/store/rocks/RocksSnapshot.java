package org.peerlog.store.rocks;

import org.jspecify.annotations.Nullable;
import org.peerlog.language.Program;
import org.peerlog.language.ast.Index;
import org.peerlog.store.Page;
import org.peerlog.store.Snapshot;
import org.peerlog.store.StoreFailedException;
import org.peerlog.store.cache.Cached;
import org.peerlog.store.rocks.cached.HashIndex;
import org.peerlog.store.rocks.cached.ReadCache;
import org.peerlog.store.rocks.cached.ScanCache;
import org.peerlog.store.rocks.cached.ScannedPage;
import org.peerlog.store.rocks.facts.BucketImage;
import org.peerlog.store.rocks.facts.Events;
import org.peerlog.store.rocks.facts.Group;
import org.peerlog.store.rocks.facts.Scan;
import org.peerlog.store.rocks.facts.StoredIndex;
import org.peerlog.value.Value;

/**
 * Reads one version. A lookup is served from a {@link HashIndex}, or else from the image of its
 * bucket; what neither can give (a whole relation, or a key with many facts) is scanned.
 *
 * <p>Invariant: a page is returned only if the version was still retained <i>after</i> it was read.
 * Nothing pins a version, so that is what keeps compaction from making a page wrong.
 */
final class RocksSnapshot implements Snapshot, ScanCache.Source {
  /** A scan that is longer than this would only push other facts out of the cache. */
  private static final int MOST_CACHED_PAGES = 256;

  private static final HashIndex[] NO_PACKS = {};

  private final StoreState state;
  private final @Nullable ReadCache cache;
  private final long version;
  private final Schema schema;
  private final Schema currentSchema;

  /** By index id, as they were when last looked at. */
  private @Nullable HashIndex[] packs;

  RocksSnapshot(StoreState state, long version, Schema schema, Schema currentSchema) {
    this.state = state;
    this.cache = state.cache();
    this.version = version;
    this.schema = schema;
    this.currentSchema = currentSchema;
    this.packs = cache == null ? NO_PACKS : cache.indexBuilder().offered();
  }

  @Override
  public long version() {
    return version;
  }

  @Override
  public Program program() {
    return schema.program();
  }

  @Override
  public Program currentProgram() {
    return currentSchema.program();
  }

  @Override
  public boolean isUnchanged(int keyHash, long otherVersion) {
    return state.feed().isUnchanged(keyHash, version, otherVersion);
  }

  @Override
  public long generation() {
    return (long) schema.serial() << Integer.SIZE | Integer.toUnsignedLong(currentSchema.serial());
  }

  @Override
  public Page read(Index index, Value[] key) {
    return read(schema.index(index.ordinal()), key);
  }

  @Override
  public Page read(StoredIndex stored, Value[] key) {
    try {
      Page page = key.length == 0 ? null : lookUp(stored, key);
      if (page != null) {
        state.checkReadable(version);
        return page;
      }
    } catch (StoreFailedException e) {
      throw e.asUnreadable();
    }
    byte[] prefix = Events.prefix(stored.id(), key);
    return scan(stored, prefix, prefix, 0);
  }

  @Nullable HashIndex packOf(Index index) {
    return packOf(schema.index(index.ordinal()));
  }

  private @Nullable HashIndex packOf(StoredIndex index) {
    return index.id() < packs.length ? packs[index.id()] : null;
  }

  /** Null if it takes a scan. */
  private @Nullable Page lookUp(StoredIndex index, Value[] key) {
    Page page = packOf(index) instanceof HashIndex pack ? pack.read(index, key, version) : null;
    return page != null ? page : lookUpInBucket(index, key);
  }

  private @Nullable Page lookUpInBucket(StoredIndex index, Value[] key) {
    byte[] bucket = Events.bucket(index.id(), key[0], 0);
    int slot = Events.slot(key[0]);
    if (cache == null) {
      byte[] image =
          BucketImage.of(bucket, state.database().get(bucket), index, 1 << slot, version);
      return read(new Cached(image, 0), slot, index, key);
    }
    packs =
        cache.indexBuilder().offered(); // A long query gains from packs that were built meanwhile.
    return read(cache.buckets().image(index, bucket, version), slot, index, key);
  }

  private @Nullable Page read(Cached image, int slot, StoredIndex index, Value[] key) {
    int group = BucketImage.groupOffset(image.array(), image.offset(), slot);
    return switch (group) {
      case BucketImage.EMPTY -> Page.EMPTY;
      case BucketImage.LARGE -> null;
      default -> Group.read(image.array(), image.offset() + group, index, key, version);
    };
  }

  private Page scan(StoredIndex index, byte[] prefix, byte[] from, int pagesRead) {
    try {
      ScannedPage page =
          cache != null && pagesRead < MOST_CACHED_PAGES
              ? cache.scans().read(this, index, prefix, from)
              : replay(index, prefix, from);
      state.checkReadable(version);
      byte[] resume = page.resume();
      return new Page(
          page.cells(),
          page.rows(),
          resume == null ? null : () -> scan(index, prefix, resume, pagesRead + 1));
    } catch (StoreFailedException e) {
      throw e.asUnreadable();
    }
  }

  @Override
  public ScannedPage replay(StoredIndex index, byte[] prefix, byte[] from) {
    Scan scan = Scan.of(state.database(), index, prefix, from, version);
    state.checkReadable(version); // Before a cache can keep it.
    return ScannedPage.of(scan, index, version);
  }
}
