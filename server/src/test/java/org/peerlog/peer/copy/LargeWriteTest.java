package org.peerlog.peer.copy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.fairness.Asker;
import org.peerlog.datalog.memory.MemoryBudget;
import org.peerlog.datalog.store.Pin;
import org.peerlog.datalog.store.Reading;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.store.StaleException;
import org.peerlog.datalog.store.Write;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.replication.UnavailableException;
import org.peerlog.peer.store.load.LoadLimits;
import org.peerlog.peer.store.load.Section;
import org.peerlog.peer.store.load.Staging;

/** A write in parts between two real copies. It replaces the numbers 0 to 9 by 5 to 1,999. */
class LargeWriteTest {
  private static final Peer ACME = new Peer(1, Value.of("acme"), 0, 1);
  private static final Pin LATEST = new Pin.Latest();
  private static final LoadLimits TINY = new LoadLimits(1 << 20, 8, 10 << 10, 10 << 10);
  private static final List<Long> OLD = numbers(0, 10);
  private static final List<Long> NEW = numbers(5, 2000);

  private final Path folder;
  private final Rack rack = new Rack(ACME);
  private final Staging staging;

  LargeWriteTest(@TempDir Path folder) {
    this.folder = folder;
    rack.start(0, folder.resolve("n0"));
    rack.start(1, folder.resolve("n1"));
    rack.awaitPaired();
    var _ = primary().write(Rack.RULES).join();
    var _ = primary().write(Rack.add(0, 10)).join();
    var memory = new MemoryBudget(16 << 20).open(new Asker(1, "loader"));
    staging = new Staging(latest().program(), folder, memory, TINY, () -> {});
    staging.begin(new Section("n", Section.Mode.REPLACE));
    NEW.forEach(n -> staging.add(new Value[] {Value.of(n)}, n));
  }

  @AfterEach
  void stop() {
    rack.close();
    staging.close();
  }

  @Test
  void readersSeeTheOldFactsUntilTheLastPartAndLaterWritesFollowIt() {
    List<List<Long>> seen = new ArrayList<>();
    List<CompletableFuture<Long>> later = new ArrayList<>();
    IntConsumer onPart =
        index -> {
          seen.add(Rack.facts(primary(), LATEST));
          seen.add(Rack.facts(rack.copy(1, ACME), LATEST));
          if (index == 3) {
            later.add(primary().write(Rack.add(2000, 2001)));
          }
        };
    assertThat(primary().write(difference(onPart)).join()).isEqualTo(3);
    assertThat(later.getFirst().join()).isEqualTo(4);
    assertThat(seen).hasSizeGreaterThan(20).containsOnly(OLD);
    assertBothHold(new Pin.AsOf(2), OLD);
    assertBothHold(new Pin.AsOf(3), NEW);
    assertBothHold(LATEST, numbers(5, 2001));
  }

  @Test
  void anEmptiedPrimaryKnowsItsLargeWriteAgain() {
    var _ = primary().write(difference(_ -> {})).join();
    rack.stop(0);
    rack.start(0, folder.resolve("emptied"));

    Rack.await(() -> primary().status().paired() || primary().status().reason().contains("proof"));
    assertBothHold(LATEST, NEW);
  }

  @Test
  void aFileThatCannotBeReadToItsEndChangesNothingAndStopsNoCopy() {
    IntConsumer onPart =
        index -> {
          if (index == 12) {
            throw new UncheckedIOException(new IOException("a bad sector"));
          }
        };
    assertThatThrownBy(primary().write(difference(onPart))::join)
        .hasCauseInstanceOf(UnavailableException.class);
    rack.awaitPaired();
    assertThat(primary().write(Rack.add(10, 11)).join()).isEqualTo(3);
    assertBothHold(LATEST, numbers(0, 11));
  }

  @Test
  void aReplicaThatHasEveryPartButMissesTheEntryIsFilledFromThePrimary() {
    rack.stop(0);
    rack.standIn = store -> Rack.beforeAppends(() -> rack.cutOff.add(1), store);
    rack.start(0, folder.resolve("n0"));
    rack.awaitPaired();
    rack.standIn = store -> store;
    CompletableFuture<Long> outcome = primary().write(difference(_ -> {}));
    Rack.await(() -> primary().status().storedVersion() == 3);
    rack.stop(0);
    assertThat(outcome).isCompletedExceptionally();
    assertThat(Rack.facts(rack.copy(1, ACME), LATEST)).isEqualTo(OLD);
    rack.reconnect(1);
    rack.start(0, folder.resolve("n0"));
    rack.awaitPaired();
    assertBothHold(LATEST, NEW);
    assertBothHold(new Pin.AsOf(2), OLD);
  }

  @Test
  void aHoldLetsAStaleDifferenceBeRedoneWhileOtherRelationsAreWritten() throws Exception {
    var _ = primary().write(new Write.Rules(".decl n(value: int). .decl other(x: int).")).join();
    Write stale = difference(_ -> {});
    var _ = primary().write(Rack.add(-1, 0)).join();
    assertThatThrownBy(primary().write(stale)::join).hasCauseInstanceOf(StaleException.class);

    CompletableFuture<Long> underWay = primary().write(Rack.add(-2, -1));
    CompletableFuture<Long> held;
    try (WriteHold hold = primary().holdWrites(Set.of("n"))) {
      assertThat(underWay).isCompletedWithValue(5L);
      held = primary().write(Rack.add(2000, 2001));
      Write fresh = difference(_ -> {});
      var other = Map.of("other", List.<Value[]>of(new Value[] {Value.of(1)}));
      assertThat(primary().write(new Write.Facts(Map.of(), other, OptionalLong.empty())).join())
          .isEqualTo(6);
      assertThat(hold.write(fresh).join()).isEqualTo(7);
      assertThat(held).isNotDone();
    }
    assertThat(held.join()).isEqualTo(8);
    assertBothHold(LATEST, numbers(5, 2001));
  }

  /**
   * @param onPart runs on the primary's thread, before it reads the part with that index
   */
  private Write difference(IntConsumer onPart) {
    Write.Difference write =
        staging.compareWith(latest(), _ -> {}).toWrite(OptionalLong.empty(), _ -> {});
    var parts =
        new Iterator<byte[]>() {
          private int index;

          @Override
          public boolean hasNext() {
            return write.parts().hasNext();
          }

          @Override
          public byte[] next() {
            onPart.accept(index++);
            return write.parts().next();
          }
        };
    return new Write.Difference(
        write.basis(), write.readAs(), write.ifVersion(), write.entry(), parts);
  }

  private void assertBothHold(Pin pin, List<Long> facts) {
    assertThat(Rack.facts(primary(), pin)).isEqualTo(facts);
    assertThat(Rack.facts(rack.copy(1, ACME), pin)).isEqualTo(facts);
  }

  private Copy primary() {
    return rack.copy(0, ACME);
  }

  private Snapshot latest() {
    return ((Reading.Ready) primary().open(LATEST)).snapshot();
  }

  private static List<Long> numbers(long from, long to) {
    return LongStream.range(from, to).boxed().toList();
  }
}
