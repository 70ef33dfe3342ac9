package org.peerlog.peer.store.rocks;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.peerlog.peer.store.rocks.Fixtures.add;
import static org.peerlog.peer.store.rocks.Fixtures.latest;
import static org.peerlog.peer.store.rocks.Fixtures.read;
import static org.peerlog.peer.store.rocks.Fixtures.remove;
import static org.peerlog.peer.store.rocks.Fixtures.row;
import static org.peerlog.peer.store.rocks.Fixtures.sweep;
import static org.peerlog.peer.store.rocks.Fixtures.write;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.datalog.store.Forgotten;
import org.peerlog.datalog.store.Reading;
import org.peerlog.datalog.value.Value;
import org.rocksdb.RocksDB;
import org.rocksdb.SstFileMetaData;

/** A store whose disk has no room to rewrite it. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TightDiskTest {
  private final AtomicLong spare = new AtomicLong();
  private final SplittableRandom random = new SplittableRandom(7);
  private final RocksStores stores =
      new RocksStores(Fixtures.SMALL, AppendBudget.ofThisHeap(), _ -> spare.get());
  private final RocksStore store;

  TightDiskTest(@TempDir Path folder) {
    store = (RocksStore) stores.open(folder);
    Fixtures.install(store, ".decl r(key: int, value: int).");
  }

  @AfterEach
  void close() {
    stores.close();
  }

  @Test
  void forgottenVersionsAreRefusedAtOnceAndLeaveWhenThereIsRoom() {
    List<Value[]> rows = addRun(1, 20_000);
    write(store, remove("r", rows));
    addRun(2, 10);
    Map<String, Long> before = tables();
    store.forget(new Forgotten(store.lastVersion(), 0));

    spare.set(bytes() / 2);
    sweep(store, 0);
    assertThat(store.snapshot(2, store.lastVersion())).isInstanceOf(Reading.VersionGone.class);
    assertThat(store.database().compactions().mergeAll()).isFalse();
    assertThat(tables()).containsAllEntriesOf(before);

    long full = bytes();
    spare.set(4 * full);
    sweep(store, 1);
    assertThat(bytes()).isLessThan(full / 10);
    assertThat(read(latest(store), "r", 1)).isEmpty();
    assertThat(read(latest(store), "r", 2)).hasSize(10);
  }

  @Test
  void writesGoOnThoughNoMergeFitsAndThenTheRunsThatFitAreMerged() {
    int runs = 60;
    IntStream.range(0, runs).forEach(key -> addRun(key, rowsOf(key)));
    assertThat(tables()).hasSizeGreaterThanOrEqualTo(runs);
    assertThat(stores.neededFreeBytes()).isGreaterThan(bytes() / 2);

    spare.set(bytes() / 4);
    while (tables().size() > runs) {
      store.mergeTail(0);
    }
    IntStream.range(0, runs)
        .forEach(key -> assertThat(read(latest(store), "r", key)).hasSize(rowsOf(key)));
  }

  /** The first run is so small that RocksDB keeps choosing to merge all. */
  private static int rowsOf(int key) {
    return key > 0 && key < 20 ? 2000 : 10;
  }

  private List<Value[]> addRun(int key, int count) {
    List<Value[]> rows = random.longs(count).mapToObj(value -> row(key, value)).toList();
    write(store, add("r", rows));
    store.database().startFlush();
    store.checkpoint().close(); // Waits for the flush.
    return rows;
  }

  private Map<String, Long> tables() {
    return store.database().call(RocksDB::getColumnFamilyMetaData).levels().stream()
        .flatMap(level -> level.files().stream())
        .collect(toMap(SstFileMetaData::fileName, SstFileMetaData::size));
  }

  private long bytes() {
    return tables().values().stream().mapToLong(size -> size).sum();
  }
}
