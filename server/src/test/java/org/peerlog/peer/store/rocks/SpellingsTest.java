package org.peerlog.peer.store.rocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerlog.peer.store.rocks.Fixtures.add;
import static org.peerlog.peer.store.rocks.Fixtures.install;
import static org.peerlog.peer.store.rocks.Fixtures.remove;
import static org.peerlog.peer.store.rocks.Fixtures.row;
import static org.peerlog.peer.store.rocks.Fixtures.write;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.datalog.language.ProgramExtension;
import org.peerlog.datalog.language.ast.Index;
import org.peerlog.datalog.store.Forgotten;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.value.Folding;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.rocks.database.Database;
import org.peerlog.peer.store.rocks.database.MetadataKeys;

/**
 * A lookup by a folded key gives just what a scan and a filter would, whatever the store's past.
 */
class SpellingsTest {
  private static final String PLAIN =
      ".decl lot_input(part: text, lot: text, input: text, maker: text, input_lot: text).";
  private static final String INDEXED = PLAIN + " .index lot_input(input, maker, input_lot).";
  private static final List<String> LOTS =
      List.of("H-1", "h-1", " h-1\u200B", "Guß 2", "GUSS  2", "H-3", "x".repeat(300));

  private final RocksStores stores = new RocksStores(Fixtures.SMALL);
  private final Path root;
  private RocksStore store;

  SpellingsTest(@TempDir Path root) {
    this.root = root;
    store = (RocksStore) stores.open(root.resolve("a"));
    install(store, INDEXED);
  }

  @AfterEach
  void close() {
    stores.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void throughWritesInstallsRestartsSweepsTransfersAndEarlierReleases(int seed) {
    var random = new Random(seed);
    long oldest = 1;
    for (int step = 0; step < 60; step++) {
      List<Value[]> rows = new ArrayList<>();
      for (int i = 0; i < 4; i++) {
        String lot = LOTS.get(random.nextInt(LOTS.size()));
        String input = LOTS.get(random.nextInt(LOTS.size()));
        rows.add(row("P" + random.nextInt(2), lot, "P0", "m" + random.nextInt(2), input));
      }
      switch (random.nextInt(10)) {
        case 0 -> install(store, random.nextBoolean() ? PLAIN : INDEXED);
        case 1 -> reopen();
        case 2 -> leaveAsAnEarlierReleaseWould();
        case 3 -> {
          oldest = store.lastVersion();
          store.forget(new Forgotten(oldest, 0));
          Fixtures.sweep(store, 0);
        }
        case 4 -> {
          var other = (RocksStore) stores.open(root.resolve("b" + step));
          Fixtures.replace(other, store);
          check(Fixtures.latest(other), /* isExact= */ true);
          other.close();
        }
        case 5, 6 -> write(store, remove("lot_input", rows));
        default -> write(store, add("lot_input", rows));
      }
      check(Fixtures.latest(store), /* isExact= */ true);
      check(
          Fixtures.at(store, random.nextLong(oldest, store.lastVersion() + 1)),
          /* isExact= */ false);
    }
  }

  @Test
  void aLotWithMoreEntriesThanAPageIsWhole() {
    write(
        store,
        add(
            "lot_input",
            IntStream.range(0, 9000)
                .mapToObj(i -> row("P0", "h-1", "P0", "m" + i, "h-3"))
                .toList()));
    check(Fixtures.latest(store), /* isExact= */ true);
    leaveAsAnEarlierReleaseWould();
    check(Fixtures.latest(store), /* isExact= */ true);
  }

  @Test
  void aForgottenLotLeavesNoEntry() {
    Value[] secret = row("P0", "secret", "P1", "m", "secret");
    write(store, add("lot_input", List.<Value[]>of(secret)));
    assertThat(hasEntries()).isTrue();
    write(store, remove("lot_input", List.<Value[]>of(secret)));
    store.forget(new Forgotten(store.lastVersion(), 0));
    Fixtures.sweep(store, 0);
    assertThat(hasEntries()).isFalse();
  }

  private boolean hasEntries() {
    return store
        .database()
        .iterate(
            keys -> {
              keys.seek(MetadataKeys.SPELLING.prefix());
              return Database.isAt(keys, MetadataKeys.SPELLING.prefix());
            });
  }

  /** It writes no entries, and its record of progress has no mark. */
  private void leaveAsAnEarlierReleaseWould() {
    Database database = store.database();
    database.clear(MetadataKeys.SPELLING.at(0), MetadataKeys.SPELLING.at(Long.MAX_VALUE));
    byte[] progress = Progress.read(database).encode();
    database.write(batch -> batch.put(MetadataKeys.PROGRESS.prefix(), progress));
    reopen();
  }

  private void reopen() {
    store.close();
    store = (RocksStore) stores.open(root.resolve("a"));
  }

  private static void check(Snapshot snapshot, boolean isExact) {
    for (Index index : Fixtures.indexes(snapshot, "lot_input")) {
      int column = ProgramExtension.installed().foldedColumn(index);
      for (String lot : LOTS) {
        String key = Folding.keyOf(lot);
        List<List<Value>> wanted =
            Fixtures.read(snapshot, index, row("P0")).stream()
                .filter(fact -> Folding.keyOf(fact.get(column).toString()).equals(key))
                .toList();
        List<List<Value>> got =
            Fixtures.rowsOf(
                snapshot.readFolded(index.folding(column), Value.of("P0"), Value.of(key)), index);
        assertThat(new HashSet<>(got).containsAll(wanted)).as(lot).isTrue();
        if (isExact) {
          assertThat(got).as(lot).hasSameSizeAs(wanted);
        }
      }
    }
  }
}
