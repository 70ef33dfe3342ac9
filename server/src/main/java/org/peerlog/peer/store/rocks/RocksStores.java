package org.peerlog.peer.store.rocks;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.peerlog.datalog.store.DiskReserve;
import org.peerlog.datalog.store.Store;
import org.peerlog.datalog.store.StoreDamagedException;
import org.peerlog.datalog.store.StoreFailedException;
import org.peerlog.datalog.store.StoreSettings;
import org.peerlog.datalog.store.Stores;
import org.peerlog.peer.process.Failures;
import org.peerlog.peer.store.rocks.database.NativeLibrary;
import org.peerlog.peer.store.rocks.database.StoreFolder;
import org.peerlog.peer.store.rocks.database.StoreHealth;
import org.peerlog.peer.store.rocks.database.Tuning;
import org.peerlog.peer.store.rocks.read.ReadResources;

/**
 * A node's stores: a RocksDB for each copy, so that one can be checkpointed, replaced or lost
 * alone, with one set of caches, buffers and threads for them all.
 */
public final class RocksStores implements Stores {

  private final StoreSettings settings;
  private final Tuning tuning;
  private final ReadResources reads;
  private final AppendBudget appends;
  private final Set<RocksStore> open = ConcurrentHashMap.newKeySet();
  private final ScheduledExecutorService upkeep =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("store-upkeep").daemon().factory());

  /** Checks each store's tables when it opens, and then those and its manifest once a day. */
  private final ScheduledExecutorService checker =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("store-checker").daemon().factory());

  /** Apart from the upkeep, whose sweeps and merges take long. */
  private final ScheduledExecutorService diskWatch =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("store-disk-watch").daemon().factory());

  public RocksStores(StoreSettings settings) {
    this(settings, AppendBudget.ofThisHeap());
  }

  RocksStores(StoreSettings settings, AppendBudget appends) {
    this(settings, appends, DiskReserve.MERGE::spareBytes);
  }

  /**
   * @param disk gives the bytes that merges may take in a folder
   */
  RocksStores(StoreSettings settings, AppendBudget appends, ToLongFunction<Path> disk) {
    NativeLibrary.load();
    this.appends = appends;
    this.settings = settings;
    long memory = settings.memoryBytes();
    this.reads = new ReadResources(settings, open::size);
    this.tuning = new Tuning(settings.factCache() ? memory / 8 : memory * 3 / 4, memory / 4, disk);
    var _ =
        diskWatch.scheduleWithFixedDelay(
            Failures.guarded(tuning.mergeRoom()::review), 1, 1, TimeUnit.SECONDS);
    repeat(1000, tuning.writeBuffers()::flushIdle);
    repeat(1000, () -> atEachStore(store -> store.mergeTail(System.nanoTime())));
    repeat(
        1000,
        () ->
            atEachStore(
                store ->
                    store.buildHashIndexesAhead(
                        System.nanoTime(), ReadResources.SMALL_BUILD_BYTES)));
    var _ =
        checker.scheduleWithFixedDelay(
            Failures.guarded(
                () -> {
                  atEachStore(RocksStore::mendManifest);
                  atEachStore(RocksStore::checkTables);
                }),
            1,
            1,
            TimeUnit.DAYS);
    long sweepMillis = settings.retention().toMillis() / Retention.SWEEPS_PER_RETENTION;
    repeat(
        Math.clamp(sweepMillis, 100, Duration.ofHours(1).toMillis()),
        () -> atEachStore(store -> store.forgetOldVersions(System.nanoTime() / 1_000_000)));
  }

  /** The free space without which the largest store can't be rewritten. */
  public long neededFreeBytes() {
    return tuning.mergeRoom().neededBytes();
  }

  /** A partner's checkpoint can hold anything, and must not end the chore for other peers. */
  void atEachStore(Consumer<RocksStore> chore) {
    open.forEach(store -> Failures.guarded(() -> chore.accept(store)).run());
  }

  private void repeat(long periodMillis, Runnable chore) {
    var _ =
        upkeep.scheduleWithFixedDelay(
            Failures.guarded(chore), periodMillis, periodMillis, TimeUnit.MILLISECONDS);
  }

  /**
   * For a start, before it changes anything that an earlier release needs.
   *
   * @throws StoreFailedException if the store needs a conversion, and that would fail
   */
  public void rehearseConversion(Path root) {
    var health = new StoreHealth(root);
    var folder = new StoreFolder(root, health);
    try {
      if (folder.formatText().equals(StoreFolder.formatLine(FormatOne.NUMBER))) {
        new FormatOne(tuning, health).rehearse(root, folder);
      }
    } catch (IOException | StoreDamagedException _) {
      // Its own release could not open it either. The copy will stop, or be rebuilt.
    }
  }

  /** Whether {@link #open} would raise the store's format. */
  public boolean isOfEarlierFormat(Path root) throws IOException {
    String text = new StoreFolder(root, new StoreHealth(root)).formatText();
    return IntStream.range(1, settings.format())
        .mapToObj(StoreFolder::formatLine)
        .anyMatch(text::startsWith);
  }

  @Override
  public Store open(Path folder) {
    return watch(new RocksStore(folder, settings, tuning, reads, appends, open::remove));
  }

  @Override
  public Store openAgain(Path folder) {
    var store = new RocksStore(folder, settings, tuning, reads, appends, open::remove);
    try {
      store.takeBackIfSound();
    } catch (RuntimeException e) {
      store.close();
      throw e;
    }
    return watch(store);
  }

  private Store watch(RocksStore store) {
    open.add(store);
    checker.execute(Failures.guarded(store::checkTables));
    return store;
  }

  @Override
  public void abandonLongAppends() {
    appends.abandon();
  }

  @Override
  public boolean salvage(Path folder, long version) {
    return Salvage.attempt(folder, version, tuning);
  }

  @Override
  public void setAside(Path folder, long version) {
    var health = new StoreHealth(folder);
    try {
      new StoreFolder(folder, health).setAside(version);
    } catch (IOException e) {
      throw health.stop(e);
    }
  }

  @Override
  public void close() {
    open.parallelStream().forEach(RocksStore::close);
    checker.shutdownNow();
    checker.close();
    upkeep.close();
    diskWatch.close();
    reads.close();
    tuning.close();
  }
}
