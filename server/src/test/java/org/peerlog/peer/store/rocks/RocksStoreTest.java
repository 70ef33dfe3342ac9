package org.peerlog.peer.store.rocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.peerlog.peer.store.rocks.Fixtures.add;
import static org.peerlog.peer.store.rocks.Fixtures.at;
import static org.peerlog.peer.store.rocks.Fixtures.fact;
import static org.peerlog.peer.store.rocks.Fixtures.indexes;
import static org.peerlog.peer.store.rocks.Fixtures.install;
import static org.peerlog.peer.store.rocks.Fixtures.latest;
import static org.peerlog.peer.store.rocks.Fixtures.read;
import static org.peerlog.peer.store.rocks.Fixtures.remove;
import static org.peerlog.peer.store.rocks.Fixtures.row;
import static org.peerlog.peer.store.rocks.Fixtures.write;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.error.InvalidException;
import org.peerlog.datalog.language.error.Span;
import org.peerlog.datalog.store.ConflictException;
import org.peerlog.datalog.store.Entry;
import org.peerlog.datalog.store.Reading;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.store.Store;
import org.peerlog.datalog.store.UnreadableException;
import org.peerlog.datalog.store.Write;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.datalog.value.SizeLimits;
import org.peerlog.peer.store.rocks.database.Database;
import org.peerlog.peer.store.rocks.database.MetadataKeys;
import org.peerlog.peer.store.rocks.database.StoreHealth;
import org.peerlog.peer.store.rocks.database.Tuning;
import org.rocksdb.Options;
import org.rocksdb.SstFileReader;

class RocksStoreTest {
  private static final String RULES = ".decl e(x: int, y: text).";
  private static final long DAY = 86_400_000;

  private final RocksStores stores = new RocksStores(Fixtures.SMALL);
  private final Path root;
  private Store store;

  RocksStoreTest(@TempDir Path root) {
    this.root = root;
    this.store = stores.open(root.resolve("a"));
    install(store, RULES);
  }

  @AfterEach
  void close() {
    stores.close();
  }

  private void reopen() {
    store.close();
    store = stores.open(root.resolve("a"));
  }

  private void assertRefused(Write write, String code) {
    assertThatThrownBy(() -> store.prepare(write, 1))
        .isInstanceOfSatisfying(
            InvalidException.class, e -> assertThat(e.diagnostic().code()).isEqualTo(code));
  }

  @Test
  void aRefusedWriteTakesNoVersion() {
    assertRefused(add("nowhere", row(1)), "undeclared_relation");
    assertRefused(add("e", row(1, "a"), row(1)), "wrong_arity");
    assertRefused(remove("e", row("a", "a")), "wrong_type");
    assertThat(write(store, add("e", row(1, "a")))).isEqualTo(2);
  }

  @Test
  void ifVersionCountsUnsyncedEntries() {
    var write = new Write.Facts(Map.of(), Map.of(), OptionalLong.of(1));
    store.prepare(write, 1);
    assertThatThrownBy(() -> store.prepare(write, 1)).isInstanceOf(ConflictException.class);
    store.abandonPrepared();
    assertThat(store.prepare(write, 1).version()).isEqualTo(2);
  }

  @Test
  void rulesMayHaveAConditionToo() {
    var rules = new Write.Rules(".decl other(x: text).", OptionalLong.of(1));
    store.prepare(rules, 1);
    assertThatThrownBy(() -> store.prepare(rules, 1)).isInstanceOf(ConflictException.class);
  }

  @Test
  void retypingIsRefusedAtItsDeclarationWhileAnUnsyncedFactHolds() {
    var retyped = new Write.Rules("\n.decl e(x: text).");
    store.prepare(add("e", row(1, "a")), 1);
    assertThatThrownBy(() -> store.prepare(retyped, 1))
        .isInstanceOfSatisfying(
            InvalidException.class,
            e -> assertThat(e.diagnostic().span()).extracting(Span::line).isEqualTo(2));
    store.prepare(remove("e", row(1, "a")), 1);
    assertThat(store.prepare(retyped, 1).version()).isEqualTo(4);
  }

  @Test
  void aReplicaAppliesThePrimarysLog() {
    store.append(
        List.of(store.prepare(add("e", row(1, "a")), 4), store.prepare(add("e", row(2, "b")), 7)));
    reopen();
    Store replica = stores.open(root.resolve("b"));
    assertThat(store.readLog(1, 0)).hasSize(1);
    replica.append(store.readLog(1, 1 << 20));
    assertThat(read(latest(replica), "e")).containsOnly(fact(1, "a"), fact(2, "b"));
    assertThat(IntStream.range(0, 4).mapToLong(replica::epochAt)).containsExactly(0L, 1L, 4L, 7L);
    assertThat(replica.snapshot(4, 4)).isInstanceOf(Reading.Unavailable.class);
  }

  @Test
  void theLogIsReadInPiecesWhoseEntriesFitTheListInAFrame() {
    var nothing = new Write.Facts(Map.of(), Map.of(), OptionalLong.empty());
    store.keepLogAfter(0);
    store.append(
        IntStream.range(0, SizeLimits.LIST_ITEMS)
            .mapToObj(_ -> store.prepare(nothing, 1))
            .toList());

    assertThat(store.readLog(1, 1 << 20).size()).isEqualTo(SizeLimits.LIST_ITEMS);
    assertThat(store.readLog(SizeLimits.LIST_ITEMS + 1, 1 << 20)).hasSize(1);
  }

  @Test
  void longFactsGiveTheTablesNoLargeIndex() throws Exception {
    String text = "x".repeat(SizeLimits.TEXT_BYTES - 4);
    write(store, add("e", IntStream.range(0, 2000).mapToObj(i -> row(1, text + i)).toList()));
    reopen(); // Recovery writes the tables.

    long keyBytes = 0;
    long indexBytes = 0;
    try (var tables = Files.newDirectoryStream(root.resolve("a/db"), "*.sst");
        var options = new Options()) {
      for (Path table : tables) {
        try (var reader = new SstFileReader(options)) {
          reader.open(table.toString());
          keyBytes += reader.getTableProperties().getRawKeySize();
          indexBytes += reader.getTableProperties().getIndexSize();
        }
      }
    }
    assertThat(keyBytes).isGreaterThan(2000L * text.length());
    assertThat(indexBytes).isLessThan(keyBytes / 30);
    assertThat(read(latest(store), "e").size()).isEqualTo(2000);
  }

  @Test
  void aMalformedEntryChangesNothing() {
    Entry good = store.prepare(add("e", row(1, "a")), 1);
    for (int length = 0; length < good.payload().length; length++) {
      var cut = new Entry(3, 1, Arrays.copyOf(good.payload(), length));
      assertThatThrownBy(() -> store.append(List.of(good, cut)))
          .isInstanceOf(MalformedException.class);
    }
    assertThat(store.lastVersion()).isEqualTo(1);
  }

  @Test
  void theLogStaysWithinItsBudgetAndEpochsOutliveIt() {
    for (int i = 0; i < 40; i++) {
      store.append(List.of(store.prepare(add("e", row(i, "x".repeat(5000))), 2)));
    }
    reopen();
    long first = store.firstLoggedVersion();
    assertThat(store.readLog(first - 1, 1 << 20)).isEmpty();
    assertThat(store.readLog(first, 1 << 20)).hasSize((int) (42 - first)).hasSizeBetween(6, 13);
    assertThat(store.epochAt(1)).isEqualTo(1);
    assertThat(store.relationSizes()).isEqualTo(Map.of("e", 40L));
  }

  @Test
  void theLogOutgrowsItsBudgetOnlyWhileItIsToldToKeepEntries() {
    store.keepLogAfter(3);
    for (int i = 0; i < 40; i++) {
      write(store, add("e", row(i, "x".repeat(5000))));
    }
    assertThat(store.readLog(4, 1 << 20)).hasSize(38);
    for (int i = 0; i < 14; i++) {
      store.keepLogAfter(store.lastVersion());
      write(store, add("e", row(i, "y".repeat(5000))));
    }
    assertThat(store.readLog(store.firstLoggedVersion(), 1 << 20)).hasSizeBetween(6, 13);
  }

  @Test
  void installingAnEmptyStateKeepsOnlyTheMetadata(@TempDir Path empty) throws IOException {
    write(store, add("e", row(1, "a")));
    store.saveMetadata(new byte[] {1, 2});
    Snapshot before = latest(store);
    assertThat(read(before, "e", 1)).hasSize(1);
    Fixtures.replace(store, stores.open(empty));
    assertThatThrownBy(() -> read(before, "e", 1)).isInstanceOf(UnreadableException.class);
    install(store, RULES);
    assertThat(read(latest(store), "e", 1)).isEmpty();
    reopen();
    assertThat(store.lastVersion()).isEqualTo(1);
    assertThat(store.metadata()).containsExactly(1, 2);
  }

  @Test
  void anIndexLargerThanItsBuildBufferIsBuiltWhole() {
    String padding = "x".repeat(100);
    write(
        store,
        add("e", IntStream.range(0, 30_000).mapToObj(i -> row(i, i % 3 + padding)).toList()));
    install(store, RULES + " .index e(y).");
    Snapshot snapshot = latest(store);
    assertThat(read(snapshot, indexes(snapshot, "e").getLast(), row(2 + padding))).hasSize(10_000);
  }

  @Test
  void whatAnInterruptedBuildLeftIsNotTakenForFacts() {
    write(store, add("e", row(1, "gone")));
    store.close();
    try (var tuning = new Tuning(1 << 20, 1 << 20);
        var database = new Database(root.resolve("a/db"), tuning, new StoreHealth(root))) {
      var catalog = new Catalog(database);
      var indexed = Program.parse(RULES + " .index e(y).");
      catalog.buildIndexes(catalog.newest().followedBy(indexed, 3), AppendBudget.ofThisHeap());
    }
    reopen();
    write(store, remove("e", row(1, "gone")));
    install(store, RULES + " .index e(y).");
    Snapshot snapshot = latest(store);
    assertThat(read(snapshot, indexes(snapshot, "e").getLast(), row("gone"))).isEmpty();
  }

  @Test
  void aVersionIsKeptForTheRetentionTimeAfterItIsReplacedAndThenIsGone() {
    write(store, add("e", row(1, "a")));
    Fixtures.sweep(store, 0);
    write(store, remove("e", row(1, "a")));
    Snapshot old = at(store, 2);
    Fixtures.sweep(store, 100 * DAY);
    Fixtures.sweep(store, 129 * DAY);
    assertThat(read(old, "e", 1)).containsOnly(fact(1, "a"));
    Fixtures.sweep(store, 134 * DAY);
    assertThatThrownBy(() -> read(old, "e", 1)).isInstanceOf(UnreadableException.class);
    reopen();
    assertThat(store.snapshot(2, 3)).isInstanceOf(Reading.VersionGone.class);
    assertThat(read(latest(store), "e")).isEmpty();
  }

  @Test
  void theNewestVersionShownIsKeptWhileTheNextIsUnconfirmed() {
    write(store, add("e", row(1, "a")));
    store.keepLogAfter(1);
    assertThat(store.snapshot(1, 1)).isInstanceOf(Reading.Ready.class);
    ((RocksStore) store).forgetOldVersions(0);
    ((RocksStore) store).forgetOldVersions(100 * DAY);
    assertThat(store.snapshot(1, 1)).isInstanceOf(Reading.Ready.class);
  }

  @Test
  void aSweepLeavesNoEventOfARemovedFact() {
    var rows = IntStream.range(0, 4000).mapToObj(i -> row(i % 2 * i, "value " + i)).toList();
    install(store, RULES + " .index e(y).");
    write(store, add("e", rows));
    install(store, RULES);
    write(store, remove("e", rows.subList(100, 4000)));
    write(store, remove("e", rows.subList(1, 100)));
    Fixtures.sweep(store, 0);
    Fixtures.sweep(store, 100 * DAY);
    assertThat(read(latest(store), "e")).containsOnly(fact(0, "value 0"));
    store.close();
    try (var tuning = new Tuning(1 << 20, 1 << 20);
        var database = new Database(root.resolve("a/db"), tuning, new StoreHealth(root))) {
      int keys =
          database.iterate(
              iterator -> {
                int count = 0;
                for (iterator.seek(MetadataKeys.space(1));
                    Database.isValid(iterator);
                    iterator.next()) {
                  count++;
                }
                return count;
              });
      assertThat(keys).as("one spilled fact, and its bucket").isEqualTo(2);
    }
  }
}
