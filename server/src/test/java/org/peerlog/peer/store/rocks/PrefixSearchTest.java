package org.peerlog.peer.store.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.datalog.language.ast.Index;
import org.peerlog.datalog.store.Reading;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.store.Store;
import org.peerlog.datalog.store.StoreSettings;
import org.peerlog.datalog.store.Write;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.load.PrefixSearch;
import org.peerlog.peer.store.rocks.database.MetadataKeys;
import org.peerlog.supply.feed.NearPrefixes;
import org.peerlog.supply.feed.Spelling;

/** A search of an index finds every name that a comparison with all of them finds. */
class PrefixSearchTest {
  private static final String RULES = ".decl use(n: int, name: text). .index use(name).";
  private static final List<String> PIECES =
      List.of(
          "0", "0", "00", "1", "7", "O", "o", "l", "A", "a", "B", "z", "-", ".", ".0", " ", "~",
          "\u007f", "Ä", "A\u0308", "ß", "SS", "\u0410", "\u200b", "０", "㎏", "KG", "𝐀", " rev B");

  private static String name(Random random) {
    var name = new StringBuilder(random.nextInt(40) == 0 ? "x".repeat(125) : "");
    for (int left = random.nextInt(7); left > 0; left--) {
      name.append(PIECES.get(random.nextInt(PIECES.size())));
    }
    return name.toString();
  }

  private static String changed(String name, Random random) {
    int[] points = name.codePoints().toArray();
    int at = random.nextInt(points.length + 1);
    if (at + 1 < points.length && random.nextInt(4) == 0) {
      int moved = points[at];
      points[at] = points[at + 1];
      points[at + 1] = moved;
      return new String(points, 0, points.length);
    }
    int end = Math.min(points.length, at + random.nextInt(2));
    return new String(points, 0, at)
        + (random.nextInt(4) == 0 ? "" : PIECES.get(random.nextInt(PIECES.size())))
        + new String(points, end, points.length - end);
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(ints = {0, 1, 2})
  void itMissesNoSpellingAndNoSlip(int seed, @TempDir Path folder) {
    var random = new Random(seed);
    List<String> names = new ArrayList<>();
    List<Value[]> rows = new ArrayList<>();
    List<Value[]> gone = new ArrayList<>();
    for (int i = 0; i < 3000; i++) {
      String name = i % 3 == 0 ? name(random) : changed(names.getLast(), random);
      names.add(name);
      for (int n = i % 100 == 0 ? 300 : 1; n > 0; n--) {
        rows.add(new Value[] {Value.of(n), Value.of(name)});
      }
      gone.add(new Value[] {Value.of(0), Value.of(changed(name, random))});
    }
    rows.addAll(gone);
    try (var stores = newStores()) {
      Store store = stores.open(folder);
      save(store, new Write.Rules(RULES));
      save(store, new Write.Facts(Map.of(), Map.of("use", rows), OptionalLong.empty()));
      save(store, new Write.Facts(Map.of("use", gone), Map.of(), OptionalLong.empty()));
      Snapshot facts = latest(store);
      int alike = 0;
      for (int i = 0; i < 400; i++) {
        String wanted = changed(names.get(random.nextInt(names.size())), random);
        alike += compare(facts, new TreeSet<>(names), wanted, /* withSlips= */ i % 2 == 0);
      }
      assertThat(alike).isGreaterThan(400);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMarkIsKnownWhetherItCameBeforeAStartOrAfter(boolean isBefore, @TempDir Path folder) {
    try (var stores = newStores()) {
      Store store = stores.open(folder);
      save(store, new Write.Rules(RULES));
      save(store, use("A-1"));
      assertThat(mayHaveASlash(store)).isFalse();
      save(store, use(isBefore ? "A/2" : "A-2"));
      assertThat(mayHaveASlash(store)).isEqualTo(isBefore);
    }
    try (var stores = newStores()) {
      Store store = stores.open(folder);
      assertThat(mayHaveASlash(store)).isEqualTo(isBefore);
      save(store, new Write.Rules(RULES + " .decl other(n: int)."));
      save(store, use("A/3"));
      assertThat(mayHaveASlash(store)).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStartReadsNoNamesForASlashUnlessAnEarlierReleaseWroteLast(
      boolean isEarlier, @TempDir Path folder) {
    try (var stores = newStores()) {
      var store = (RocksStore) stores.open(folder);
      save(store, new Write.Rules(RULES));
      save(store, use("A-1"));
      if (isEarlier) {
        byte[] plain = Progress.read(store.database()).encode();
        store.database().write(batch -> batch.put(MetadataKeys.PROGRESS.prefix(), plain));
      }
    }
    for (int start = 0; start < 2; start++) {
      try (var stores = newStores()) {
        Store store = stores.open(folder);
        var pages = new AtomicInteger();
        assertThat(mayHaveASlash(store, pages::incrementAndGet)).isFalse();
        assertThat(pages).hasValue(isEarlier && start == 0 ? 1 : 0);
        save(store, use("B-" + start));
      }
    }
  }

  private static RocksStores newStores() {
    return new RocksStores(new StoreSettings(16 << 20, false, Duration.ofDays(1), 1 << 16));
  }

  private static void save(Store store, Write write) {
    store.append(List.of(store.prepare(write, 1)));
  }

  private static Write use(String name) {
    List<Value[]> rows = List.<Value[]>of(new Value[] {Value.of(1), Value.of(name)});
    return new Write.Facts(Map.of(), Map.of("use", rows), OptionalLong.empty());
  }

  private static Snapshot latest(Store store) {
    return ((Reading.Ready) store.snapshot(store.lastVersion(), store.lastVersion())).snapshot();
  }

  private static boolean mayHaveASlash(Store store) {
    return mayHaveASlash(store, () -> {});
  }

  private static boolean mayHaveASlash(Store store, Runnable afterPage) {
    Snapshot facts = latest(store);
    Index byName =
        facts.program().indexes().stream()
            .filter(it -> it.columns().getFirst() == 1)
            .toList()
            .getFirst();
    return facts.mayHaveSlashInLead(byName, afterPage);
  }

  private static int compare(Snapshot facts, Set<String> names, String wanted, boolean withSlips) {
    var prefixes = new NearPrefixes();
    if (withSlips) {
      prefixes.addSlips(wanted);
    } else {
      prefixes.addSpellings(wanted);
    }
    List<String> found = new ArrayList<>();
    PrefixSearch.forEach(
        facts,
        facts.program().indexes().getLast(),
        prefixes::mayBegin,
        () -> {},
        name -> found.add(name.toString()));
    String skeleton = Spelling.skeleton(wanted);
    List<String> alike =
        names.stream()
            .filter(
                name ->
                    Spelling.skeleton(name).equals(skeleton)
                        || (withSlips
                            && (Spelling.isOneSlipApart(name, wanted)
                                || Spelling.isOneSwapApart(name, wanted))))
            .toList();
    assertThat(new TreeSet<>(found))
        .as(wanted)
        .hasSameSizeAs(found)
        .isEqualTo(new TreeSet<>(names.stream().filter(prefixes::mayBegin).toList()));
    assertThat(alike).as(wanted).allMatch(prefixes::mayBegin);
    return alike.size();
  }
}
