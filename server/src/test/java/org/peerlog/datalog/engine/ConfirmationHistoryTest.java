package org.peerlog.datalog.engine;

import static java.util.Comparator.comparing;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntSet;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.NodeAddress;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.api.EngineLimits;
import org.peerlog.datalog.engine.evaluation.ExpansionCache;
import org.peerlog.datalog.engine.evaluation.RecordTokens;
import org.peerlog.datalog.engine.wire.Confirmations;
import org.peerlog.datalog.engine.wire.HeldRecords;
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
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.rocks.RocksStores;

/**
 * Confirmations at two copies with real stores, against a model that has only sets of facts. The
 * origin may hold any record that it was ever given for a part's name, by either peer and under
 * either shape, or a damaged one.
 */
class ConfirmationHistoryTest {
  private static final int PARTS = 8;
  private static final int DAYS = 8;
  private static final int FAR = 3;
  private static final List<Integer> MAKERS = List.of(1, 2);
  private static final List<String> SECOND_CALLS = List.of("status", "listed");

  private enum Rules {
    USUAL("source, status, listed", ", not revoked(P)"),
    LENIENT("source, status, listed", ""),
    CERTIFIED("source, status, listed", ", approved@a(P)"),
    NO_STATUS("source, listed", ", not revoked(P)"),
    NO_SOURCE("status, listed", ", not revoked(P)");

    final String text;

    Rules(String exports, String condition) {
      text =
          """
          .decl line(a: text, p: text, m: text). .decl cert(p: text, s: text, until: date).
          .decl revoked(p: text). .decl banned(s: text). .decl memo(p: text).
          .export %s. .mode status(+, ?). .mode listed(+, ?).
          source(A, P, M) :- line(A, P, M).
          source(A, P, M) :- line(A, C, S), source@S(C, P, M).
          good(P) :- cert(P, S, Until), Until >= today, not banned(S)%s.
          status(P, ok) :- good(P).
          status(P, bad) :- not good(P).
          listed(P, ok) :- cert(P, _, _).
          listed(P, bad) :- not cert(P, _, _).
          """
              .formatted(exports, condition);
    }

    boolean exports(String second) {
      return this != NO_SOURCE && !(this == NO_STATUS && second.equals("status"));
    }
  }

  private record Fact(String relation, List<Value> row) {}

  private record State(Rules rules, Set<Fact> facts) {}

  /** What a whole record says. */
  private record Meaning(Set<String> calls, String answer) {}

  private record Part(int maker, int number) {
    Row binding() {
      return Row.of(Value.of("p" + number));
    }
  }

  /**
   * @param meaning null if it is damaged
   */
  private record Kept(Part part, RecordToken token, @Nullable Meaning meaning) {}

  private record Asking(String second, int today, Map<Integer, Long> asOf) {}

  private final RocksStores stores =
      new RocksStores(new StoreSettings(1 << 20, true, Duration.ofDays(30), 1 << 20));
  private final Path folder;
  private final Map<Integer, NavigableMap<Long, State>> histories = new HashMap<>();

  /** By node and peer. */
  private final Map<List<Integer>, Store> copies = new HashMap<>();

  private final Map<Integer, SupplierNode> nodes = new HashMap<>();
  private final List<Kept> kept = new ArrayList<>();
  private SplittableRandom random = new SplittableRandom(0);
  private Directory directory = directory(1, FAR);
  private int folders;

  ConfirmationHistoryTest(@TempDir Path folder) {
    this.folder = folder;
  }

  @AfterEach
  void close() {
    copies.values().forEach(Store::close);
    stores.close();
  }

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("histories", 12));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aRecordIsConfirmedExactlyWhenACallWouldSayTheSame(int seed) {
    random = new SplittableRandom(seed);
    MAKERS.forEach(this::restore);
    MAKERS.forEach(this::restart);
    int confirmed = 0;
    for (int step = 0; step < 400; step++) {
      int either = pick(MAKERS);
      int event = random.nextInt(200);
      if (event == 0) {
        restore(either);
      } else if (event == 1) {
        restart(either);
      } else if (event == 2) {
        // A member leaves, or comes back under another id.
        int serial = (int) directory.serial() + 1;
        directory = directory(serial, serial % 2 == 0 ? -1 : FAR + serial);
      } else if (event < 6) {
        skipVersions(either);
      } else if (event < 8) {
        writeMoreThanTheFeedKeeps(either);
      } else if (event < 12 || (event < 30 && latest(either).rules != Rules.USUAL)) {
        install(either, event < 12 ? pick(List.of(Rules.values())) : Rules.USUAL);
      } else if (event < 90) {
        toggle(either, drawFact(either));
      } else {
        confirmed += query(either);
      }
    }
    assertThat(confirmed).isGreaterThan(500);
    nodes.values().forEach(node -> assertThat(node.memory.heldBytes()).isZero());
  }

  /** Returns how many records were confirmed. */
  private int query(int node) {
    int pinned = pick(MAKERS);
    List<Long> versions = List.copyOf(history(pinned).keySet());
    Map<Integer, Long> asOf =
        random.nextInt(4) > 0
            ? Map.of()
            : Map.of(
                pinned, pick(versions.subList(Math.max(0, versions.size() - 6), versions.size())));
    var asking = new Asking(pick(SECOND_CALLS), random.nextInt(DAYS), asOf);
    byte[] shape = SupplierNode.shape(asking.second, 1);
    IntSet avoided = node == 1 ? IntSet.of() : IntSet.of(1);
    try (var walk =
        requireNonNull(nodes.get(node))
        .new Walk(shape, day(asking.today), asOf, avoided, random.nextBoolean())) {
      for (int left = random.nextInt(4); left > 0; left--) {
        call(walk, asking, new Part(pick(MAKERS), random.nextInt(PARTS)));
      }
      List<Kept> held = new ArrayList<>();
      for (int left = kept.isEmpty() ? 0 : 1 + random.nextInt(70); left > 0; left--) {
        Kept one = kept.get(kept.size() - 1 - random.nextInt(Math.min(60, kept.size())));
        int maker =
            held.isEmpty() || random.nextInt(20) == 0 ? pick(MAKERS) : held.getLast().part.maker;
        held.add(new Kept(new Part(maker, one.part.number), one.token, one.meaning));
      }
      return confirm(walk, asking, held);
    }
  }

  private void call(SupplierNode.Walk walk, Asking asking, Part part) {
    var call = new ByteWriter(16);
    WalkEntry.write(call, WalkEntry.CALL | WalkEntry.OFFER, part.maker, part.binding());
    var reply = (VisitReply) walk.visit(call.toArray(), Visit.NONE_HELD);
    var entry = new RecordEntry(reply.records(), 1);
    assertThat(entry.next()).isTrue();
    Meaning expected = meaning(asking, part);
    if (!mayNeedTables(expected)) {
      assertThat(entry.has(RecordEntry.MAY_KEEP)).isEqualTo(expected != null);
    }
    if (entry.has(RecordEntry.MAY_KEEP)) {
      Set<String> calls = new HashSet<>();
      while (entry.nextCall()) {
        calls.add(entry.binding().values()[0] + "@" + entry.callee());
      }
      String answer = entry.answers().reader().getRow(new Row()).values()[0].toString();
      assertThat(new Meaning(calls, answer)).isEqualTo(expected);
      Row record = entry.record().copy();
      boolean isDamaged = random.nextInt(20) == 0;
      if (isDamaged) {
        record.bytes()[random.nextInt(record.length())] ^= (byte) (1 << random.nextInt(8));
      }
      kept.add(new Kept(part, RecordToken.of(part.binding(), record), isDamaged ? null : expected));
    }
  }

  private int confirm(SupplierNode.Walk walk, Asking asking, List<Kept> all) {
    int confirmed = 0;
    for (List<Kept> rest = all; !rest.isEmpty(); ) {
      var held = new HeldRecords();
      rest.forEach(each -> held.add(each.part.maker, each.part.binding(), each.token));
      var reply = (VisitReply) walk.visit(new byte[0], held.encode());
      Confirmations findings = requireNonNull(reply.confirmations());
      BitSet same = held.confirmedBy(findings);
      assertThat(findings.examined()).isPositive();
      assertThat(reply.failures()).isEmpty();
      assertThat(reply.peers()).isEmpty();
      Set<String> read = new HashSet<>();
      for (int i = 0; i < findings.examined(); i++) {
        Kept one = rest.get(i);
        if (!same.get(i) && mayNeedTables(one.meaning)) {
          continue;
        }
        assertThat(same.get(i))
            .as("%s of %s", asking, one)
            .isEqualTo(one.meaning != null && one.meaning.equals(meaning(asking, one.part)));
        if (same.get(i)) {
          read.add(one.part.maker + " " + versionOf(asking, one.part.maker));
        }
      }
      assertThat(findings.work())
          .map(work -> work.peer() + " " + work.version())
          .containsExactlyInAnyOrderElementsOf(read);
      confirmed += same.cardinality();
      rest = rest.subList(findings.examined(), rest.size());
    }
    return confirmed;
  }

  /** A node may remember a member's former id, and then leaves calls to it to the tables. */
  private static boolean mayNeedTables(@Nullable Meaning meaning) {
    return meaning != null
        && meaning.calls.stream()
            .anyMatch(call -> !call.endsWith("@0") && !call.endsWith("@" + FAR));
  }

  /** Null unless a call would give a whole record. */
  private @Nullable Meaning meaning(Asking asking, Part part) {
    State state = requireNonNull(history(part.maker).get(versionOf(asking, part.maker)));
    if (!state.rules.exports(asking.second) || !latest(part.maker).rules.exports(asking.second)) {
      return null;
    }
    Value name = part.binding().values()[0];
    Set<String> calls = new HashSet<>();
    boolean isListed = false;
    boolean isCovered = false;
    for (Fact fact : state.facts) {
      if (fact.relation.equals("line") && fact.row.getFirst().equals(name)) {
        if (!(directory.peer(fact.row.get(2)) instanceof Peer callee)) {
          return null;
        }
        calls.add(fact.row.get(1) + "@" + callee.id());
      } else if (fact.relation.equals("cert") && fact.row.getFirst().equals(name)) {
        isListed = true;
        isCovered |=
            ((Date) fact.row.get(2)).epochDay() >= asking.today
                && !state.facts.contains(new Fact("banned", List.of(fact.row.get(1))));
      }
    }
    if (asking.second.equals("listed")) {
      return new Meaning(calls, isListed ? "ok" : "bad");
    }
    if (isCovered && state.rules == Rules.CERTIFIED) {
      return null;
    }
    boolean isRevoked =
        state.rules != Rules.LENIENT && state.facts.contains(new Fact("revoked", List.of(name)));
    return new Meaning(calls, isCovered && !isRevoked ? "ok" : "bad");
  }

  /** Half are stored already, so that their write undoes an earlier one. */
  private Fact drawFact(int maker) {
    List<Fact> stored = latest(maker).facts.stream().sorted(comparing(Fact::toString)).toList();
    if (!stored.isEmpty() && random.nextInt(30) < Math.min(25, stored.size())) {
      return pick(stored);
    }
    Value part = Value.of("p" + random.nextInt(PARTS));
    Value standard = Value.of("s" + random.nextInt(3));
    return switch (random.nextInt(9)) {
      case 0 -> new Fact("revoked", List.of(part));
      case 1 -> new Fact("banned", List.of(standard));
      case 2 -> new Fact("memo", List.of(part));
      case 3, 4 ->
          new Fact(
              "line",
              List.of(
                  part, Value.of("x" + random.nextInt(2)), Value.of(pick(List.of("a", "far")))));
      default -> new Fact("cert", List.of(part, standard, day(random.nextInt(DAYS))));
    };
  }

  private void toggle(int maker, Fact fact) {
    Set<Fact> facts = new HashSet<>(latest(maker).facts);
    var change = Map.of(fact.relation, List.<Value[]>of(fact.row.toArray(Value[]::new)));
    write(
        maker,
        facts.remove(fact) || !facts.add(fact)
            ? new Write.Facts(change, Map.of(), OptionalLong.empty())
            : new Write.Facts(Map.of(), change, OptionalLong.empty()),
        new State(latest(maker).rules, facts));
  }

  /** The model needs only the one fact of them that is about a part which is asked for. */
  private void writeMoreThanTheFeedKeeps(int maker) {
    Value name = Value.of("p" + random.nextInt(PARTS));
    List<Value[]> rows = new ArrayList<>(List.<Value[]>of(new Value[] {name}));
    IntStream.range(0, 1100).forEach(_ -> rows.add(new Value[] {Value.of("q" + random.nextInt())}));
    Set<Fact> facts = new HashSet<>(latest(maker).facts);
    facts.add(new Fact("revoked", List.of(name)));
    write(
        maker,
        new Write.Facts(Map.of(), Map.of("revoked", rows), OptionalLong.empty()),
        new State(latest(maker).rules, facts));
  }

  private void install(int maker, Rules rules) {
    write(maker, new Write.Rules(rules.text), new State(rules, latest(maker).facts));
  }

  private void write(int maker, Write write, State after) {
    for (int node : MAKERS) {
      Store store = copy(node, maker);
      store.append(List.of(store.prepare(write, 1)));
    }
    history(maker).put(copy(1, maker).lastVersion(), after);
  }

  /** The numbers then pass what 32 bits hold, and sometimes what a row of the table does. */
  private void skipVersions(int maker) {
    long last = history(maker).lastKey();
    long next = last + (1L << pick(List.of(3, 20, 32, 32, 39)));
    MAKERS.forEach(node -> copy(node, maker).skipTo(next, 1, 0, 1, last));
    history(maker).put(next, latest(maker));
  }

  /** The peer has another history under the same numbers, and its nodes keep their tables. */
  private void restore(int maker) {
    for (int node : MAKERS) {
      Store fresh = stores.open(folder.resolve("copy" + folders++));
      if (copies.put(List.of(node, maker), fresh) instanceof Store old) {
        old.close();
      }
    }
    histories.put(maker, new TreeMap<>(Map.of(0L, new State(Rules.USUAL, Set.of()))));
    install(maker, Rules.USUAL);
    history(maker).remove(0L);
    IntStream.range(0, 12).forEach(_ -> toggle(maker, drawFact(maker)));
  }

  private void restart(int node) {
    int fuel = pick(List.of(3, 50, 4096));
    var settings =
        new SupplierNode.Settings(
            new EngineLimits(fuel, fuel, 1 << 20, 0, 0, 32_768, 400),
            new ExpansionCache(pick(List.of(0, 1 << 16)), random.nextLong()),
            new RecordTokens(pick(List.of(0, 512, 1 << 21, 1 << 21)), Set.of()));
    nodes.put(node, new SupplierNode(node, () -> directory, peer -> copy(node, peer), settings));
  }

  /**
   * @param far the id of that member, or -1 if it has left
   */
  private static Directory directory(int serial, int far) {
    List<Peer> peers = new ArrayList<>(List.of(new Peer(0, Value.of("a"), 0, 3)));
    MAKERS.forEach(id -> peers.add(new Peer(id, Value.of("m" + id), 1, 2)));
    if (far >= 0) {
      peers.add(new Peer(far, Value.of("far"), 3, 0));
    }
    var nodes = IntStream.range(0, 4).mapToObj(i -> new NodeAddress(i, "n" + i, "", 0, ""));
    return new Directory(serial, nodes.toList(), peers);
  }

  private long versionOf(Asking asking, int maker) {
    return asking.asOf.getOrDefault(maker, history(maker).lastKey());
  }

  private State latest(int maker) {
    return history(maker).lastEntry().getValue();
  }

  private NavigableMap<Long, State> history(int maker) {
    return requireNonNull(histories.get(maker));
  }

  private Store copy(int node, int maker) {
    return requireNonNull(copies.get(List.of(node, maker)));
  }

  private static Date day(int epochDay) {
    return requireNonNull(Date.ofEpochDay(epochDay));
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
