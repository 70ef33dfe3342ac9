package org.peerlog.peer.copy;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.KnownBug;
import org.peerlog.datalog.directory.LogPlace;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.store.Pin;
import org.peerlog.datalog.store.Store;
import org.peerlog.datalog.store.Write;
import org.peerlog.datalog.value.Value;

/**
 * The primary loses its data, and the replica's host rewrites a real store, with the same places.
 */
class ForgedRebuildTest {
  private static final Peer ACME = new Peer(1, Value.of("acme"), 0, 1);
  private static final Pin LATEST = new Pin.Latest();

  private final Path folder;
  private final Rack rack = new Rack(ACME);

  ForgedRebuildTest(@TempDir Path folder) {
    this.folder = folder;
    start("n0", "n1");
  }

  @AfterEach
  void stop() {
    rack.close();
  }

  @ParameterizedTest(name = "{0}; the primary has been elsewhere: {1}")
  @CsvSource({
    "more facts, false",
    "fewer facts, false",
    "other rules, false",
    "no code, false",
    "more facts, true",
    "no code, true"
  })
  void thePrimaryTakesNoOtherStateThanItWrote(String forgery, boolean hasMoved) {
    if (hasMoved) {
      for (Peer placed : List.of(new Peer(1, ACME.name(), 1, 0), ACME)) {
        rack.place(placed);
        rack.awaitPaired();
      }
    }
    write(Rack.RULES, Rack.add(0, 3));
    stopBoth();
    forge(forgery);

    start("emptied", "forged");
    assertThat(primary().status().serving()).isFalse();
    assertThat(primary().status().storedVersion()).isZero();

    rack.stop(1);
    rack.start(1, folder.resolve("n1"));
    rack.awaitPaired();
    assertThat(Rack.facts(primary(), LATEST)).containsExactly(0L, 1L, 2L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"more facts", "fewer facts", "other rules", "no code"})
  void norDoesAPrimaryOnANewMachine(String forgery) {
    write(Rack.RULES, Rack.add(0, 3));
    stopBoth();
    LogPlace end = forge(forgery);
    var moved = new Peer(1, ACME.name(), 2, 1);
    rack.signOff(moved, end);

    rack.start(1, folder.resolve("forged"));
    rack.start(2, folder.resolve("n2"));
    Copy primary = rack.copy(2, moved);
    Rack.await(() -> primary.status().paired() || primary.status().reason().contains("proof"));
    assertThat(primary.status().serving()).isFalse();
    assertThat(primary.status().storedVersion()).isZero();

    rack.stop(1);
    rack.start(1, folder.resolve("n1"));
    rack.awaitPaired();
    assertThat(Rack.facts(primary, LATEST)).containsExactly(0L, 1L, 2L);
  }

  @Test
  void norAnotherPast() {
    write(Rack.RULES, Rack.add(0, 3), Rack.add(0, 4));
    stopBoth();
    var _ = forge("another past");

    start("emptied", "forged");
    assertThat(primary().status().serving()).isFalse();
  }

  @Test
  void aPrimaryFromACopyOfItsFolderThatIsOlderThanAnyWriteTakesNoOtherState() throws IOException {
    stopBoth();
    Path early = Files.createDirectories(folder.resolve("early/home0/copies"));
    Files.copy(folder.resolve("home0/copies/acme"), early.resolve("acme"));
    start("n0", "n1");
    write(Rack.RULES, Rack.add(0, 3));
    stopBoth();
    var _ = forge("no code");

    start("early/n0", "forged");
    assertThat(primary().status().serving()).isFalse();

    rack.stop(1);
    rack.start(1, folder.resolve("n1"));
    rack.awaitPaired();
    assertThat(Rack.facts(primary(), LATEST)).containsExactly(0L, 1L, 2L);
  }

  @Test
  @KnownBug(id = "B2180", cause = "only the primary's own folder has the earlier versions' codes")
  void aPrimaryOnANewMachineTakesNoOtherPast() {
    write(Rack.RULES, Rack.add(0, 3), Rack.add(0, 4));
    stopBoth();
    LogPlace place = forge("another past");
    var moved = new Peer(1, ACME.name(), 2, 1);
    rack.signOff(moved, place);

    rack.start(1, folder.resolve("forged"));
    rack.start(2, folder.resolve("n2"));
    Copy primary = rack.copy(2, moved);
    Rack.await(() -> primary.status().paired() || primary.status().reason().contains("proof"));
    assertThat(primary.status().serving()).isFalse();
  }

  @Test
  @KnownBug(id = "B3224", cause = "the placement can't require a code that may not exist")
  void aNewPrimaryAfterANewOwnerTakesNoOtherState() {
    write(Rack.RULES, Rack.add(0, 3));
    rack.changeOwner(ACME);
    stopBoth();
    LogPlace place = forge("no code");
    var moved = new Peer(1, ACME.name(), 2, 1);
    rack.signOff(moved, place);

    rack.start(1, folder.resolve("forged"));
    rack.start(2, folder.resolve("n2"));
    Copy primary = rack.copy(2, moved);
    Rack.await(() -> primary.status().paired() || primary.status().reason().contains("proof"));
    assertThat(primary.status().serving()).isFalse();
  }

  @Test
  void whatTheOwnerHasSignedForPassesLaterRebuilds() {
    write(Rack.RULES, Rack.add(0, 3));
    stopBoth();
    forge("fewer facts");
    start("emptied", "forged");

    rack.goOn(ACME);
    write(Rack.add(9, 10));
    stopBoth();
    start("emptied again", "forged");

    assertThat(Rack.facts(primary(), LATEST)).containsExactly(0L, 1L, 9L);
  }

  @Test
  void repeatedRowsNewColumnsAndNewIndexesPassForWhatTheyAre() {
    Map<String, List<Value[]>> rows =
        Map.of("n", Stream.of(1, 1, 77).map(n -> new Value[] {Value.of(n)}).toList());
    write(
        Rack.RULES,
        Rack.add(0, 3),
        Rack.add(2, 5),
        new Write.Facts(rows, Map.of(), OptionalLong.empty()),
        new Write.Rules(".decl n(value: int, unit: text = \"each\"). .index n(unit)."),
        new Write.Facts(rows, rows, OptionalLong.empty()),
        Rack.add(4, 6));
    stopBoth();

    start("emptied", "n1");
    assertThat(primary().status().version()).isEqualTo(7);
  }

  private LogPlace forge(String forgery) {
    List<Write> writes =
        switch (forgery) {
          case "other rules" ->
              List.of(new Write.Rules(".decl n(value: int). .export n."), Rack.add(0, 3));
          case "fewer facts" -> List.of(Rack.RULES, Rack.add(0, 2));
          case "another past" -> List.of(Rack.RULES, Rack.add(0, 1), Rack.add(0, 4));
          default -> List.of(Rack.RULES, Rack.add(0, 4));
        };
    try (Store real = rack.stores.open(Copies.folderOf(folder.resolve("n1"), "acme"));
        Store forged = rack.stores.open(Copies.folderOf(folder.resolve("forged"), "acme"))) {
      long code = forgery.equals("no code") ? 0 : real.lastMac();
      for (Write write : writes) {
        forged.append(List.of(forged.prepare(write, real.epochAt(2)).withMac(code)));
      }
      forged.saveMetadata(real.metadata());
      return new LogPlace(2, real.epochAt(2));
    }
  }

  private void write(Write... writes) {
    Stream.of(writes).map(primary()::write).toList().forEach(CompletableFuture::join);
  }

  private void start(String primarysData, String replicasData) {
    rack.start(0, folder.resolve(primarysData));
    rack.start(1, folder.resolve(replicasData));
    Rack.await(() -> primary().status().paired() || primary().status().reason().contains("proof"));
  }

  private void stopBoth() {
    rack.stop(0);
    rack.stop(1);
  }

  private Copy primary() {
    return rack.copy(0, ACME);
  }
}
