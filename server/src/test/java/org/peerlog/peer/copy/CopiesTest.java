package org.peerlog.peer.copy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.peerlog.peer.copy.Rack.RULES;
import static org.peerlog.peer.copy.Rack.add;
import static org.peerlog.peer.copy.Rack.await;
import static org.peerlog.peer.copy.Rack.facts;

import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.directory.Roster;
import org.peerlog.datalog.language.error.InvalidException;
import org.peerlog.datalog.store.LossAges;
import org.peerlog.datalog.store.OpenQuery;
import org.peerlog.datalog.store.Pin;
import org.peerlog.datalog.store.QueryReader;
import org.peerlog.datalog.store.Reading;
import org.peerlog.datalog.store.Store;
import org.peerlog.datalog.store.StoreFailedException;
import org.peerlog.datalog.store.UnreadableException;
import org.peerlog.datalog.store.Write;
import org.peerlog.datalog.transport.Lane;
import org.peerlog.datalog.value.SizeLimits;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.replication.CopyState;
import org.peerlog.peer.replication.Farewell;
import org.peerlog.peer.replication.Status;
import org.peerlog.peer.replication.UnavailableException;
import org.peerlog.peer.store.rocks.LogTables;

@Tag("long")
class CopiesTest {
  private static final Peer ACME = new Peer(1, Value.of("acme"), 0, 1);
  private static final Pin LATEST = new Pin.Latest();

  private final Path folder;
  private final Rack rack = new Rack(ACME);

  CopiesTest(@TempDir Path folder) {
    this.folder = folder;
    rack.start(0, folder.resolve("n0"));
    rack.start(1, folder.resolve("n1"));
    rack.awaitPaired();
    save(RULES);
  }

  @AfterEach
  void stop() {
    rack.close();
  }

  @Test
  void aForgottenVersionStaysGoneAtACopyThatIsRebuilt() {
    save(add(0, 1));
    save(add(1, 2));
    assertThat(rack.copy(0, ACME).forget(3).join()).isEqualTo(3);
    for (int node = 0; node < 2; node++) {
      rack.stop(node);
      rack.start(node, folder.resolve("empty" + node));
      rack.awaitPaired();
      Copy copy = rack.copy(node, ACME);
      assertThat(copy.open(new Pin.AsOf(2))).isInstanceOf(Reading.VersionGone.class);
      assertThat(facts(copy, new Pin.AsOf(3))).isEqualTo(range(0, 2));
    }
  }

  @Test
  void theReplicaHearsThatALoadIsComing() {
    var expected = new AtomicInteger();
    rack.standIn = store -> Rack.before("expectLoad", expected::incrementAndGet, store);
    rack.stop(1);
    rack.start(1, folder.resolve("n1"));
    rack.awaitPaired();
    rack.copy(0, ACME).expectLoad();
    assertThat(expected).hasValue(1);
  }

  @Test
  void pipelinedWritesGetConsecutiveVersionsAndARefusalTakesNone() {
    Copy primary = rack.copy(0, ACME);
    var refused = primary.write(new Write.Rules("oops("));
    var outcomes = IntStream.range(0, 200).mapToObj(n -> primary.write(add(n, n + 1))).toList();

    assertThat(outcomes.stream().map(CompletableFuture::join)).isEqualTo(range(2, 202));
    assertThat(refused.exceptionNow()).isInstanceOf(InvalidException.class);
    assertThat(facts(rack.copy(1, ACME), LATEST)).isEqualTo(range(0, 200));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aQueryThatHasReadOneCopyGetsTheSameVersionAtTheOther(int first) {
    save(add(0, 1));
    assertThat(rack.node(first).addReader(ACME, new QueryReader(query(7)))).isEqualTo(LATEST);
    var ended = new QueryReader(query(8));
    var _ = rack.node(first).addReader(ACME, ended);
    ended.release();
    save(add(1, 2));
    save(add(2, 3));
    rack.stop(first);

    Copies other = rack.node(1 - first);
    assertThat(facts(rack.copy(1 - first, ACME), other.addReader(ACME, new QueryReader(query(7)))))
        .containsExactly(0L);
    assertThat(other.addReader(ACME, new QueryReader(query(8)))).isEqualTo(LATEST);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aQueryKeepsItsVersionThoughTheCopiesRestartInTurnAfterAWrite(int first) {
    save(add(0, 1));
    var _ = rack.node(first).addReader(ACME, new QueryReader(query(7)));
    save(add(1, 2));

    for (int node : List.of(1 - first, first, 1 - first)) {
      rack.stop(node);
      rack.start(node, folder.resolve("n" + node));
      rack.awaitPaired();
      assertThat(
              facts(
                  rack.copy(node, ACME),
                  rack.node(node).addReader(ACME, new QueryReader(query(7)))))
          .containsExactly(0L);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aQueryKeepsItsVersionThoughBothCopiesAreDownAtOnceAfterAWrite(int first) {
    save(add(0, 1));
    var _ = rack.node(first).addReader(ACME, new QueryReader(query(7)));

    for (int round = 1; round <= 2; round++) {
      save(add(round, round + 1));
      rack.stop(0);
      rack.stop(1);
      rack.start(0, folder.resolve("n0"));
      rack.start(1, folder.resolve("n1"));
      rack.awaitPaired();
    }

    for (int node = 0; node < 2; node++) {
      assertThat(
              facts(
                  rack.copy(node, ACME),
                  rack.node(node).addReader(ACME, new QueryReader(query(7)))))
          .containsExactly(0L);
    }
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "0, 1", "1, 0", "1, 1"})
  void andThoughOneOfThemComesBackOnAnEmptyDisk(int first, int wiped) {
    save(add(0, 1));
    var _ = rack.node(first).addReader(ACME, new QueryReader(query(7)));
    save(add(1, 2));
    rack.stop(0);
    rack.stop(1);
    rack.start(wiped, folder.resolve("empty"));
    rack.start(1 - wiped, folder.resolve("n" + (1 - wiped)));
    rack.awaitPaired();

    assertThat(
            facts(
                rack.copy(wiped, ACME),
                rack.node(wiped).addReader(ACME, new QueryReader(query(7)))))
        .containsExactly(0L);
  }

  @ParameterizedTest(name = "node {0} restarts, on an empty disk: {1}")
  @CsvSource({"0, false", "1, false", "0, true", "1, true"})
  void bothCopiesKnowThatARestartLostTheReadersOfOneVersion(int restarted, boolean isWiped) {
    save(add(0, 1));
    long began = System.nanoTime();
    rack.stop(restarted);
    rack.start(restarted, folder.resolve(isWiped ? "empty" : "n" + restarted));
    rack.awaitPaired();
    save(add(1, 2));

    LossAges there = rack.node(restarted).lossesBefore(ACME, 3, 5);
    LossAges atPartner = rack.node(1 - restarted).lossesBefore(ACME, 3, 5);
    long since = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - began) + 3;
    assertThat(there.ownMillis()).isLessThanOrEqualTo(since);
    assertThat(atPartner.partnersMillis()).isLessThanOrEqualTo(since);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aReaderThatOneCopyForgetsIsKnownToBothAfterTheyRestart(int first) {
    save(add(0, 1));
    var reader = new QueryReader(query(7));
    var _ = rack.node(first).addReader(ACME, reader);
    long began = System.nanoTime();
    rack.node(first).forgetReader(ACME, query(7), 2);
    reader.release();
    save(add(1, 2));
    rack.stop(0);
    rack.stop(1);
    rack.start(first, folder.resolve("n" + first));
    rack.start(1 - first, folder.resolve("n" + (1 - first)));
    rack.awaitPaired();

    LossAges there = rack.node(first).lossesBefore(ACME, 3, 5);
    LossAges atPartner = rack.node(1 - first).lossesBefore(ACME, 3, 5);
    long since = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - began) + 3;
    assertThat(there.ownMillis()).isLessThanOrEqualTo(since);
    assertThat(atPartner.partnersMillis()).isLessThanOrEqualTo(since);
  }

  @Test
  void aRestartOfBothCopiesPutsNoDoubtOnTheVersionThatTheyHad() throws InterruptedException {
    save(add(0, 1));
    Thread.sleep(1000); // Losses that are closer in time are merged.
    long began = System.nanoTime();
    rack.stop(0);
    rack.stop(1);
    rack.start(0, folder.resolve("n0"));
    rack.start(1, folder.resolve("n1"));
    rack.awaitPaired();
    long since = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - began);

    for (int node = 0; node < 2; node++) {
      assertThat(rack.node(node).lossesBefore(ACME, 2, 5).eitherMillis()).isGreaterThan(since);
    }
  }

  private static OpenQuery query(long id) {
    return new OpenQuery(id, 5, 5);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aVersionThatHadBeenReplacedByAGivenTimeGivesWayToTheLaterOne(int node) {
    save(add(0, 1));
    long before = System.currentTimeMillis();
    save(add(1, 2));
    long after = System.currentTimeMillis() + 1000;

    assertThat(facts(rack.copy(node, ACME), new Pin.NotBefore(2, before))).containsExactly(0L);
    assertThat(facts(rack.copy(node, ACME), new Pin.NotBefore(2, after))).containsExactly(0L, 1L);
  }

  /** With no write after the rules, the log fills a replica, and otherwise a checkpoint. */
  @ParameterizedTest
  @CsvSource({"0, 0", "1, 0", "0, 3", "1, 3"})
  void aRebuiltCopyKnowsWhenTheLastVersionWasServed(int wiped, int writes) {
    IntStream.range(0, writes).forEach(n -> save(add(n, n + 1)));
    long date = System.currentTimeMillis() + 100; // A store rounds its times up by so much.
    Rack.await(() -> System.currentTimeMillis() > date);
    rack.stop(wiped);
    rack.start(wiped, folder.resolve("new"));
    rack.awaitPaired();

    assertThat(count(1 - wiped, "checkpoints") > 0).isEqualTo(writes > 0 || wiped == 0);
    var reading = (Reading.Ready) rack.copy(wiped, ACME).open(new Pin.NotBefore(0, date));
    assertThat(reading.snapshot().version()).isEqualTo(1 + writes);
  }

  @Test
  void aCopyThatLackedFileDescriptorsServesAgainWithNoOperator() {
    save(add(0, 3));
    rack.stop(1);
    rack.shortOpenings.set(2);
    rack.start(1, folder.resolve("n1"));
    rack.awaitPaired();
    save(add(3, 5));
    assertThat(facts(rack.copy(1, ACME), LATEST)).isEqualTo(range(0, 5));
  }

  @Test
  void theCopiesOfAStuckNodeDoNotServeUntilItIsFree() {
    rack.node(1).setStuck(true);
    assertThat(rack.copy(1, ACME).status().state()).isEqualTo(CopyState.STOPPED);
    assertThat(rack.copy(1, ACME).open(LATEST)).isInstanceOf(Reading.Unavailable.class);
    save(add(0, 3));
    rack.node(1).setStuck(false);
    assertThat(facts(rack.copy(1, ACME), LATEST)).isEqualTo(range(0, 3));
  }

  @Test
  void smallWritesToManyPeersEachHaveTheirOwnOutcome() {
    Peer[] peers =
        IntStream.rangeClosed(1, 20)
            .mapToObj(id -> id == 1 ? ACME : new Peer(id, Value.of("p" + id), 0, 1))
            .toArray(Peer[]::new);
    rack.place(peers);
    rack.awaitPaired();
    List<Peer> ruled = List.of(peers).subList(1, peers.length - 1);
    ruled.forEach(peer -> rack.copy(0, peer).write(RULES).join());

    int rounds = 0;
    for (; rounds < 10; rounds++) {
      Write write = add(rounds, rounds + 1);
      var undeclared = rack.copy(0, peers[peers.length - 1]).write(write);
      var outcomes = ruled.stream().map(peer -> rack.copy(0, peer).write(write)).toList();
      assertThat(outcomes.stream().map(CompletableFuture::join)).containsOnly(rounds + 2L);
      assertThatThrownBy(undeclared::join).hasCauseInstanceOf(InvalidException.class);
    }
    for (Peer peer : ruled) {
      assertThat(facts(rack.copy(1, peer), LATEST)).isEqualTo(range(0, rounds));
    }
  }

  @Test
  void aWriteThatNoFrameCouldCarryIsRefusedAndStopsNothing() {
    save(new Write.Rules(".decl n(value: int). .decl note(body: text)."));
    Value[] row = {Value.of("x".repeat(SizeLimits.TEXT_BYTES))};
    var rows = Collections.nCopies(Lane.REPLICATION.mostFrameBytes() / SizeLimits.TEXT_BYTES, row);
    var huge = new Write.Facts(Map.of(), Map.of("note", rows), OptionalLong.empty());

    assertThatThrownBy(() -> save(huge)).hasCauseInstanceOf(InvalidException.class);
    assertThat(rack.copy(0, ACME).write(add(0, 1)).join()).isEqualTo(3);
  }

  @Test
  void aCopyThatRestartsAloneAnswersNothing() {
    rack.stop(1);
    assertThatThrownBy(() -> save(add(0, 1))).hasCauseInstanceOf(UnavailableException.class);
    assertThat(rack.node(0).open(ACME, LATEST)).isInstanceOf(Reading.Ready.class);

    rack.stop(0);
    rack.start(0, folder.resolve("n0"));
    await(() -> rack.copy(0, ACME).status().storedVersion() == 1);
    assertThat(rack.node(0).open(ACME, LATEST)).isInstanceOf(Reading.Unavailable.class);
  }

  @ParameterizedTest(name = "node {0}")
  @ValueSource(ints = {0, 1})
  void anEmptyDiskIsRebuiltFromACheckpointWithItsPastVersions(int wiped) {
    save(add(0, 10));
    save(add(10, 30_000));
    rack.stop(wiped);
    rack.start(wiped, folder.resolve("empty"));
    await(() -> rack.copy(wiped, ACME).status().serving());
    rack.awaitPaired();

    assertThat(count(1 - wiped, "checkpoints")).isPositive();
    assertThat(facts(rack.copy(wiped, ACME), new Pin.AsOf(2))).isEqualTo(range(0, 10));
    save(add(30_000, 30_001));
    assertThat(facts(rack.copy(wiped, ACME), LATEST)).isEqualTo(range(0, 30_001));
  }

  @Test
  void aLostMachineIsReplacedWhileTheOtherCopyGoesOnServing() {
    save(add(0, 10));
    rack.stop(0);
    rack.start(2, folder.resolve("n2"));
    var moved = new Peer(ACME.id(), ACME.name(), 2, 1);
    rack.signOff(moved, null);
    await(
        () -> {
          assertThat(rack.copy(1, moved).status().serving()).isTrue();
          return rack.copy(2, moved).status().paired();
        });

    assertThat(rack.copy(2, moved).write(add(10, 11)).join()).isEqualTo(3);
    assertThat(facts(rack.copy(2, moved), LATEST)).isEqualTo(range(0, 11));
  }

  @ParameterizedTest(name = "node {0}")
  @ValueSource(ints = {0, 1})
  void noWriteIsTakenWhileAMovedCopyMayStillServeEvenAfterRestarts(int former) {
    rack.cutOff.add(former);
    rack.start(2, folder.resolve("n2"));
    var moved = new Peer(ACME.id(), ACME.name(), former == 0 ? 2 : 0, former == 0 ? 1 : 2);
    rack.place(moved);
    for (int node : List.of(2, 1 - former)) {
      await(() -> rack.copy(2, moved).status().reason().contains("--former-is-off"));
      rack.stop(node);
      rack.start(node, folder.resolve(node == 2 ? "emptied" : "n" + node));
    }
    await(() -> rack.copy(moved.primary(), moved).status().reason().contains("--go-on-from"));
    Copy primary = rack.copy(moved.primary(), moved);
    assertThat(rack.copy(former, ACME).status().serving()).isTrue();
    // Every try is refused, but for another reason until the two have met after the last restart.
    await(
        () ->
            assertThatThrownBy(() -> primary.write(add(0, 1)).join())
                .actual()
                .toString()
                .contains("--former-is-off"));
    assertThat(primary.formersHaveStopped().join()).isFalse();

    rack.reconnect(former);
    await(() -> primary.status().paired() && primary.status().reason().isEmpty());
    assertThat(primary.write(add(0, 1)).join()).isEqualTo(2);
    assertThat(primary.formersHaveStopped().join()).isTrue();
  }

  @Test
  void bothEndsOfAHandoverKnowOfItThoughThePlacementListsNoFormerCopy() {
    rack.cutOff.add(1);
    rack.start(2, folder.resolve("n2"));
    var moved = new Peer(ACME.id(), ACME.name(), 0, 2);
    rack.place(moved);
    var now =
        new Directory(
            0, List.of(), List.of(moved), Map.of(1, "key1", 2, "key2", 3, "key3"), Map.of());
    assertThat(rack.node(2).hasHandoverWith(1, now)).isTrue();
    assertThat(rack.node(2).hasHandoverWith(3, now)).isFalse();

    rack.reconnect(1);
    assertThat(rack.node(1).hasHandoverWith(2, now)).isTrue();
    assertThat(rack.node(1).hasHandoverWith(3, now)).isFalse();
    await(() -> !rack.node(0).hasHandoverWith(1, now));
  }

  @ParameterizedTest(name = "node {0} leaves, and is off then: {1}")
  @CsvSource({"0, false", "1, false", "0, true", "1, true"})
  void aSurvivorOnAnOldDiskDoesNotServeWithoutWhatTheFormerCopyHad(int former, boolean isOff)
      throws IOException {
    int survivor = 1 - former;
    Path old = backUpInto("old");
    save(add(0, 1));
    rack.stop(survivor);
    if (isOff) {
      rack.stop(former);
    }
    var moved = new Peer(ACME.id(), ACME.name(), former == 0 ? 2 : 0, former == 0 ? 1 : 2);
    rack.place(moved);
    rack.start(2, folder.resolve("n2"));
    rack.start(survivor, old);
    Copy primary = rack.copy(moved.primary(), moved);
    if (isOff) {
      assertWaits(primary, "--former-is-off");
      rack.start(former, folder.resolve("n" + former));
    }
    assertWaits(primary, "had reached version 2");

    rack.place(ACME);
    rack.awaitPaired();
    assertThat(facts(rack.copy(survivor, ACME), LATEST)).containsExactly(0L);
  }

  @Test
  void norIfItGetsThatDiskAfterTheHandoverUnlessTheOwnerSignsTheFormerCopyOff() throws IOException {
    Path old = backUpInto("old");
    save(add(0, 1));
    var moved = new Peer(ACME.id(), ACME.name(), 0, 2);
    rack.place(moved);
    assertThat(rack.copy(0, moved).formersHaveStopped().join()).isTrue();
    rack.stop(1);
    rack.stop(0);
    rack.start(0, old);
    rack.start(2, folder.resolve("n2"));
    assertWaits(rack.copy(0, moved), "the former copy, on node n1");

    rack.signOff(moved, Rack.placeAskedFor(rack.copy(0, moved)));
    rack.awaitPaired();
    assertThat(facts(rack.copy(0, moved), LATEST)).isEmpty();
    assertThat(rack.copy(0, moved).status().version()).isGreaterThan(System.currentTimeMillis());
  }

  /** A data folder with the peer as it is now. */
  private Path backUpInto(String name) throws IOException {
    Path file = folder.resolve(name + ".zip");
    try (Backup backup = rack.copy(0, ACME).backUp()) {
      backup.writeTo(Files.newOutputStream(file));
    }
    try (Store store = rack.stores.open(Copies.folderOf(folder.resolve(name), "acme"))) {
      Backup.restore(file, store);
    }
    return folder.resolve(name);
  }

  private static void assertWaits(Copy copy, String reason) {
    await(() -> copy.status().serving() || copy.status().reason().contains(reason));
    assertThat(copy.status().serving()).isFalse();
  }

  @Test
  void aFolderThatWasGivenUpIsNotServedWhenARemovedPeerComesBackToIt() {
    var moved = new Peer(ACME.id(), ACME.name(), 0, 2);
    rack.start(2, folder.resolve("n2"));
    rack.place(moved);
    Copy primary = rack.copy(0, moved);
    rack.awaitPaired();
    await(() -> primary.status().reason().isEmpty());
    assertThat(primary.write(add(0, 1)).join()).isEqualTo(2);

    rack.place();
    var back = new Peer(ACME.id() + 1, ACME.name(), 1, 3);
    rack.signOff(back, null);
    rack.start(3, folder.resolve("n3"));
    assertWaits(rack.copy(1, back), "had reached version 2");
  }

  @Test
  void aNodeThatHasLeftRemembersThatPlacementThoughTheAuthorityLosesIt() throws IOException {
    var moved = new Peer(ACME.id(), ACME.name(), 0, 2);
    rack.start(2, folder.resolve("n2"));
    rack.place(moved);
    rack.awaitPaired();
    assertThat(rack.copy(0, moved).write(add(0, 1)).join()).isEqualTo(2);
    List.of(0, 1, 2).forEach(rack::stop);
    Files.delete(folder.resolve("home0/copies/acme"));

    rack.loseLastPlacement(ACME);
    rack.place(ACME);
    rack.start(0, folder.resolve("emptied"));
    rack.start(1, folder.resolve("n1"));
    assertWaits(rack.copy(0, ACME), "the directory does not say who has held the peer");
  }

  @Test
  void aRemovedPeerDoesNotComeBackOnABackupWithoutWhatItsFormerCopyHad() throws IOException {
    Path old = backUpInto("old");
    save(add(0, 1));
    rack.place();
    var back = new Peer(ACME.id() + 1, ACME.name(), 2, 3);
    rack.place(back);
    rack.start(2, old);
    rack.start(3, folder.resolve("n3"));
    assertWaits(rack.copy(2, back), "had reached version 2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRemovedPeerComesBackOnTheWordOfADismissedNodeIfItHasWhatThatNodeHad(boolean isDiskOld)
      throws IOException {
    Path old = backUpInto("old");
    save(add(0, 1));
    rack.place();
    rack.cutOff.add(1);
    rack.stop(0);
    var back = new Peer(ACME.id() + 1, ACME.name(), 0, 2);
    rack.readmit(back, 1);
    rack.start(0, isDiskOld ? old : folder.resolve("n0"));
    rack.start(2, folder.resolve("n2"));
    assertWaits(rack.copy(0, back), "--former-is-off");

    await(
        () -> {
          rack.node(0).departed("key1", farewellOf(1));
          Status status = rack.copy(0, back).status();
          return status.serving() || status.reason().contains("had reached");
        });
    if (isDiskOld) {
      assertWaits(rack.copy(0, back), "had reached version 2");
    } else {
      rack.awaitPaired();
      assertThat(rack.copy(0, back).write(add(1, 2)).join()).isEqualTo(3);
    }
  }

  @Test
  void aDismissedNodeThatHasLostAPeersFactsIsNoWitnessOfThem() {
    rack.place();
    assertThat(farewellOf(1).answerFor("acme", 0).stamp()).isNotEqualTo(Roster.NO_STAMP);
    rack.stop(1);
    rack.start(1, folder.resolve("emptied"));
    assertThat(farewellOf(1).answerFor("acme", 0).stamp()).isEqualTo(Roster.NO_STAMP);
  }

  private Farewell farewellOf(int node) {
    Rack.await(() -> rack.node(node).farewell().encode().length > 0);
    return Farewell.decode(rack.node(node).farewell().encode());
  }

  @Test
  void aRemovedPeerThatComesBackWithItsFactsWaitsForTheCopyThatItLeftBehind() {
    rack.cutOff.add(1);
    rack.stop(0);
    var back = new Peer(ACME.id() + 1, ACME.name(), 0, 2);
    rack.place(back);
    rack.start(0, folder.resolve("n0"));
    rack.start(2, folder.resolve("n2"));
    Copy primary = rack.copy(0, back);
    assertWaits(primary, "--former-is-off");
    assertThatThrownBy(() -> primary.write(add(0, 1)).join())
        .hasMessageContaining("--former-is-off");

    rack.signOff(back, Rack.placeAskedFor(primary));
    await(() -> primary.status().paired() && primary.status().reason().isEmpty());
    assertThat(primary.write(add(0, 1)).join()).isGreaterThan(System.currentTimeMillis());
  }

  @Test
  void aRemovedPeerThatBeginsAfreshOnTwoNewNodesWaitsForItsFormerCopies() {
    rack.cutOff.addAll(List.of(0, 1));
    var back = new Peer(ACME.id() + 1, ACME.name(), 2, 3);
    rack.place(back);
    rack.start(2, folder.resolve("n2"));
    rack.start(3, folder.resolve("n3"));
    Copy primary = rack.copy(2, back);
    await(() -> primary.status().state() == CopyState.CONFLICT);
    Write afresh = Write.Rules.afresh(".decl n(value: int).");
    assertThatThrownBy(() -> primary.write(afresh).join()).hasMessageContaining("--former-is-off");

    rack.reconnect(0);
    rack.reconnect(1);
    await(() -> primary.status().state() == CopyState.CONFLICT);
    assertThat(primary.write(afresh).join()).isGreaterThan(System.currentTimeMillis());
  }

  @Test
  void twoNewCopiesOfAPeerThatHasBeenElsewhereDoNotPassForANewPeer() {
    var moved = new Peer(ACME.id(), ACME.name(), 2, 3);
    rack.signOff(moved, null);
    rack.start(2, folder.resolve("n2"));
    rack.start(3, folder.resolve("n3"));
    assertEndsInConflict(2);
  }

  @Test
  void norDoTwoEmptiedDisksEvenIfTheNodesRecordsAreDamagedToo() throws IOException {
    for (int node = 0; node < 2; node++) {
      rack.stop(node);
      Path record = folder.resolve("home" + node + "/copies/acme");
      Files.writeString(record, Files.readString(record).replaceFirst("WRITTEN", "UNWRITTEN"));
    }
    rack.start(0, folder.resolve("emptied0"));
    rack.start(1, folder.resolve("emptied1"));
    assertEndsInConflict(0);
  }

  @ParameterizedTest(name = "node {0}")
  @ValueSource(ints = {0, 1})
  void aCopyKilledJustAfterAWriteKnowsOfItThoughItsLogLosesIt(int node) throws IOException {
    save(add(0, 1));
    Path running = Copies.folderOf(folder.resolve("n" + node), "acme");
    byte[] metadata = Files.readAllBytes(running.resolve("metadata"));
    Path log;
    try (Stream<Path> files = Files.list(running.resolve("db"))) {
      log = files.filter(file -> file.toString().endsWith(".log")).sorted().toList().getLast();
    }
    byte[] earlierLog = Files.readAllBytes(log);
    save(add(1, 2));
    rack.stop(0);
    rack.stop(1);
    Files.write(running.resolve("metadata"), metadata); // A killed process saves nothing more.
    Files.write(log, earlierLog);

    rack.start(node, folder.resolve("n" + node));
    rack.start(1 - node, folder.resolve("emptied"));
    Copy copy = rack.copy(node, ACME);
    await(() -> copy.status().serving() || copy.status().state() == CopyState.CONFLICT);
    assertThat(copy.status().reason()).contains("had reached version 3");

    rack.stop(node);
    Files.delete(running.resolve("metadata")); // The operator accepts the loss.
    for (int start = 0; start < 2; start++) {
      rack.start(node, folder.resolve("n" + node));
      if (start == 0) {
        rack.goOn(ACME);
      }
      rack.awaitPaired();
      assertThat(facts(rack.copy(node, ACME), LATEST)).containsExactly(0L);
      rack.stop(node);
    }
  }

  private void assertEndsInConflict(int node) {
    Copy copy = rack.copy(node, ACME);
    await(() -> copy.status().serving() || copy.status().state() == CopyState.CONFLICT);
    assertThat(copy.status().reason()).contains("this peer is not new");
  }

  @Test
  void aCopyThatTheDirectoryMovesAwayStopsAnswering() {
    Copy old = rack.copy(1, ACME);
    rack.place(new Peer(ACME.id(), ACME.name(), 0, 2));
    assertThat(rack.node(1).open(ACME, LATEST)).isInstanceOf(Reading.Unavailable.class);
    await(() -> old.status().state() == CopyState.STOPPED);
    assertThatThrownBy(() -> old.write(add(0, 1)).join())
        .hasCauseInstanceOf(UnavailableException.class);
  }

  /** The administrator can show two nodes different directories. */
  @Test
  void anotherPeerThatHasTheSameNumberAtThePartnersNodeIsGivenNothing() {
    save(add(0, 10));
    var thief = new Peer(ACME.id(), Value.of("thief"), 0, 1);
    rack.node(1).follow(new Directory(2, List.of(), List.of()));
    double rejected = count(0, "rejected.frames");
    rack.node(1).follow(new Directory(3, List.of(), List.of(thief)));
    await(() -> count(0, "rejected.frames") > rejected || rack.copy(1, thief).status().serving());
    assertThat(rack.copy(1, thief).status().storedVersion()).isZero();
  }

  @Test
  void onlyThePartnerIsHeardAndNonsenseIsDropped() {
    byte[] knock = {4, 'a', 'c', 'm', 'e', 0, 0, 0, 0, 0, 0, 0, 0, 1};
    double reconciliations = count(0, "meetings");
    double rejected = count(0, "rejected.frames");
    rack.node(0).received(2, knock);
    rack.node(0).received(1, new byte[0]);
    rack.node(0).received(1, new byte[] {4, 'a', 'c', 'm', 'e', 2, 3});
    rack.node(0).received(1, new byte[] {99});
    save(add(0, 1));
    assertThat(count(0, "rejected.frames")).isEqualTo(rejected + 4);
    assertThat(count(0, "meetings")).isEqualTo(reconciliations);

    rack.node(0).received(1, knock);
    await(() -> count(0, "meetings") > reconciliations);
  }

  @Test
  void aStoreThatWillNotOpenStopsItsCopyAndSaysWhatToDo() throws IOException {
    rack.stop(1);
    Files.writeString(folderOf(1).resolve("FORMAT"), "peerlog store format 99\n");
    rack.start(1, folder.resolve("n1"));
    await(() -> rack.copy(1, ACME).status().state() == CopyState.STOPPED);
    assertThat(rack.copy(1, ACME).status().reason()).contains("run the version that wrote it");
  }

  @ParameterizedTest(name = "node {0}")
  @ValueSource(ints = {0, 1})
  void aCopyWithAnyFileDamagedIsRebuiltWithNoOperator(int node) throws IOException {
    long facts = 0;
    for (String kind :
        List.of("FORMAT", "metadata", "CURRENT", "MANIFEST.*", ".*[.]sst", ".*[.]log")) {
      for (String damage : List.of("flipped", "cut short", "deleted")) {
        save(add(facts, facts + 100));
        rack.copy(node, ACME).backUp().close(); // It leaves a table.
        save(add(facts + 100, facts + 200));
        facts += 200;
        rack.stop(1 - node); // So that an epoch begins after the last write.
        rack.start(1 - node, folder.resolve("n" + (1 - node)));
        rack.awaitPaired();

        rack.stop(node);
        damage(folderOf(node), kind, damage);
        rack.start(node, folder.resolve("n" + node));
        List<Long> expected = range(0, facts);
        await(() -> holds(node, expected));
        rack.awaitPaired();
      }
    }
  }

  @Test
  void damageThatAQueryFindsIsMendedWhileTheOtherCopyServes() throws IOException {
    save(add(0, 30_000));
    rack.copy(0, ACME).backUp().close();
    damage(folderOf(0), ".*[.]sst", "flipped");
    assertThat(holds(0, range(0, 30_000))).isFalse();
    await(() -> holds(1, range(0, 30_000)) && holds(0, range(0, 30_000)));
    assertThat(count(0, "rebuilds")).isEqualTo(1);
  }

  @Test
  void theOnlyCopyKeepsItsFactsThoughAMergeIsTheFirstToMeetDamageToItsLog() throws IOException {
    save(add(0, 5000));
    rack.stop(1);
    LogTables.damageAndMerge(Objects.requireNonNull(rack.opened.get(folderOf(0))));
    assertAnEmptyPartnerGetsEveryFact();
  }

  @Test
  void theOnlyCopyKeepsItsFactsThoughAMergeFailsOnALogThatIsBeingDropped() throws IOException {
    save(add(0, 5000));
    rack.stop(1);
    LogTables.failOnADroppedLog(Objects.requireNonNull(rack.opened.get(folderOf(0))));
    assertAnEmptyPartnerGetsEveryFact();
  }

  @ParameterizedTest
  @EnumSource
  void theOnlyCopyKeepsItsFactsThoughATableOfItsLogCannotBeOpened(LogTables.Ruin ruin)
      throws IOException {
    save(add(0, 4000));
    Path table = LogTables.of(Objects.requireNonNull(rack.opened.get(folderOf(0)))).getFirst();
    save(add(4000, 5000)); // These are only in the write-ahead log.
    rack.stop(1);
    rack.stop(0);
    ruin.strike(table);
    rack.start(0, folder.resolve("n0"));
    assertAnEmptyPartnerGetsEveryFact();
  }

  private void assertAnEmptyPartnerGetsEveryFact() {
    rack.start(1, folder.resolve("empty"));

    Copy replica = rack.copy(1, ACME);
    await(() -> replica.status().paired() || replica.status().state() == CopyState.CONFLICT);
    assertThat(replica.status().state()).isNotEqualTo(CopyState.CONFLICT);
    rack.awaitPaired();
    save(add(5000, 5001));
    assertThat(facts(replica, LATEST)).isEqualTo(range(0, 5001));
    assertThat(folderOf(0).resolve("damaged")).doesNotExist();
  }

  /** An append of rules takes as long as their indexes take to build. These never end. */
  @Test
  void aPeerTakesWritesWhileManyOthersOnItsNodesBuildIndexes() throws Exception {
    var built = new CountDownLatch(1);
    var building = new CountDownLatch(16);
    rack.standIn =
        store ->
            Rack.beforeAppends(
                () -> {
                  building.countDown();
                  built.await();
                },
                store);
    Peer[] peers =
        IntStream.rangeClosed(1, 21)
            .mapToObj(id -> id == 1 ? ACME : new Peer(id, Value.of("p" + id), 0, 1))
            .toArray(Peer[]::new);
    rack.place(peers);
    rack.awaitPaired();
    try {
      for (Peer peer : List.of(peers).subList(1, peers.length)) {
        var _ = rack.copy(0, peer).write(RULES);
      }
      building.await();
      assertThat(rack.copy(0, ACME).write(add(0, 1)).get(30, TimeUnit.SECONDS)).isEqualTo(2);
    } finally {
      built.countDown();
    }
  }

  @Test
  void twoCorruptStoresAreKeptAndDoNotServeAsANewPeer() throws IOException {
    save(add(0, 10));
    for (int node = 0; node < 2; node++) {
      rack.stop(node);
      damage(folderOf(node), "CURRENT", "flipped");
    }
    rack.start(0, folder.resolve("n0"));
    rack.start(1, folder.resolve("n1"));
    for (int node : List.of(0, 1)) {
      await(() -> rack.copy(node, ACME).status().state() == CopyState.CONFLICT);
      assertThat(folderOf(node).resolve("damaged")).isNotEmptyDirectory();
    }
  }

  @Test
  void aDiskThatIsDamagedAgainAndAgainIsNotRebuiltForEver() {
    save(add(0, 5000));
    Copy copy = rack.copy(1, ACME);
    await(
        () -> {
          try (Backup backup = copy.backUp()) {
            damage(folderOf(1), ".*[.]sst", "flipped");
            backup.writeTo(OutputStream.nullOutputStream());
          } catch (IOException | StoreFailedException | UnavailableException _) {
            // The backup or a merge has found the damage, or the rebuild is not over.
          }
          return count(1, "rebuilds") > 10 || copy.status().reason().contains("replace the disk");
        });
    assertThat(count(1, "rebuilds")).isEqualTo(10);
    assertThat(holds(0, range(0, 5000))).isTrue();
  }

  /** The damage that goes away stands for a read error that passes. */
  @Test
  void storesThatWereSetAsideComeBackAtARestartOnceTheyCanBeRead() throws IOException {
    save(add(0, 10));
    for (boolean isBroken : List.of(true, false)) {
      for (int node = 0; node < 2; node++) {
        rack.stop(node);
        Path current = folderOf(node).resolve(isBroken ? "db/CURRENT" : "damaged/CURRENT");
        byte[] bytes = Files.readAllBytes(current);
        bytes[0] ^= 1;
        Files.write(current, bytes);
      }
      rack.start(0, folder.resolve("n0"));
      rack.start(1, folder.resolve("n1"));
      Copy primary = rack.copy(0, ACME);
      await(() -> primary.status().serving() || primary.status().state() == CopyState.CONFLICT);
      assertThat(primary.status().serving()).isEqualTo(!isBroken);
    }
    rack.awaitPaired();
    save(add(10, 11));
    assertThat(facts(rack.copy(1, ACME), LATEST)).isEqualTo(range(0, 11));
  }

  /** False if the copy does not answer. If it does, it must have just these facts. */
  private boolean holds(int node, List<Long> expected) {
    try {
      List<Long> found = facts(rack.copy(node, ACME), LATEST);
      assertThat(found).isEqualTo(expected);
      return true;
    } catch (UnreadableException _) {
      return false;
    }
  }

  private static void damage(Path copy, String names, String how) throws IOException {
    List<Path> files;
    try (Stream<Path> own = Files.list(copy);
        Stream<Path> database = Files.list(copy.resolve("db"))) {
      files =
          Stream.concat(own, database)
              .filter(file -> file.getFileName().toString().matches(names))
              .filter(file -> file.toFile().length() > 0)
              .toList();
    }
    assertThat(files).as(names).isNotEmpty();
    for (Path file : files) {
      try (var bytes = new RandomAccessFile(file.toFile(), "rw")) {
        long middle = bytes.length() / 2;
        switch (how) {
          case "flipped" -> {
            bytes.seek(middle);
            int sound = bytes.read();
            bytes.seek(middle);
            bytes.write(sound ^ 1);
          }
          case "cut short" -> bytes.setLength(middle);
          default -> Files.delete(file);
        }
      }
    }
  }

  private Path folderOf(int node) {
    return Copies.folderOf(folder.resolve("n" + node), "acme");
  }

  private void save(Write write) {
    rack.copy(0, ACME).write(write).join();
  }

  private double count(int node, String name) {
    return rack.meters(node).counter("peerlog.replication." + name).count();
  }

  private static List<Long> range(long from, long to) {
    return LongStream.range(from, to).boxed().toList();
  }
}
