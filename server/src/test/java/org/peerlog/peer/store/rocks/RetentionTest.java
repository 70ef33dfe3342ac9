package org.peerlog.peer.store.rocks;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.peerlog.peer.store.rocks.Fixtures.add;
import static org.peerlog.peer.store.rocks.Fixtures.install;
import static org.peerlog.peer.store.rocks.Fixtures.latest;
import static org.peerlog.peer.store.rocks.Fixtures.read;
import static org.peerlog.peer.store.rocks.Fixtures.remove;
import static org.peerlog.peer.store.rocks.Fixtures.row;
import static org.peerlog.peer.store.rocks.Fixtures.sweep;
import static org.peerlog.peer.store.rocks.Fixtures.write;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.datalog.store.ConflictException;
import org.peerlog.datalog.store.Entry;
import org.peerlog.datalog.store.Forgotten;
import org.peerlog.datalog.store.Reading;
import org.peerlog.datalog.store.SkipEpochs;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.store.Store;
import org.peerlog.datalog.store.Write;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.rocks.database.Database;
import org.peerlog.peer.store.rocks.database.MetadataKeys;

/** What a sweep may forget, and when. */
class RetentionTest {
  private static final long DAY = Duration.ofDays(1).toMillis();

  private final RocksStores stores = new RocksStores(Fixtures.SMALL);
  private final Path root;
  private RocksStore store;

  RetentionTest(@TempDir Path root) {
    this.root = root;
    this.store = (RocksStore) stores.open(root.resolve("a"));
    install(store, ".decl e(x: text, y: text).");
  }

  @AfterEach
  void close() {
    stores.close();
  }

  private void reopen() {
    store.close();
    store = (RocksStore) stores.open(root.resolve("a"));
  }

  @Test
  void theVersionBeforeASkipStandsForItsEndUntilTheNextWrite() {
    long end = 1L << 47;
    long epoch = SkipEpochs.endAfter(1, store.epochAt(1), false);
    store.skipTo(end, epoch, 0, SkipEpochs.skippedBefore(epoch, false), 1);
    store.forget(new Forgotten(end, 0));
    reopen();
    assertThat(LongStream.of(0, 1, 2, end, end + 1).filter(latest(store)::isUnwrittenSince))
        .containsExactly(1L, end);

    var resent = new Write.Facts(Map.of(), Map.of(), OptionalLong.of(1));
    Entry entry = store.prepare(resent, 7);
    assertThatThrownBy(() -> store.prepare(resent, 7)).isInstanceOf(ConflictException.class);
    store.append(List.of(entry));
    assertThat(latest(store).isUnwrittenSince(1)).isFalse();
    assertThatThrownBy(() -> store.prepare(resent, 7)).isInstanceOf(ConflictException.class);
  }

  @Test
  void skippedVersionsStayUnreadableThroughARestartASweepAndATransfer() {
    write(store, add("e", List.<Value[]>of(row("x", "old"))));
    long end = 1L << 47;
    install(store, ".decl e(x: text, y: text). .index e(y).");
    store.skipTo(end, 6, 0, 4, 2);
    assertThat(store.snapshot(3, end)).isInstanceOf(Reading.VersionGone.class);
    write(store, add("e", List.<Value[]>of(row("x", "new"))));
    reopen();
    assertThat(Fixtures.read(Fixtures.at(store, 2), "e", "x")).hasSize(1);

    store.forget(new Forgotten(5, 0));
    sweep(store, 0);
    Store other = stores.open(root.resolve("b"));
    Fixtures.replace(other, store);

    for (Store each : List.of(store, other)) {
      assertThat(each.snapshot(6, end)).isInstanceOf(Reading.VersionGone.class);
      assertThat(Fixtures.read(Fixtures.at(each, end), "e", "x")).hasSize(1);
      assertThat(Fixtures.read(Fixtures.at(each, end + 1), "e", "x")).hasSize(2);
    }
  }

  @Test
  void whenEachVersionWasServedOutlivesARestartAndGoesWithTheVersion() {
    for (int version = 2; version <= 4; version++) {
      write(store, add("e", List.<Value[]>of(row("x", "y" + version))));
      store.noteServed(version, version * 1000L);
    }
    reopen();
    store.noteServed(4, 9000);
    assertThat(LongStream.of(2000, 2500, 3500, 4500).map(store::versionServedBy))
        .containsExactly(0L, 2L, 3L, 4L);
    assertThat(
            LongStream.of(4, 2, 3).mapToObj(version -> (Reading.Ready) store.snapshot(version, 4)))
        .map(each -> each.snapshot().servedMillis())
        .containsExactly(4100L, 2100L, 3100L);

    sweep(store, 0);
    sweep(store, 100 * DAY);
    assertThat(LongStream.of(3500, 4500).map(store::versionServedBy)).containsExactly(0L, 4L);
  }

  @Test
  void theLastServedTimeIsSyncedOnceNoWriteHasFollowedIt() throws InterruptedException {
    assertThat(store.hasUnsyncedTime()).isFalse();
    store.noteServed(1, 1000);
    assertThat(store.hasUnsyncedTime()).isTrue();
    Thread.sleep(Duration.ofSeconds(1));
    store.syncTimeIfIdle();
    assertThat(store.hasUnsyncedTime()).isFalse();
  }

  @Test
  void eachVersionOfABusyPeerHasTheFirstTimeThatEitherCopyServedIt() {
    var random = new SplittableRandom(1);
    store.noteServed(1, 1000);
    Map<Long, Long> expected = new HashMap<>();
    long now = 2000;
    for (long version = 2; version < 300; version++) {
      write(store, add("e", List.<Value[]>of(row("x", "y" + version))));
      if (version % 100 == 0) { // Its partner served it long before this copy does.
        now += 200;
        store.addServedTimes(Map.of(version, now / 100 * 100));
        expected.put(version, now / 100 * 100);
        now += 5000;
      }
      now += random.nextInt(150);
      store.noteServed(version, now);
      expected.putIfAbsent(version, now / 100 * 100 + 100);
      if (version == 150) {
        reopen();
      }
      for (int back : new int[] {0, 1, random.nextInt(200)}) {
        long asked = Math.max(2, version - back);
        assertThat(((Reading.Ready) store.snapshot(asked, version)).snapshot().servedMillis())
            .as("version %d at %d", asked, version)
            .isEqualTo(expected.get(asked));
      }
    }
  }

  @Test
  void theTimesOfRecentVersionsNeedNoDisk() {
    for (int version = 2; version <= 9; version++) {
      write(store, add("e", List.<Value[]>of(row("x", "y" + version))));
      store.noteServed(version, 1000 + 40 * version);
    }
    List<Snapshot> read =
        LongStream.of(9, 3, 8, 4).mapToObj(each -> Fixtures.at(store, each)).toList();
    store.close();
    assertThat(read).map(Snapshot::servedMillis).containsExactly(1400L, 1200L, 1400L, 1200L);
  }

  @Test
  void newRulesDoNotMakeOldFactsLookFresh() {
    store.noteServed(1, 1000);
    install(store, ".decl e(x: text, y: text). .export e.");
    store.noteServed(2, 2000);
    assertThat(Fixtures.at(store, 2).servedMillis()).as("with no load yet").isEqualTo(1100);

    write(store, add("e", List.<Value[]>of(row("x", "y"))));
    store.noteServed(3, 3000);
    install(store, ".decl e(x: text, y: text).");
    store.noteServed(4, 4000);
    assertThat(Fixtures.at(store, 4).servedMillis()).isEqualTo(3100);

    store.forget(new Forgotten(4, 0));
    sweep(store, 0);
    reopen();
    assertThat(Fixtures.at(store, 4).servedMillis()).isEqualTo(3100);

    write(store, add("e", List.<Value[]>of(row("x", "y"))));
    store.noteServed(5, 5000);
    assertThat(Fixtures.at(store, 5).servedMillis()).isEqualTo(5100);
  }

  @Test
  void norDoInstallsThatHaveBeenForgotten() {
    write(store, add("e", List.<Value[]>of(row("x", "y"))));
    store.noteServed(2, 2000);
    for (int version = 3; version <= 7; version++) {
      install(store, ".decl e(x: text, y: text). rule(%d).".formatted(version));
      store.noteServed(version, 1000L * version);
      if (version == 5 || version == 7) {
        store.forget(new Forgotten(version, 0));
        sweep(store, 0);
        reopen();
      }
      assertThat(Fixtures.at(store, version).servedMillis()).isEqualTo(2100);
      assertThat(store.versionServedBy(1000L * version + 100)).isEqualTo(version);
    }
  }

  @Test
  void timeThatAStoreWasClosedMakesNoMarkLookOld() {
    sweep(store, 0);
    Database database = store.database();
    database.write(
        batch -> {
          batch.put(MetadataKeys.MARK.at(1), Database.number(DAY));
          batch.put(MetadataKeys.CLOCK.prefix(), Database.number(3 * DAY));
        });
    reopen();
    write(store, add("e", row("x", "y")));
    sweep(store, 0);

    assertThat(store.database().numbers(MetadataKeys.MARK)).isEqualTo(Map.of(1L, DAY, 2L, 3 * DAY));
    assertThat(store.oldestVersion()).isZero();
  }

  @Test
  void forgottenVersionsAreGoneAtOnceAndSweptAtTheNextPass() {
    write(store, add("e", row("x", "secret"), row("x", "open")));
    write(store, remove("e", List.<Value[]>of(row("x", "secret"))));
    store.forget(new Forgotten(3, 99));
    assertThat(store.snapshot(2, 3)).isInstanceOf(Reading.VersionGone.class);
    assertThat(transferred()).contains("secret");

    reopen();
    assertThat(store.forgotten()).isEqualTo(new Forgotten(3, 99));
    assertThat(store.snapshot(2, 3)).isInstanceOf(Reading.VersionGone.class);
    sweep(store, 0);
    assertThat(transferred()).contains("open").doesNotContain("secret");
    assertThat(read(latest(store), "e")).hasSize(1);
  }

  /** All that the store would give a new copy. */
  private String transferred() {
    try (var transfer = store.transfer()) {
      return new String(requireNonNull(transfer.next(1 << 20)), ISO_8859_1);
    }
  }

  @Test
  void whenEachVersionWasServedCanBeHandedToAnotherCopy() {
    for (int version = 2; version <= 6; version++) {
      write(store, add("e", List.<Value[]>of(row("x", "y" + version))));
      if (version != 4) {
        store.noteServed(version, version * 1000L);
      }
    }
    assertThat(store.servedTimes(1, 2)).isEqualTo(Map.of(2L, 2100L));
    assertThat(store.servedTimes(3, 5)).isEqualTo(Map.of(3L, 3100L, 5L, 5100L));
    assertThat(store.servedTimes(4, 4)).isEmpty();
    assertThat(store.servedTimes(6, 6)).isEqualTo(Map.of(6L, 6100L));

    Store other = stores.open(root.resolve("b"));
    other.append(store.readLog(1, 1 << 20));
    other.addServedTimes(store.servedTimes(1, 6));
    other.noteServed(6);
    assertThat(LongStream.of(2000, 2500, 4500, 5500, 6500).map(other::versionServedBy))
        .containsExactly(0L, 2L, 3L, 5L, 6L);
  }

  @Test
  void aForgedCheckpointInOneStoreKeepsNoOtherFromBeingSwept() throws IOException {
    var forger = (RocksStore) stores.open(root.resolve("forger"));
    forger.database().write(batch -> batch.put(MetadataKeys.MARK.at(1), new byte[1]));
    Fixtures.restore(stores.open(root.resolve("hosted")), forger);
    forger.close();
    write(store, add("e", List.<Value[]>of(row("x", "y"))));

    stores.atEachStore(each -> sweep(each, 0));
    stores.atEachStore(each -> sweep(each, 100 * DAY));
    assertThat(store.oldestVersion()).isEqualTo(2);
  }

  /** The additions stay in their buckets, and the removals, being twice as many at once, spill. */
  @Test
  void removedFactsStayRemovedWhenTheirHistoryIsSwept() {
    var rows =
        IntStream.range(0, 10_000)
            .mapToObj(i -> row(i % 100 + " is an assembly", "line %04d of the bill".formatted(i)))
            .toList();
    write(store, add("e", rows.subList(0, 5000)));
    write(store, add("e", rows.subList(5000, 10_000)));
    write(store, remove("e", rows));
    sweep(store, 0);
    sweep(store, 100 * DAY);
    reopen();
    assertThat(store.oldestVersion()).isEqualTo(4);
    assertThat(read(latest(store), "e").size()).isZero();
  }

  @Test
  void aWriteThatWasNeverConfirmedDoesNotExpireTheVersionThatIsServed() {
    store.keepLogAfter(1);
    install(store, ".decl e(x: text, y: text). .decl f(x: text).");
    store.forgetOldVersions(0);
    store.forgetOldVersions(100 * DAY);
    assertThat(store.oldestVersion()).isLessThanOrEqualTo(1);

    sweep(store, 101 * DAY);
    sweep(store, 130 * DAY);
    assertThat(store.oldestVersion()).as("29 days after it was replaced").isLessThanOrEqualTo(1);
    sweep(store, 136 * DAY);
    assertThat(store.oldestVersion()).isEqualTo(2);
  }

  @Test
  void aCopyThatHasNotServedSinceItsStartForgetsNothing() {
    write(store, add("e", row("a", "b")));
    reopen();
    store.forgetOldVersions(0);
    store.forgetOldVersions(100 * DAY);
    assertThat(store.oldestVersion()).isZero();
  }

  @Test
  void aCopyThatWasAskedOnceAndNeverAgainGoesOnSweeping() {
    latest(store);
    write(store, add("e", row("a", "b")));
    sweep(store, 0);
    sweep(store, 100 * DAY);
    assertThat(store.oldestVersion()).isEqualTo(2);
  }

  @Test
  void versionsAgeByTimeInServiceWhateverTheClockSaysAfterARestartOrAtAnotherNode()
      throws IOException {
    sweep(store, 0);
    sweep(store, 10 * DAY);
    reopen();
    sweep(store, 1000 * DAY);
    sweep(store, 1010 * DAY);
    var other = (RocksStore) stores.open(root.resolve("b"));
    Fixtures.replace(other, store);
    sweep(other, 5000 * DAY);
    sweep(other, 5009 * DAY);
    assertThat(other.oldestVersion()).as("after 29 days in service").isZero();
    sweep(other, 5015 * DAY);
    assertThat(other.oldestVersion()).isEqualTo(1);
  }
}
