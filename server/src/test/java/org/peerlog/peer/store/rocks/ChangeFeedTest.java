package org.peerlog.peer.store.rocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerlog.peer.store.rocks.Fixtures.add;
import static org.peerlog.peer.store.rocks.Fixtures.at;
import static org.peerlog.peer.store.rocks.Fixtures.install;
import static org.peerlog.peer.store.rocks.Fixtures.latest;
import static org.peerlog.peer.store.rocks.Fixtures.remove;
import static org.peerlog.peer.store.rocks.Fixtures.row;
import static org.peerlog.peer.store.rocks.Fixtures.write;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.datalog.store.KeyHashes;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.store.Store;
import org.peerlog.datalog.value.Row;

/** What a snapshot says of other versions. */
class ChangeFeedTest {
  private static final String RULES = ".decl r(a: text, b: int). .index r(b). .decl s(a: text).";

  private final RocksStores stores = new RocksStores(Fixtures.SMALL);
  private final Path folder;
  private Store store;

  ChangeFeedTest(@TempDir Path folder) {
    this.folder = folder;
    this.store = stores.open(folder);
    install(store, RULES);
  }

  @AfterEach
  void close() {
    stores.close();
  }

  /** Asks in both directions, which must agree. */
  private boolean isUnchanged(long one, long other, String relation, int index, Object... key) {
    Snapshot snapshot = at(store, one);
    int hash = Snapshot.keyHash(Fixtures.indexes(snapshot, relation).get(index), row(key));
    boolean unchanged = snapshot.isUnchanged(hash, other);
    assertThat(at(store, other).isUnchanged(hash, one)).isEqualTo(unchanged);
    if (!unchanged) {
      assertThat(snapshot.isValueUnchanged(KeyHashes.valuePart(hash), other)).isFalse();
      assertThat(at(store, other).isValueUnchanged(KeyHashes.valuePart(hash), one)).isFalse();
    }
    return unchanged;
  }

  private long load(int from, int to) {
    return write(store, add("s", IntStream.range(from, to).mapToObj(i -> row("k" + i)).toList()));
  }

  @Test
  void aWriteChangesItsKeysInEveryIndexAndItsRelationAndNothingElse() {
    long before = write(store, add("r", row("x", 1), row("y", 2)));
    long after = write(store, remove("r", row("x", 1)));
    long later = write(store, add("s", row("y")));

    assertThat(isUnchanged(before, after, "r", 0, "x")).isFalse();
    assertThat(isUnchanged(before, later, "r", 0, "x", 1)).isFalse();
    assertThat(isUnchanged(before, after, "r", 1, 1)).isFalse();
    assertThat(isUnchanged(before, after, "r", 0)).isFalse();
    assertThat(isUnchanged(before, later, "r", 0, "y")).isTrue();
    assertThat(isUnchanged(before, later, "r", 1, 2)).isTrue();
    assertThat(isUnchanged(before, later, "s", 0, "x")).isTrue();
    assertThat(isUnchanged(after, later, "r", 0, "x")).isTrue();
    assertThat(isUnchanged(after, later, "r", 0)).isTrue();
  }

  @Test
  void aValueIsUnchangedUnlessSomeRelationHasWrittenItBetweenTheTwoVersions() {
    long first = write(store, add("r", row("x", 1), row("y", 2)));
    write(store, add("s", row("y")));

    assertThat(Stream.of("x", "y", "z"))
        .filteredOn(
            value ->
                latest(store)
                    .isValueUnchanged(
                        KeyHashes.valuePart(KeyHashes.ofFirstValue(Row.of(row(value)))), first))
        .containsExactly("x", "z");
  }

  @Test
  void amongLoadsAndSmallWritesNoChangeIsMissedAndFewAreImagined() {
    var random = new Random(1);
    Map<Integer, Long> lastWrites = new HashMap<>();
    long first = store.lastVersion();
    int imagined = 0;
    for (int step = 0; step < 150; step++) {
      int from = random.nextInt(5000);
      int to = from + (random.nextInt(10) == 0 ? 600 : 3);
      long last = load(from, to);
      IntStream.range(from, to).forEach(key -> lastWrites.put(key, last));
      for (int key = random.nextInt(20); key < 5000; key += 20) {
        long since = random.nextLong(first, last);
        boolean isUnchanged = isUnchanged(since, last, "s", 0, "k" + key);
        boolean isWritten = lastWrites.getOrDefault(key, 0L) > since;
        assertThat(isUnchanged && isWritten).as("k%d from %d to %d", key, since, last).isFalse();
        imagined += isUnchanged || isWritten ? 0 : 1;
      }
    }
    assertThat(imagined).as("keys that share a hash").isLessThan(50);
  }

  @Test
  void nothingIsPromisedOfAVersionThatIsNotYetWritten() {
    assertThat(latest(store).isUnchanged(0, store.lastVersion() + 1)).isFalse();
  }

  @Test
  void aBusyPeerRemembersItsLastThirtyThousandKeysAndNeverClaimsToKnowOlderOnes() {
    int asked = 0;
    int forgotten = 0;
    for (int batch = 0; batch < 200; batch++) {
      long last = load(1000 * batch, 1000 * (batch + 1));
      for (int back = 0; back <= batch; back++) {
        String key = "k" + (1000 * (batch - back) + back);
        assertThat(isUnchanged(last - back - 1, last, "s", 0, key)).isFalse();
        if (back <= 30) {
          asked++;
          forgotten += isUnchanged(last - back, last, "s", 0, key) ? 0 : 1;
        }
      }
    }
    assertThat(forgotten)
        .as("only keys that share a hash with a later one")
        .isLessThan(asked / 200);
  }

  @Test
  void aBulkLoadChangesItsKeysAndLeavesOtherRelationsKnown() {
    long before = store.lastVersion();
    long loaded = load(0, 100_000);
    long after = write(store, add("r", row("x", 1)));

    assertThat(isUnchanged(before, after, "s", 0, "k7")).isFalse();
    assertThat(isUnchanged(loaded, after, "s", 0, "k7")).isTrue();
    assertThat(isUnchanged(before, after, "r", 0, "y")).isTrue();
  }

  @Test
  void theGenerationChangesWithTheRulesAndWheneverAVersionCouldMeanOtherFacts(@TempDir Path empty)
      throws IOException {
    List<Long> generations = new ArrayList<>(List.of(latest(store).generation()));
    long early = write(store, add("s", row("x")));
    assertThat(latest(store).generation()).isEqualTo(generations.getFirst());

    install(store, RULES + " .decl t(a: text).");
    generations.add(latest(store).generation());
    generations.add(at(store, early).generation());
    store.close();
    store = stores.open(folder);
    generations.add(latest(store).generation());
    Fixtures.replace(store, stores.open(empty));
    generations.add(latest(store).generation());
    install(store, RULES);
    generations.add(latest(store).generation());

    assertThat(generations).doesNotHaveDuplicates();
  }
}
