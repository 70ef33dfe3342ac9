package org.peerlog.datalog.engine;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntSet;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.client.StandardRules;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.NodeAddress;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.api.Disclosures;
import org.peerlog.datalog.engine.api.EngineLimits;
import org.peerlog.datalog.engine.evaluation.ExpansionCache;
import org.peerlog.datalog.engine.evaluation.RecordTokens;
import org.peerlog.datalog.engine.wire.Confirmations;
import org.peerlog.datalog.engine.wire.HeldRecords;
import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.engine.wire.RecordEntry;
import org.peerlog.datalog.engine.wire.RecordToken;
import org.peerlog.datalog.engine.wire.Visit;
import org.peerlog.datalog.engine.wire.VisitReply;
import org.peerlog.datalog.engine.wire.WalkEntry;
import org.peerlog.datalog.store.Store;
import org.peerlog.datalog.store.StoreSettings;
import org.peerlog.datalog.store.Write;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.Date;
import org.peerlog.datalog.value.Dates;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.rocks.RocksStores;

/** What confirmations cost and show at one maker, which has the standard rules and no cache. */
class ConfirmationTest {
  private static final int PARTS = 500;
  private static final int MAKER = 1;
  private static final byte[] SHAPE = SupplierNode.shape("form__recall", 7);
  private static final byte[] NO_CALLS = {};
  private static final Directory DIRECTORY =
      new Directory(
          1,
          IntStream.range(0, 2).mapToObj(i -> new NodeAddress(i, "n" + i, "", 0, "")).toList(),
          List.of(new Peer(0, Value.of("a"), 0, 1), new Peer(MAKER, Value.of("b"), 1, 0)));

  private final RocksStores stores =
      new RocksStores(new StoreSettings(1 << 20, true, Duration.ofDays(30), 1 << 20));
  private final Store store;
  private final RecordTokens tokens = new RecordTokens(1 << 20, Set.of());
  private final List<RecordToken> kept = new ArrayList<>();
  private SupplierNode node;
  private int days;

  ConfirmationTest(@TempDir Path folder) {
    store = stores.open(folder);
    write(new Write.Rules(StandardRules.text()));
    List<Value[]> lines = new ArrayList<>();
    List<Value[]> certificates = new ArrayList<>();
    for (int i = 0; i < PARTS; i++) {
      lines.add(new Value[] {name(i), Value.of("nut"), Value.of("a"), Value.of(1)});
      lines.add(new Value[] {name(i), Value.of("oil"), Value.of("shop"), Value.of(1)});
      certificates.add(new Value[] {name(i), Value.of("AS9100"), day(i == 0 ? 1 : 1000)});
    }
    add("outside", List.<Value[]>of(new Value[] {Value.of("shop")}));
    add("part", IntStream.range(0, PARTS).mapToObj(i -> new Value[] {name(i)}).toList());
    add("bom", lines);
    add("certificate", certificates);
    node = start(EngineLimits.usual(0), tokens);
  }

  @AfterEach
  void close() {
    store.close();
    stores.close();
  }

  @Test
  void aLaterNightWorksOutOnlyWhatHasBeenWrittenOrHasExpired() {
    var _ = callAll();
    days = 3;
    add("revoked", List.<Value[]>of(new Value[] {name(PARTS), Value.of("AS9100"), day(0)}));
    assertThat(others()).containsExactly(0);

    long before = tokens.misses.sum();
    days = 4;
    add("revoked", List.<Value[]>of(new Value[] {name(7), Value.of("AS9100"), day(0)}));
    add("bom", List.<Value[]>of(new Value[] {name(9), name(1), Value.of("b"), Value.of(1)}));
    assertThat(others()).containsExactly(0, 7, 9);
    assertThat(tokens.misses.sum() - before).as("those, and the new line's part").isEqualTo(4);
  }

  @Test
  void rowsThatAreConfirmedEachNightOutlastWhatTheFeedRemembers() {
    var _ = callAll();
    for (int night = 0; night < 12; night++) {
      int first = PARTS + 700 * night;
      add(
          "part",
          IntStream.range(first, first + 700).mapToObj(i -> new Value[] {name(i)}).toList());
      assertThat(others()).isEmpty();
    }

    assertThat(tokens.misses.sum()).as("by hashes that collide").isLessThan(5);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1 << 20})
  void theLogAndTheCountOfFactsAreThoseOfACallWhetherOrNotTheTableHasTheRow(int tableBytes) {
    node = start(EngineLimits.usual(0), new RecordTokens(tableBytes, Set.of()));
    long factsRead = callAll();
    List<Disclosures.Disclosure> ofCalls = List.copyOf(node.disclosed);
    node.disclosed.clear();

    assertThat(confirm(heldAll()).work())
        .map(Message.PeerWork::factsRead)
        .containsExactly(factsRead);
    assertThat(ofCalls).hasSize(3).allMatch(each -> each.confirmed() == 0 && each.tuples() > 0);
    assertThat(node.disclosed)
        .allMatch(each -> each.confirmed() == PARTS)
        .usingRecursiveFieldByFieldElementComparatorOnFields("relation", "bindings", "tuples")
        .isEqualTo(ofCalls);
  }

  @Test
  void aWrongGuessIsLoggedAndGetsTheSameReplyForAPartThatExistsAsForOneThatDoesNot() {
    var _ = callAll();
    node.disclosed.clear();
    List<Confirmations> replies = new ArrayList<>();
    for (int part : List.of(1, PARTS + 1)) {
      var held = new HeldRecords();
      held.add(MAKER, Row.of(name(part)), kept.get(2));
      replies.add(confirm(held));
    }

    assertThat(replies.getFirst())
        .usingRecursiveComparison()
        .ignoringFields("credit")
        .isEqualTo(replies.getLast());
    assertThat(node.disclosed)
        .hasSize(6)
        .allMatch(each -> each.bindings() == 1 && each.tuples() == 0 && each.confirmed() == 0);
  }

  @Test
  void aWriteThatNoCallCanSeeChangesNoConfirmation() {
    var _ = callAll();
    Confirmations before = confirm(heldAll());
    add("bom", List.<Value[]>of(new Value[] {name(PARTS), name(3), Value.of("b"), Value.of(1)}));
    add("outside", List.<Value[]>of(new Value[] {Value.of("a rival")}));

    assertThat(before.same().cardinality()).isEqualTo(PARTS);
    assertThat(confirm(heldAll()))
        .usingRecursiveComparison()
        .ignoringFields("credit", "work")
        .isEqualTo(before);
  }

  @Test
  void aPeerThatHasOptedOutOffersNothingToKeepAndConfirmsNothing() {
    var _ = callAll();
    node = start(EngineLimits.usual(0), new RecordTokens(1 << 20, Set.of("b")));
    assertThat(others()).hasSize(PARTS);

    var _ = callAll();
    assertThat(kept).isEmpty();
  }

  @Test
  void anOriginThatKeepsNothingCostsNoRow() {
    try (var walk = walk(Map.of())) {
      walk.keeps = false;
      var entry = new RecordEntry(((VisitReply) walk.visit(calls(), Visit.NONE_HELD)).records(), 1);
      assertThat(entry.next() && !entry.has(RecordEntry.MAY_KEEP)).isTrue();
    }
    assertThat(tokens.bytes()).isZero();
  }

  @Test
  void aVersionThatIsGoneConfirmsNothingAndIsNotBlamed() {
    var _ = callAll();
    try (var walk = walk(Map.of(MAKER, store.lastVersion() + 5))) {
      var reply = (VisitReply) walk.visit(NO_CALLS, heldAll().encode());

      assertThat(reply.failures()).isEmpty();
      assertThat(requireNonNull(reply.confirmations()).examined()).isEqualTo(PARTS);
      assertThat(reply.confirmations().same().isEmpty()).isTrue();
    }
  }

  @Test
  void anExportThatIsWithdrawnDuringAQueryStopsItsConfirmations() {
    var _ = callAll();
    try (var walk = walk(Map.of())) {
      assertThat(walk.visit(NO_CALLS, heldAll().encode())).isInstanceOf(VisitReply.class);
      write(new Write.Rules(StandardRules.text().replace(".export source, ", ".export ")));

      assertThat(walk.visit(NO_CALLS, heldAll().encode())).isInstanceOf(Message.Fault.class);
    }
  }

  @Test
  void aColdNodeStopsAtAReplysFuelAndGivesCreditForAsMuch() {
    var _ = callAll();
    node =
        start(
            new EngineLimits(100, 400, 1 << 20, 0, 0, 32_768, 400), new RecordTokens(0, Set.of()));
    Confirmations reply = confirm(heldAll());

    assertThat(reply.examined()).isBetween(1, PARTS / 2);
    assertThat(reply.credit()).isBetween(reply.examined() / 2, reply.examined());
  }

  @Test
  void aVisitThatHoldsTooManyRecordsFailsAndLeavesNoMemoryHeld() {
    var held = new HeldRecords();
    for (int i = 0; i <= HeldRecords.MOST; i++) {
      held.add(/* peer= */ 99, Row.of(name(0)), new RecordToken(0, 0));
    }
    try (var walk = walk(Map.of())) {
      assertThat(walk.visit(NO_CALLS, held.encode())).isInstanceOf(Message.Fault.class);
    }
    assertThat(node.memory.heldBytes()).isZero();
  }

  /** Returns how many facts were read. */
  private long callAll() {
    kept.clear();
    try (var walk = walk(Map.of())) {
      var reply = (VisitReply) walk.visit(calls(), Visit.NONE_HELD);
      for (var entry = new RecordEntry(reply.records(), 1); entry.next(); ) {
        if (entry.has(RecordEntry.MAY_KEEP)) {
          kept.add(RecordToken.of(Row.of(name(entry.place())), entry.record()));
        }
      }
      return reply.peers().getFirst().factsRead();
    }
  }

  private static byte[] calls() {
    var calls = new ByteWriter(0);
    for (int i = 0; i < PARTS; i++) {
      WalkEntry.write(calls, WalkEntry.CALL | WalkEntry.OFFER, MAKER, Row.of(name(i)));
    }
    return calls.toArray();
  }

  private HeldRecords heldAll() {
    var held = new HeldRecords();
    IntStream.range(0, PARTS).forEach(i -> held.add(MAKER, Row.of(name(i)), kept.get(i)));
    return held;
  }

  private Confirmations confirm(HeldRecords held) {
    try (var walk = walk(Map.of())) {
      return requireNonNull(((VisitReply) walk.visit(NO_CALLS, held.encode())).confirmations());
    }
  }

  /** The parts that are not confirmed. */
  private List<Integer> others() {
    HeldRecords held = heldAll();
    BitSet same = held.confirmedBy(confirm(held));
    return IntStream.range(0, PARTS).filter(i -> !same.get(i)).boxed().toList();
  }

  private SupplierNode.Walk walk(Map<Integer, Long> asOf) {
    return node.new Walk(SHAPE, day(days), asOf, IntSet.of(), /* isLong= */ true);
  }

  private SupplierNode start(EngineLimits limits, RecordTokens table) {
    var settings = new SupplierNode.Settings(limits, new ExpansionCache(0, 1), table);
    return new SupplierNode(1, () -> DIRECTORY, _ -> store, settings);
  }

  private void add(String relation, List<Value[]> rows) {
    write(new Write.Facts(Map.of(), Map.of(relation, rows), OptionalLong.empty()));
  }

  private void write(Write write) {
    store.append(List.of(store.prepare(write, 1)));
  }

  private static Value name(int part) {
    return Value.of("P-" + part);
  }

  private static Date day(int afterToday) {
    return requireNonNull(Date.ofEpochDay(Dates.TODAY.epochDay() + (long) afterToday));
  }
}
