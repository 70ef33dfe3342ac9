package org.peerlog.datalog.engine.evaluation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.api.EngineLimits;
import org.peerlog.datalog.engine.wire.WalkEntry;
import org.peerlog.datalog.fairness.Asker;
import org.peerlog.datalog.memory.MemoryBudget;
import org.peerlog.datalog.plan.Adornment;
import org.peerlog.datalog.plan.Evidence;
import org.peerlog.datalog.plan.Goal;
import org.peerlog.datalog.plan.compiler.Planner;
import org.peerlog.datalog.store.Reading;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.store.Store;
import org.peerlog.datalog.store.StoreSettings;
import org.peerlog.datalog.store.Write;
import org.peerlog.datalog.value.Date;
import org.peerlog.datalog.value.Dates;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.rocks.RocksStores;

/** Records over a real store, whose writes and change feed they must follow. */
class RecordFinderTest {
  private static final String RULES =
      """
      .decl certificate(part: text, standard: text).
      .decl revoked(part: text).
      .decl withdrawn(standard: text).
      .decl next(old: text, new: text).
      valid(P, S) :- certificate(P, S), not revoked(P), not has_withdrawn(P).
      has_withdrawn(P) :- certificate(P, S), withdrawn(S).
      current(P, S) :- certificate(P, S), not withdrawn(S).
      later(P, Q) :- next(P, Q).
      later(P, R) :- next(P, Q), later(Q, R).
      .mode total(+, ?).
      total(_P, N) :- N = count { Q : certificate(Q, _) }.
      """;

  private final ExpansionCache cache = new ExpansionCache(1 << 20, 1);
  private final Workspace workspace = new Workspace(cache);
  private final RocksStores stores =
      new RocksStores(new StoreSettings(64 << 20, true, Duration.ofDays(30), 1 << 20));
  private final Store store;

  RecordFinderTest(@TempDir Path folder) {
    store = stores.open(folder);
    write(new Write.Rules(RULES));
    add("certificate", "bolt", "ISO");
  }

  @AfterEach
  void close() {
    store.close();
    stores.close();
  }

  @Test
  void aRecordCountsTheSameFactsWhenItIsMadeAndWhenItIsRemembered() {
    for (int asking = 0; asking < 2; asking++) {
      PeerContext query = query(store.lastVersion());
      assertThat(answers(query, "valid", "bolt")).containsExactly("[ISO]");
      assertThat(query.takeWork().factsRead()).isEqualTo(1);
    }
    assertThat(cache.misses.sum()).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"revoked, bolt", "withdrawn, ISO"})
  void theFirstFactOfAnEmptyRelationSpoilsARecordButNotForOlderVersions(
      String relation, String fact) {
    long before = store.lastVersion();
    assertThat(answers(query(before), "valid", "bolt")).containsExactly("[ISO]");
    add(relation, fact);

    assertThat(answers(query(before + 1), "valid", "bolt")).isEmpty();
    assertThat(answers(query(before), "valid", "bolt")).containsExactly("[ISO]");
    assertThat(answers(query(before + 1), "valid", "bolt")).isEmpty();
  }

  @Test
  void aRelationThatIsEmptyNowStillHasItsFactsAtAnOlderVersion() {
    add("revoked", "bolt");
    write(new Write.Facts(Map.of("revoked", fact("bolt")), Map.of(), OptionalLong.empty()));

    assertThat(answers(query(store.lastVersion()), "valid", "bolt")).containsExactly("[ISO]");
    assertThat(answers(query(store.lastVersion() - 1), "valid", "bolt")).isEmpty();
  }

  /** The change feed keeps the keys of a small write, and forgets those of a large one. */
  @ParameterizedTest
  @ValueSource(ints = {0, 100_000})
  void aWriteOfItsOwnPartSpoilsARecordWhateverElseItWrites(int otherParts) {
    assertThat(answers(query(store.lastVersion()), "valid", "bolt")).containsExactly("[ISO]");
    List<Value[]> facts = new ArrayList<>(fact("bolt", "DIN"));
    for (int i = 0; i < otherParts; i++) {
      facts.addAll(fact("part " + i, "ISO"));
    }
    write(new Write.Facts(Map.of(), Map.of("certificate", facts), OptionalLong.empty()));

    assertThat(answers(query(store.lastVersion()), "valid", "bolt"))
        .containsExactlyInAnyOrder("[ISO]", "[DIN]");
  }

  @Test
  void aShortListHasItsOwnFactsAtVersionsBeforeAndAfterTheOneThatWasSurveyed() {
    add("revoked", "bolt");
    write(
        new Write.Facts(
            Map.of("revoked", fact("bolt")), Map.of("revoked", fact("nut")), OptionalLong.empty()));
    long surveyed = store.lastVersion();
    assertThat(answers(query(surveyed), "valid", "bolt")).containsExactly("[ISO]");

    assertThat(answers(query(surveyed - 1), "valid", "bolt")).isEmpty();
    add("revoked", "bolt");
    assertThat(answers(query(surveyed + 1), "valid", "bolt")).isEmpty();
  }

  @Test
  void aWriteOfAnotherPartLeavesARecordInUse() {
    var _ = answers(query(store.lastVersion()), "valid", "bolt");
    add("certificate", "nut", "ISO");

    assertThat(answers(query(store.lastVersion()), "valid", "bolt")).containsExactly("[ISO]");
    assertThat(cache.misses.sum()).isEqualTo(1);
  }

  @Test
  void aWriteSpoilsARecordThatTookACostlyCallFromAnotherSubgoal() {
    for (int i = 1; i < 100; i++) {
      add("certificate", "part " + i, "ISO");
    }
    PeerContext first = query(store.lastVersion());
    assertThat(answers(first, "total", "bolt")).containsExactly("[100]");
    assertThat(answers(first, "total", "nut")).containsExactly("[100]");
    assertThat(first.takeWork().factsRead()).isEqualTo(100);
    add("certificate", "washer", "ISO");

    assertThat(answers(query(store.lastVersion()), "total", "nut")).containsExactly("[101]");
  }

  @Test
  void recursionTooDeepForTheStackIsLeftToTheTables() {
    List<Value[]> chain = new ArrayList<>();
    for (int i = 0; i < 5000; i++) {
      chain.addAll(fact("r" + i, "r" + (i + 1)));
    }
    write(new Write.Facts(Map.of(), Map.of("next", chain), OptionalLong.empty()));

    assertThat(record(query(store.lastVersion()), "later", "r0").answers()).isNull();
    assertThat(answers(query(store.lastVersion()), "later", "r4980")).hasSize(20);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "on(P, D) :- due(P, D), D >= today.",
        "on(P, D) :- due(P, D), today > D.",
        "on(P, D) :- due(P, D), D != today.",
        "on(P, 1) :- due(P, today).",
        "on(P, 1) :- due(P, _), not due(P, today).",
        "on(P, today) :- due(P, _).",
        "on(P, D) :- due(P, D), D < today + 3.",
        "on(P, N) :- due(P, D), N = D - today.",
        "on(P, 1) :- due(P, _), today < 1970-01-15.",
        "on(P, N) :- due(P, _), N = count { D : due(P, D), D <= today }.",
        "on(P, D) :- due(P, D), before(D, today). .mode before(+, +). before(A, B) :- A < B.",
        ".mode on(+, ?). on(_P, N) :- N = count { Q, D : due(Q, D), D < today }."
      })
  void aRememberedRecordIsWhatThatDayWouldMake(String rules) {
    var random = new SplittableRandom(rules.hashCode());
    write(new Write.Rules(RULES + ".decl due(part: text, day: date). " + rules));
    List<Value[]> facts = new ArrayList<>();
    for (int i = 0; i < 90; i++) {
      facts.add(new Value[] {Value.of("p" + i / 2), day(random.nextInt(30))});
    }
    write(new Write.Facts(Map.of(), Map.of("due", facts), OptionalLong.empty()));

    for (int asking = 0; asking < 300; asking++) {
      Date today = day(random.nextInt(32));
      PeerContext remembering = query(store.lastVersion(), today, workspace);
      PeerContext fresh =
          query(store.lastVersion(), today, new Workspace(new ExpansionCache(1 << 12, 1)));
      for (int left = 3; left > 0; left--) {
        String part = "p" + random.nextInt(6);
        assertThat(answers(remembering, "on", part)).isEqualTo(answers(fresh, "on", part));
      }
    }
  }

  @Test
  void aRecordOutlastsMidnightUntilADateThatItWasComparedWith() {
    write(new Write.Rules(RULES + "on(P, ok) :- certificate(P, _), today <= 1970-01-11."));
    for (int today = 0; today < 20; today++) {
      PeerContext query = query(store.lastVersion(), day(today), workspace);
      assertThat(answers(query, "valid", "bolt")).hasSize(1);
      assertThat(answers(query, "on", "bolt")).hasSize(today <= 10 ? 1 : 0);
    }

    assertThat(cache.misses.sum()).as("one, and before, on and after that date").isEqualTo(4);
  }

  @Test
  void aLargeRecordIsRememberedUntilAnyOfItsLookupsChanges() {
    List<Value[]> standards = new ArrayList<>();
    for (int i = 0; i < 2000; i++) {
      standards.addAll(fact("nut", "a standard, number %04d".formatted(i)));
    }
    write(new Write.Facts(Map.of(), Map.of("certificate", standards), OptionalLong.empty()));
    add("withdrawn", "another");
    assertThat(answers(query(store.lastVersion()), "current", "nut")).hasSize(2000);
    add("revoked", "bolt");

    assertThat(answers(query(store.lastVersion()), "current", "nut")).hasSize(2000);
    assertThat(cache.misses.sum()).isEqualTo(1);
    add("withdrawn", "a standard, number 1999");
    assertThat(answers(query(store.lastVersion()), "current", "nut")).hasSize(1999);
  }

  private static Date day(int epochDay) {
    return requireNonNull(Date.ofEpochDay(epochDay));
  }

  private void add(String relation, String... cells) {
    write(new Write.Facts(Map.of(), Map.of(relation, fact(cells)), OptionalLong.empty()));
  }

  private static List<Value[]> fact(String... cells) {
    return List.<Value[]>of(Stream.of(cells).map(Value::of).toArray(Value[]::new));
  }

  private void write(Write write) {
    store.append(List.of(store.prepare(write, 1)));
  }

  private PeerContext query(long version) {
    return query(version, Dates.TODAY, workspace);
  }

  private PeerContext query(long version, Date today, Workspace used) {
    var peer = new Peer(0, Value.of("a"), 0, 1);
    var query =
        new QueryContext(
            new Directory(1, List.of(), List.of()),
            peer,
            today,
            EngineLimits.usual(0),
            new MemoryBudget(1 << 28).open(new Asker(0, "tester")),
            used);
    Snapshot snapshot = ((Reading.Ready) store.snapshot(version, store.lastVersion())).snapshot();
    return new PeerContext(query, peer, snapshot, Planner.of(snapshot.program()), _ -> {});
  }

  private static SubgoalRecord record(PeerContext peer, String relation, String part) {
    var goal = new Goal(relation, new Adornment(new byte[] {Adornment.BOUND, 0}), Evidence.NONE);
    var finder = new RecordFinder(peer, null, peer.planner.plan(goal), null);
    Row binding = Row.of(Value.of(part));
    long hash = finder.hash(WalkEntry.OFFER, binding);
    return finder.remembered(WalkEntry.OFFER, binding, hash, Row.EMPTY)
            instanceof SubgoalRecord known
        ? known
        : finder.make(WalkEntry.OFFER, binding, hash, Row.EMPTY);
  }

  private static List<String> answers(PeerContext peer, String relation, String part) {
    List<String> answers = new ArrayList<>();
    for (var in = requireNonNull(record(peer, relation, part).answers()).reader();
        in.remaining() > 0; ) {
      answers.add(in.getRow(new Row()).toString());
    }
    return answers;
  }
}
