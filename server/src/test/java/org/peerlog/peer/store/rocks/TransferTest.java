package org.peerlog.peer.store.rocks;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.peerlog.peer.store.rocks.Fixtures.add;
import static org.peerlog.peer.store.rocks.Fixtures.at;
import static org.peerlog.peer.store.rocks.Fixtures.install;
import static org.peerlog.peer.store.rocks.Fixtures.latest;
import static org.peerlog.peer.store.rocks.Fixtures.read;
import static org.peerlog.peer.store.rocks.Fixtures.remove;
import static org.peerlog.peer.store.rocks.Fixtures.row;
import static org.peerlog.peer.store.rocks.Fixtures.write;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.datalog.store.FactHasher;
import org.peerlog.datalog.store.Forgotten;
import org.peerlog.datalog.store.Reception;
import org.peerlog.datalog.store.Store;
import org.peerlog.datalog.store.StoreFailedException;
import org.peerlog.datalog.store.Transfer;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.rocks.database.MetadataKeys;

/** A store's state on its way to the other copy, from an honest sender and from a forger. */
@Tag("long")
class TransferTest {
  private static final String RULES = ".decl e(a: int, b: text).";
  private static final long DAY = 24 * 3_600_000L;

  private final RocksStores stores = new RocksStores(Fixtures.SMALL);
  private final Store source;
  private final Path folder;
  private Store receiver;

  TransferTest(@TempDir Path folder) {
    this.folder = folder;
    source = stores.open(folder.resolve("a"));
    receiver = stores.open(folder.resolve("b"));
  }

  @AfterEach
  void close() {
    stores.close();
  }

  @ParameterizedTest(name = "in pieces of {0} bytes")
  @ValueSource(ints = {1, 300, 1 << 20})
  void everyKindOfFactArrivesWithItsHistory(int pieceBytes) {
    install(
        source,
        RULES
            + " .index e(b). .decl flag(). .decl d(a: date, b: decimal). .index d(b)."
            + " .decl gone(a: text).");
    write(source, add("e", rows(3000)));
    write(source, add("e", row(Long.MIN_VALUE, ""), row(-1, "\u00e9".repeat(4096))));
    write(source, add("flag", List.<Value[]>of(row())));
    write(
        source,
        add("d", row("2027-01-31", "1.25"), row("1900-01-01", 7), row("2027-02-01", "-0.5")));
    write(source, add("gone", row("x")));
    write(source, remove("e", rows(1000)));
    write(source, remove("gone", row("x")));
    install(
        source,
        ".decl e(a: int, b: text, c: int = 4). .decl flag(). .decl d(a: date, b: decimal).");

    Fixtures.replace(receiver, source, pieceBytes);

    for (long version = 1; version <= source.lastVersion(); version++) {
      assertThat(receiver.epochAt(version)).isEqualTo(source.epochAt(version));
      for (var index : at(source, version).program().indexes()) {
        assertThat(read(at(receiver, version), index, Value.NONE))
            .isEqualTo(read(at(source, version), index, Value.NONE));
      }
      assertThat(read(at(receiver, version), "e", 2)).isEqualTo(read(at(source, version), "e", 2));
    }
  }

  @Test
  void aStateWhoseIndexesDisagreeHasNoSum(@TempDir Path folder) {
    try (var own = new RocksStores(Fixtures.SMALL);
        Reception reception = own.open(folder).receive()) {
      reception.take(
          new Forgery(2)
              .rules(1, ".decl e(x: text, y: text). .index e(y).")
              .event(1, 2, Fixtures.row("x", "y"))
              .event(2, 2, Fixtures.row("y", "forged"))
              .piece());
      List<OptionalLong> sums = new ArrayList<>();
      reception.commit(arrived -> sums.add(arrived.sum(new FactHasher(1, 2))));

      assertThat(sums).containsExactly(OptionalLong.empty());
    }
  }

  @Test
  void aSweepDuringATransferBringsNoRemovedFactBack() {
    install(source, RULES);
    write(source, add("e", rows(3000)));
    write(source, remove("e", rows(3000)));
    try (Transfer transfer = source.transfer();
        Reception reception = receiver.receive()) {
      for (int pieces = 0; pieces < 100; pieces++) {
        reception.take(requireNonNull(transfer.next(1)));
      }
      Fixtures.sweep(source, 0);
      Fixtures.sweep(source, 100 * DAY);
      assertThat(source.oldestVersion()).isEqualTo(3);
      Fixtures.send(transfer, reception, 1000);
      reception.commit();
    }
    assertThat(read(at(receiver, 2), "e")).hasSize(3000);
    assertThat(read(latest(receiver), "e")).isEmpty();
  }

  @ParameterizedTest(name = "in pieces of {0} bytes")
  @ValueSource(ints = {700, 3000})
  void aTransferThatIsInterruptedAgainAndAgainEndsAtTheVersionAtWhichItBegan(int pieceBytes) {
    install(source, RULES + " .index e(b).");
    write(source, add("e", spreadRows(3000)));
    write(source, remove("e", spreadRows(1000)));
    int transfers = 1;
    for (; !receivePieces(8, pieceBytes); transfers++) {
      assertThat(transfers).isLessThan(30);
      write(source, remove("e", row(3000 - transfers, "part " + (3000 - transfers))));
      write(source, add("e", row(5000 + transfers, "zz")));
      reopenReceiver();
    }
    assertThat(transfers).isGreaterThan(2);
    assertThat(receiver.lastVersion()).isEqualTo(3);
    receiver.append(source.readLog(4, 1 << 20));
    assertSameFacts(2);
    assertThat(folder.resolve("b/incoming")).doesNotExist();
  }

  @Test
  void aSweepBetweenTheHalvesOfATransferBringsNoRemovedFactBack() {
    install(source, RULES);
    write(source, add("e", spreadRows(3000)));
    write(source, remove("e", spreadRows(3000)));
    for (int pieces : new int[] {100, 101}) {
      assertThat(receivePieces(pieces, 1)).isFalse();
    }
    Fixtures.sweep(source, 0);
    Fixtures.sweep(source, 100 * DAY);
    assertThat(receiver.bookmark()).isNotEmpty();
    assertThat(receivePieces(1000, 1000)).isTrue();
    assertThat(receiver.oldestVersion()).isEqualTo(3);
    assertThat(read(latest(receiver), "e")).isEmpty();
  }

  @Test
  void theReceiversOrderToForgetOutlastsATransferFromACopyThatLacksIt() {
    install(source, RULES);
    write(source, add("e", spreadRows(10)));
    Fixtures.replace(receiver, source, 1000);
    receiver.forget(new Forgotten(2, 77));
    Fixtures.replace(receiver, source, 1000);
    assertThat(receiver.forgotten()).isEqualTo(new Forgotten(2, 77));
    assertThat(receiver.oldestVersion()).isEqualTo(2);
  }

  @Test
  void aTransferStartsOverIfTheRulesHaveChanged() {
    install(source, RULES);
    write(source, add("e", spreadRows(3000)));
    assertThat(receivePieces(5, 1000)).isFalse();
    install(source, RULES + " .index e(b).");
    assertThat(receivePieces(1000, 1000)).isTrue();
    assertSameFacts(2);
  }

  @Test
  void aTransferStartsOverIfItsFirstPartIsDamaged() throws IOException {
    install(source, RULES);
    write(source, add("e", spreadRows(3000)));
    assertThat(receivePieces(5, 1000)).isFalse();
    Path table = folder.resolve("b/incoming/tables/0-0.table");
    byte[] bytes = Files.readAllBytes(table);
    bytes[100] ^= 1;
    Files.write(table, bytes);
    assertThatThrownBy(() -> receivePieces(1000, 1000)).isInstanceOf(MalformedException.class);
    assertThat(receivePieces(1000, 1000)).isTrue();
    assertSameFacts(2);
  }

  @Test
  void aBucketThatOutgrowsABatchArrivesWholeAndCanBeWritten() {
    install(source, RULES);
    write(source, add("e", IntStream.range(0, 40_000).mapToObj(n -> row(2, "p" + n)).toList()));
    write(source, add("e", row(1, "before"), row(3, "after"), row(99, "next")));
    Fixtures.replace(receiver, source, 10_000);
    write(source, add("e", row(4, "new")));
    write(source, remove("e", row(3, "after")));
    receiver.append(source.readLog(4, 1 << 20));
    assertSameFacts(3);
    assertThat(read(at(receiver, 3), "e", 3)).hasSize(1);
    assertThat(read(latest(receiver), "e", 3)).isEmpty();
    assertThat(read(latest(receiver), "e", 4)).hasSize(1);
  }

  /** Returns whether the transfer has ended. */
  private boolean receivePieces(int most, int pieceBytes) {
    try (Transfer transfer = source.transfer(receiver.bookmark());
        Reception reception = receiver.receive()) {
      for (int pieces = 0; pieces < most; pieces++) {
        if (!(transfer.next(pieceBytes) instanceof byte[] piece)) {
          reception.commit();
          return true;
        }
        reception.take(piece);
      }
      return false;
    }
  }

  private void reopenReceiver() {
    receiver.close();
    receiver = stores.open(folder.resolve("b"));
  }

  private void assertSameFacts(long fromVersion) {
    for (long version = fromVersion; version <= source.lastVersion(); version++) {
      for (var index : at(source, version).program().indexes()) {
        assertThat(read(at(receiver, version), index, Value.NONE))
            .isEqualTo(read(at(source, version), index, Value.NONE));
      }
    }
  }

  private static List<Value[]> spreadRows(int count) {
    return IntStream.range(0, count).mapToObj(n -> row(n, "part " + n)).toList();
  }

  @Test
  void aTransferMayOutliveItsStore() {
    try (Transfer transfer = source.transfer()) {
      source.close();
      assertThatThrownBy(() -> transfer.next(1000)).isInstanceOf(StoreFailedException.class);
    }
  }

  @Test
  void aStoreThatHasHadMillionsOfIndexesIsTaken() {
    int id = 5_000_000;
    byte[] schema = new ByteWriter(8).putString(RULES).putVarint(id + 1).putVarint(id).toArray();
    receive(
        new Forgery(2).record(MetadataKeys.SCHEMA.at(1), schema).event(id, 2, row(1, "b")).piece());
    assertThat(read(latest(receiver), "e")).hasSize(1);
  }

  static Stream<Named<Forgery>> forgeries() {
    byte[] hugeId =
        new ByteWriter(8).putString(RULES).putVarint(1 << 30).putVarint(1 << 29).toArray();
    return Stream.of(
        Named.of("a negative version", new Forgery(-1)),
        Named.of("a short mark", new Forgery(1).record(MetadataKeys.MARK.at(1), new byte[1])),
        Named.of(
            "hash indexes", new Forgery(1).record(MetadataKeys.HASH_INDEXES.prefix(), new byte[8])),
        Named.of("a huge id", new Forgery(1).record(MetadataKeys.SCHEMA.at(1), hugeId)),
        Named.of("later rules", new Forgery(1).rules(2, RULES)),
        Named.of("an id used twice", withRules().rules(2, ".decl e(a: int).")),
        Named.of("no such index", withRules().event(2, 2, row(1, "b"))),
        Named.of("a missing cell", withRules().event(1, 2, row(1))),
        Named.of("a spare cell", withRules().event(1, 2, row(1, "b", "c"))),
        Named.of("another type", withRules().event(1, 2, row("a", "b"))),
        Named.of("a huge text", withRules().event(1, 2, row(1, "b".repeat(Records.MOST_BYTES)))),
        Named.of("a later fact", withRules().event(1, 3, row(1, "b"))),
        Named.of("disorder", withRules().event(1, 2, row(2, "b")).event(1, 2, row(1, "b"))));
  }

  @ParameterizedTest
  @MethodSource("forgeries")
  void aForgeryIsRefusedAndChangesNothing(Forgery forgery) {
    assertThatThrownBy(() -> receive(forgery.piece())).isInstanceOf(MalformedException.class);
    assertThat(install(receiver, RULES)).isEqualTo(1);
  }

  @Test
  void aChangedByteIsRefusedOrLeavesAStoreThatCanBeRead() {
    install(source, RULES + " .index e(b).");
    write(source, add("e", rows(20)));
    byte[] honest;
    try (Transfer transfer = source.transfer()) {
      honest = requireNonNull(transfer.next(1 << 20));
    }
    var random = new Random(1);
    for (int round = 0; round < Integer.getInteger("seeds", 150); round++) {
      byte[] changed = honest.clone();
      changed[random.nextInt(changed.length)] ^= (byte) (1 << random.nextInt(8));
      try {
        receive(changed);
      } catch (MalformedException _) {
        continue;
      }
      for (var index : latest(receiver).program().indexes()) {
        assertThat(read(latest(receiver), index, Value.NONE)).hasSizeLessThanOrEqualTo(20);
      }
    }
  }

  private void receive(byte[] piece) {
    try (Reception reception = receiver.receive()) {
      reception.take(piece);
      reception.commit();
    }
  }

  private static Forgery withRules() {
    return new Forgery(2).rules(1, RULES);
  }

  /** Half have one leading value, which spills. */
  private static List<Value[]> rows(int count) {
    return IntStream.range(0, count).mapToObj(n -> row(n % 2 == 0 ? 2 : n, "part " + n)).toList();
  }
}
