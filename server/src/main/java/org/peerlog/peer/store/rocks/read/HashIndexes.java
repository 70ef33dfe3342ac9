package org.peerlog.peer.store.rocks.read;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMaps;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.store.StoreFailedException;
import org.peerlog.peer.store.rocks.database.Database;
import org.peerlog.peer.store.rocks.database.MetadataKeys;
import org.peerlog.peer.store.rocks.database.StoreFolder;
import org.peerlog.peer.store.rocks.facts.StoredIndex;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One copy's {@link HashIndex} files. It builds them in the background, one at a time, as the
 * {@link IndexPolicy} calls for or a load leaves them wanting, and opens them again after a
 * restart.
 *
 * <p>Invariant: a file is opened only if the database lists it, and it is listed by a write that
 * comes after the versions that it has. A database that has lost any of those has lost the listing
 * too, so a file is always of this database's history.
 */
public final class HashIndexes {
  private static final Logger LOG = LoggerFactory.getLogger(HashIndexes.class);
  private static final long WORTH_LOGGING_BYTES = 32 << 20;

  /** Loads that go on for longer no longer put off the large files that queries call for. */
  private static final Duration LONGEST_WAIT = Duration.ofMinutes(30);

  private final ReadResources node;
  private final Database database;
  private final Path folder;
  private final ChangeFeed feed;
  private final LongFunction<List<StoredIndex>> indexesAt;
  private final IndexPolicy policy = new IndexPolicy();

  /** Whether the background has a task of ours. */
  private final AtomicBoolean busy = new AtomicBoolean();

  private final List<HashIndex> files = new ArrayList<>();
  private volatile Int2ObjectMap<HashIndex> byIndexId = Int2ObjectMaps.emptyMap();
  private volatile @Nullable HashIndex largest;
  private boolean closed;

  /** True at first, since the database may have come from a partner or a backup. */
  private volatile boolean mayLackFiles = true;

  private volatile long lastLoadNanos = System.nanoTime() - 2 * ReadResources.LULL.toNanos();

  /** Of the loads that have come with no lull between them. */
  private volatile long loadsBeganNanos;

  /**
   * Opens the files that the database lists, and deletes the rest of the folder.
   *
   * @param indexesAt those of the rules at a version
   * @param oldestUsable the first version from which the feed can be told of all later writes
   */
  public HashIndexes(
      ReadResources node,
      Database database,
      Path folder,
      ChangeFeed feed,
      LongFunction<List<StoredIndex>> indexesAt,
      long oldestUsable) {
    this.node = node;
    this.database = database;
    this.folder = folder;
    this.feed = feed;
    this.indexesAt = indexesAt;
    byte[] listed = database.get(MetadataKeys.HASH_INDEXES.prefix());
    if (listed != null && node.allowsHashIndexes()) {
      for (HashIndexLayout layout : HashIndexLayout.decode(listed)) {
        // The list in another copy's checkpoint names files that are not here.
        if (layout.version() >= oldestUsable && Files.exists(folder.resolve(layout.fileName()))) {
          open(layout);
        }
      }
    }
    files.forEach(file -> node.inBackground(file.layout().fileBytes(), () -> load(file)));
    try (Stream<Path> found = Files.isDirectory(folder) ? Files.list(folder) : Stream.of()) {
      found
          .filter(file -> layouts().stream().noneMatch(kept -> file.endsWith(kept.fileName())))
          .forEach(StoreFolder::deleteScratch);
    } catch (IOException _) {
      // The next start clears it.
    }
  }

  /** The version of the oldest file, or {@code otherwise} if that is older or there is none. */
  public long oldestVersion(long otherwise) {
    return layouts().stream().mapToLong(HashIndexLayout::version).reduce(otherwise, Math::min);
  }

  /** Null if no file has this index. */
  public @Nullable HashIndex fileOf(StoredIndex index) {
    return largest instanceof HashIndex file && file.isKnownToHave(index)
        ? file
        : byIndexId.get(index.id());
  }

  /**
   * See {@link org.peerlog.datalog.store.Snapshot#prefetch}. Indexes that are read together share a
   * file.
   */
  public long prefetch(int valueHash, boolean isSecondStep) {
    return largest instanceof HashIndex file ? file.prefetch(valueHash, isSecondStep) : 0;
  }

  /** Gives up a file that can't be read. Its indexes come due to be built again like any others. */
  public void failed(HashIndex file, IOException cause) {
    if (delete(file::equals)) {
      LOG.warn(
          "a file in {} is dropped, and the database read instead: {}", folder, cause.toString());
    }
  }

  /** A lookup had to read the database. */
  void missed(StoredIndex index) {
    if (node.allowsHashIndexes() && policy.missed(index.id()) && busy.compareAndSet(false, true)) {
      inBackground(0, this::choose);
    }
  }

  /** A load has added facts that no file has, and may have worn some out. */
  public void wroteMuch() {
    expectLoad();
    mayLackFiles = true;
  }

  /** A load of this copy is being read, checked or saved. */
  public void expectLoad() {
    long now = System.nanoTime();
    if (!isLoading(now)) {
      loadsBeganNanos = now;
    }
    lastLoadNanos = now;
    node.noteLoad();
  }

  private boolean isLoading(long nowNanos) {
    return nowNanos - lastLoadNanos <= ReadResources.LULL.toNanos();
  }

  /**
   * Once the node's loads have ceased, builds what queries would otherwise call for when they need
   * the core themselves: the files that are worn out, and the indexes that have none.
   *
   * @param leastBytes less than this is left until it is read
   */
  public void buildAhead(long nowNanos, long leastBytes) {
    if (mayLackFiles
        && node.allowsHashIndexes()
        && node.haveLoadsCeased(nowNanos)
        && busy.compareAndSet(false, true)) {
      mayLackFiles = false;
      inBackground(0, () -> chooseAhead(leastBytes) || choose());
    }
  }

  private boolean chooseAhead(long leastBytes) {
    Set<Integer> wanted = lacking();
    return IndexPolicy.sum(wanted, this::storedBytes) >= leastBytes
        && buildLater(widen(wanted), /* isAhead= */ true);
  }

  private Set<Integer> lacking() {
    Set<Integer> wanted = new HashSet<>();
    for (StoredIndex index : indexesAt.apply(feed.lastVersion())) {
      if (fileOf(index) == null) {
        wanted.add(index.id());
      }
    }
    layouts().stream().filter(this::isWornOut).forEach(file -> wanted.addAll(file.indexes()));
    return wanted;
  }

  private Set<Integer> widen(Set<Integer> chosen) {
    return IndexPolicy.widen(chosen, live(), layouts(), this::storedBytes);
  }

  private Set<Integer> live() {
    return indexesAt.apply(feed.lastVersion()).stream()
        .map(StoredIndex::id)
        .collect(Collectors.toSet());
  }

  /**
   * @param step says whether it has left another to follow
   */
  private void inBackground(long storedBytes, BooleanSupplier step) {
    node.inBackground(
        storedBytes,
        () -> {
          boolean more = false;
          try {
            more = step.getAsBoolean();
          } catch (StoreFailedException _) {
            // It was closed or replaced meanwhile; or it stopped, and its listener has been told.
          } finally {
            if (!more) {
              busy.set(false);
            }
          }
        });
  }

  private boolean choose() {
    Set<Integer> live = live();
    delete(file -> Collections.disjoint(file.layout().indexes(), live));
    Set<Integer> chosen = policy.choose(live, layouts(), this::isWornOut, this::storedBytes);
    if (mayLackFiles
        && IndexPolicy.sum(chosen, this::storedBytes) > ReadResources.SMALL_BUILD_BYTES) {
      long now = System.nanoTime();
      if (isLoading(now) && now - loadsBeganNanos < LONGEST_WAIT.toNanos()) {
        return false;
      }
      chosen.addAll(lacking()); // Or the file that is built ahead would soon replace this one.
      chosen = widen(chosen);
    }
    return buildLater(chosen, /* isAhead= */ false);
  }

  private boolean buildLater(Set<Integer> chosen, boolean isAhead) {
    if (!chosen.isEmpty()) {
      long bytes = IndexPolicy.sum(chosen, this::storedBytes);
      inBackground(
          bytes,
          () -> {
            try {
              policy.tried(chosen, !build(chosen, bytes, isAhead));
            } catch (CancellationException _) {
              return false;
            }
            return choose();
          });
    }
    return !chosen.isEmpty();
  }

  private long storedBytes(int indexId) {
    return database.bytesBetween(MetadataKeys.space(indexId), MetadataKeys.space(indexId + 1));
  }

  private boolean isWornOut(HashIndexLayout layout) {
    return feed.willSoonForget(layout.version(), indexes(layout.indexes(), feed.lastVersion()));
  }

  private List<StoredIndex> indexes(Collection<Integer> ids, long version) {
    return indexesAt.apply(version).stream().filter(index -> ids.contains(index.id())).toList();
  }

  /**
   * Returns whether that has given a file that will last.
   *
   * @throws CancellationException if it is ahead of need, and a load has spoilt it and will call
   *     for another
   */
  private boolean build(Set<Integer> ids, long storedBytes, boolean isAhead) {
    long start = System.nanoTime();
    long version = feed.lastVersion();
    List<StoredIndex> indexes = indexes(ids, version);
    Runnable pause =
        () -> {
          if (isAhead && mayLackFiles && feed.willSoonForget(version, indexes)) {
            throw new CancellationException();
          }
        };
    try {
      HashIndexLayout layout =
          HashIndexWriter.write(
              database, indexes, version, storedBytes, folder, node.directoryBytes(), pause);
      delete(old -> !Collections.disjoint(old.layout().indexes(), ids));
      if (!(open(layout) instanceof HashIndex file) || !load(file)) {
        return false;
      }
      byte[] listing = HashIndexLayout.encode(layouts());
      database.write(batch -> batch.put(MetadataKeys.HASH_INDEXES.prefix(), listing));
      if (layout.fileBytes() > WORTH_LOGGING_BYTES) {
        long millis = (System.nanoTime() - start) / 1_000_000;
        LOG.info("wrote {} MiB in {} in {} ms", layout.fileBytes() >> 20, folder, millis);
      }
      return !isWornOut(layout);
    } catch (IOException e) {
      LOG.warn("lookups will be slower, since {} can't be written: {}", folder, e.toString());
      return false;
    }
  }

  private synchronized List<HashIndexLayout> layouts() {
    return files.stream().map(HashIndex::layout).toList();
  }

  private boolean load(HashIndex file) {
    try {
      file.load();
      return true;
    } catch (IOException e) {
      failed(file, e);
      return false;
    }
  }

  /** Deletes the file, and returns null, if it can't be opened or is no longer wanted. */
  private synchronized @Nullable HashIndex open(HashIndexLayout layout) {
    try {
      if (!closed) {
        files.add(new HashIndex(layout, folder, node));
        publish();
        return files.getLast();
      }
    } catch (IOException e) {
      LOG.warn("a file in {} can't be opened, and will be built again: {}", folder, e.toString());
    }
    StoreFolder.deleteScratch(folder.resolve(layout.fileName()));
    return null;
  }

  private synchronized boolean delete(Predicate<HashIndex> isUnwanted) {
    List<HashIndex> unwanted = files.stream().filter(isUnwanted).toList();
    files.removeAll(unwanted);
    publish();
    for (HashIndex file : unwanted) {
      file.close();
      StoreFolder.deleteScratch(folder.resolve(file.layout().fileName()));
    }
    return !unwanted.isEmpty();
  }

  private void publish() {
    Int2ObjectMap<HashIndex> next = new Int2ObjectOpenHashMap<>();
    files.forEach(file -> file.layout().indexes().forEach(id -> next.put((int) id, file)));
    byIndexId = next;
    largest =
        files.stream()
            .max(Comparator.comparingLong(file -> file.layout().fileBytes()))
            .orElse(null);
  }

  /** Leaves the files for the next start. The database must have been closed. */
  public synchronized void close() {
    closed = true;
    byIndexId = Int2ObjectMaps.emptyMap();
    largest = null;
    files.forEach(HashIndex::close);
    files.clear();
  }
}
