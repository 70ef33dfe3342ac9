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

import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.peerlog.datalog.language.error.InvalidException;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.store.Store;
import org.peerlog.datalog.store.StoreSettings;
import org.peerlog.datalog.store.Write;
import org.peerlog.datalog.value.Value;

/** Columns that have defaults, and adding one to a relation that has facts. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ColumnDefaultsTest {
  private static final String NARROW = ".decl f(x: text, k: int). .index f(k).";
  private static final String WIDE =
      ".decl f(x: text, k: int, n: int = 7). .index f(k). .index f(n).";
  private static final int FACTS = 4000;

  private final Path root;
  private final RocksStores stores =
      new RocksStores(new StoreSettings(32 << 20, true, Fixtures.RETENTION, 16 << 20));
  private Store store;

  ColumnDefaultsTest(@TempDir Path root) {
    this.root = root;
    store = stores.open(root.resolve("primary"));
  }

  @AfterEach
  void close() {
    stores.close();
  }

  @Test
  void aDefaultMayNotMakeAFactTooLongWhetherItIsSavedOrOnlyPrepared() {
    String columns = "a: text, b: text, c: text, d: text";
    var wider = new Write.Rules(".decl g(" + columns + ", state: text = \"not yet checked\").");
    String text = "x".repeat(8190);
    Value[] longFact = row(text, text, text, text);
    install(store, ".decl g(" + columns + ").");
    write(store, add("g", row("a", "b", "c", "d")));
    var prepared = store.prepare(add("g", longFact), 1);
    assertThatThrownBy(() -> store.prepare(wider, 1)).hasMessageContaining("too long");
    store.append(List.of(prepared));
    assertThatThrownBy(() -> store.prepare(wider, 1)).hasMessageContaining("too long");

    store.append(List.of(store.prepare(remove("g", longFact), 1), store.prepare(wider, 1)));
    assertThat(read(latest(store), "g")).hasSize(1);
  }

  @Test
  void defaultsThatAreTooLongTogetherAreRefused() {
    var rules = new StringBuilder(".decl f(x: text");
    for (int column = 0; column < 5; column++) {
      rules.append(", c%d: text = \"%s\"".formatted(column, "d".repeat(8000)));
    }
    assertThatThrownBy(() -> install(store, rules + ").")).hasMessageContaining("too long");
  }

  @Test
  void oldFactsGainTheDefaultInEveryIndexAndEarlierVersionsStayAsTheyWere() {
    install(store, NARROW);
    write(store, add("f", IntStream.range(0, FACTS).mapToObj(i -> row("p" + i, i)).toList()));
    long before = write(store, remove("f", row("p0", 0)));
    assertThat(read(latest(store), "f")).hasSize(FACTS - 1);
    awaitHashIndex();
    long added = install(store, WIDE);
    awaitHashIndex();
    write(store, remove("f", row("p1", 1), row("p2", 2, 8)));
    write(store, add("f", row("p2", 2), row("p2", 2, 9)));
    checkHistory(store, before, added);

    Store replica = stores.open(root.resolve("replica"));
    replica.append(store.readLog(1, 1 << 20));
    checkHistory(replica, before, added);
    store.close();
    store = stores.open(root.resolve("primary"));
    checkHistory(store, before, added);
  }

  private void awaitHashIndex() {
    var snapshot = (RocksSnapshot) latest(store);
    for (int i = 0; snapshot.hashIndexOf(indexes(snapshot, "f").getFirst()) == null; i++) {
      read(snapshot, "f", i + " is absent");
    }
  }

  private static void checkHistory(Store copy, long before, long added) {
    assertThat(read(at(copy, before), "f", "p1")).containsExactly(fact("p1", 1));
    assertThat(read(at(copy, before - 1), "f")).hasSize(FACTS).contains(fact("p0", 0));
    Snapshot wide = at(copy, added);
    assertThat(read(wide, "f", "p1")).containsExactly(fact("p1", 1, 7));
    assertThat(read(wide, "f", "p0")).isEmpty();
    assertThat(read(wide, indexes(wide, "f").get(1), row(3))).containsExactly(fact("p3", 3, 7));
    assertThat(read(wide, indexes(wide, "f").get(2), row(7))).hasSize(FACTS - 1);
    assertThat(read(latest(copy), "f", "p1")).isEmpty();
    assertThat(read(latest(copy), "f", "p2")).containsOnly(fact("p2", 2, 7), fact("p2", 2, 9));
    assertThat(read(latest(copy), "f")).hasSize(FACTS - 1);
  }

  @Test
  void aRelationWithNoColumnsCanGainOne() {
    install(store, ".decl f().");
    write(store, add("f", List.<Value[]>of(row())));
    install(store, ".decl f(n: int = -7).");
    assertThat(read(latest(store), "f")).containsExactly(fact(-7));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          x: text, n: int = 8             | change the default of n
          x: text, n: int                 | change the default of n
          x: text                         | lose a column
          x: text, m: int = 7, n: int = 7 | have a new column before n
          x: text, n: decimal = 7         | be retyped
          """)
  void aChangeThatWouldAlterFactsIsRefusedUntilThereAreNone(String columns, String reason) {
    install(store, ".decl f(x: text, n: int = 7).");
    write(store, add("f", row("a")));
    String changed = ".decl f(" + columns + ").";
    assertThatThrownBy(() -> install(store, changed)).hasMessageContaining(reason);
    write(store, remove("f", row("a")));
    install(store, changed);
    assertThat(read(latest(store), "f")).isEmpty();
  }

  @Test
  void aColumnWithoutADefaultCanBeNeitherAddedNorLeftOut() {
    install(store, NARROW);
    write(store, add("f", row("a", 1)));
    assertThatThrownBy(() -> install(store, ".decl f(x: text, k: int, n: int)."))
        .hasMessageContaining("without a default");
    install(store, WIDE);
    assertThatThrownBy(() -> write(store, add("f", row("a")))).hasMessageContaining("has 1 values");
  }

  @Test
  void unsyncedWritesOfBothShapesDecideWhetherThereAreFacts() {
    install(store, NARROW);
    write(store, add("f", row("synced", 1)));
    var otherDefault = new Write.Rules(WIDE.replace("7", "8"));
    store.prepare(add("f", row("unsynced", 2)), 1);
    store.prepare(new Write.Rules(WIDE), 1);
    store.prepare(remove("f", row("unsynced", 2), row("synced", 1, 8)), 1);
    assertThatThrownBy(() -> store.prepare(otherDefault, 1)).isInstanceOf(InvalidException.class);
    store.prepare(remove("f", row("synced", 1)), 1);
    store.prepare(otherDefault, 1);
    assertThat(store.prepare(new Write.Rules(""), 1).version()).isEqualTo(8);
  }

  @Test
  void defaultsCountTowardsTheSizeOfAWrite() {
    install(store, ".decl f(t: text = \"%s\").".formatted("x".repeat(8000)));
    Write small = add("f", Collections.nCopies(2_000_000, row()));
    assertThatThrownBy(() -> store.prepare(small, 1)).hasMessageContaining("MiB of memory");
    assertThat(read(latest(store), "f")).isEqualTo(List.of());
  }
}
