package org.peerlog.datalog.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.peerlog.datalog.engine.kept.KeptStore;
import org.peerlog.datalog.engine.kept.MemoryFiles;
import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.engine.wire.RecordEntry;
import org.peerlog.datalog.engine.wire.Visit;
import org.peerlog.datalog.engine.wire.VisitReply;

/** Walks through rules that list a part without calling it, or call one without listing it. */
class RuleShapesTest {
  private static final String AUDIT = "?- source(plane, P, M), status@M(P, S).";
  private static final String RULES =
      """
      source(A, P, M) :- lists(A, P, M).
      source(A, P, M) :- calls(A, C, S), source@S(C, P, M).
      lists(A, P, M) :- both(A, P, M).
      calls(A, P, M) :- both(A, P, M).
      both(none, none, none).
      .mode status(+, ?).
      status(_P, ok).
      """;
  private static final String ALL = ".export source, status. ";
  private static final String OPEN = RULES + ALL;

  /** A query's first call is made by the tables, so the rules under test lie below it. */
  private static final String ORIGIN = OPEN + "both(plane, top, b). ";

  private static final String TOP = "top b ok";
  private static final List<String> KINDS = List.of("both", "both", "lists", "calls");

  private final List<Message> sent = new ArrayList<>();

  private record Part(String number, char maker) {}

  private record Line(Part assembly, String kind, Part component) {}

  static IntStream seeds() {
    return IntStream.range(0, 300);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void anAuditListsWhatASearchOfTheLinesFinds(int seed) {
    var random = new SplittableRandom(seed);
    List<Line> lines = new ArrayList<>();
    for (int i = 0; i < 40; i++) {
      Part assembly = i < 3 ? new Part("top", 'b') : anyPart(random);
      lines.add(new Line(assembly, KINDS.get(random.nextInt(KINDS.size())), anyPart(random)));
    }
    String exportsOfD =
        random.nextInt(4) == 0 ? ".export source to a, b, c. .export status. " : ALL;
    var peers =
        new Peers(
                ORIGIN,
                rulesOf('b', lines, ALL),
                rulesOf('c', lines, ALL),
                rulesOf('d', lines, exportsOfD))
            .withTokenTables()
            .keeping(newStore());
    if (random.nextBoolean()) {
      peers.onSharedNodes();
    }

    for (int asking = 0; asking < 4; asking++) {
      peers.speaking(RecordEntry.FIRST_WITH_UNCALLED - (random.nextInt(3) == 0 ? 1 : 0));
      Peers.Answer answer = peers.asAuditor(AUDIT);
      assertThat(answer.missing()).isEmpty();
      assertThat(answer.rows()).containsExactlyInAnyOrderElementsOf(search(lines));

      Line old = lines.remove(random.nextInt(lines.size()));
      lines.add(new Line(old.assembly, KINDS.get(random.nextInt(KINDS.size())), old.component));
      peers.write();
      char maker = old.assembly.maker;
      peers.changeStory(maker, rulesOf(maker, lines, maker == 'd' ? exportsOfD : ALL));
    }
  }

  private static Part anyPart(SplittableRandom random) {
    return new Part("p" + random.nextInt(6), (char) ('b' + random.nextInt(3)));
  }

  private static String rulesOf(char maker, List<Line> lines, String exports) {
    var text = new StringBuilder(RULES + exports);
    for (Line line : lines) {
      if (line.assembly.maker == maker) {
        text.append(
            "%s(%s, %s, %c). "
                .formatted(
                    line.kind, line.assembly.number, line.component.number, line.component.maker));
      }
    }
    return text.toString();
  }

  private static Set<String> search(List<Line> lines) {
    Set<String> rows = new HashSet<>(Set.of(TOP));
    Set<Part> called = new HashSet<>(Set.of(new Part("top", 'b')));
    for (var due = new ArrayDeque<>(called); due.poll() instanceof Part assembly; ) {
      for (Line line : lines) {
        if (line.assembly.equals(assembly) && !line.kind.equals("calls")) {
          rows.add(line.component.number + " " + line.component.maker + " ok");
        }
        if (line.assembly.equals(assembly)
            && !line.kind.equals("lists")
            && called.add(line.component)) {
          due.add(line.component);
        }
      }
    }
    return rows;
  }

  @Test
  void aPartThatIsOnlyListedNeedsNoTablesAndItsBillIsNotRead() {
    Peers peers = watched(OPEN + "lists(top, rib, c).", OPEN + "both(rib, secret, c).");

    assertThat(peers.asAuditor(AUDIT).rows()).containsExactlyInAnyOrder(TOP, "rib c ok");
    assertThat(sent).noneMatch(Message.TableCalls.class::isInstance);
    assertThat(peers.heardBy('a')).doesNotContain("secret");
    peers.pass(5000);
    assertThat(peers.disclosedByCaller())
        .filteredOn(entry -> !entry.startsWith("a: a"))
        .containsExactlyInAnyOrder("a: b source 1 1", "a: b status 1 1", "a: c status 1 1");
  }

  @Test
  void aMakerWhosePartsAreOnlyListedNeedsNoRuleForItsBills() {
    Peers peers = watched(OPEN + "lists(top, rib, c).", ".export status. status(rib, ok).");

    Peers.Answer answer = peers.asAuditor(AUDIT);

    assertThat(answer.rows()).containsExactlyInAnyOrder(TOP, "rib c ok");
    assertThat(answer.verdict().stats().attempts()).isEqualTo(1);
    assertThat(sent).noneMatch(Message.TableCalls.class::isInstance);
  }

  @Test
  void aMakerThatAnswersAnOfferAndThenRefusesTheCallCostsOneMoreAttempt() {
    Peers peers =
        watched(
            OPEN + "lists(top, rib, c). both(top, wing, d). both(flap, spar, d).",
            RULES + ".export status. .export source to a, d. both(rib, rivet, c).",
            OPEN + "both(wing, flap, b). both(spar, rib, c).");

    Peers.Answer answer = peers.asAuditor(AUDIT);

    assertThat(answer.rows()).hasSize(6).contains("rivet c ok");
    assertThat(answer.verdict().stats().attempts()).isEqualTo(2);
  }

  @Test
  void anOwnPartThatIsOnlyCalledNeedsNoTablesAndIsNotNamed() {
    Peers peers =
        watched(
            OPEN + "calls(top, secret, b). calls(secret, top, b). both(secret, rib, c).",
            OPEN + "both(rib, rivet, c).");

    assertThat(peers.asAuditor(AUDIT).rows())
        .containsExactlyInAnyOrder(TOP, "rib c ok", "rivet c ok");
    assertThat(sent).noneMatch(Message.TableCalls.class::isInstance);
    assertThat(peers.heardBy('a') + peers.heardBy('c')).doesNotContain("secret");
    peers.pass(5000);
    assertThat(peers.disclosedByCaller()).contains("a: b source 1 1");
  }

  @Test
  void anotherMakersPartThatIsOnlyCalledIsNotNamedToTheOrigin() {
    Peers peers = watched(OPEN + "calls(top, secret, c).", OPEN + "both(secret, rib, c).");

    assertThat(peers.asAuditor(AUDIT).rows()).containsExactlyInAnyOrder(TOP, "rib c ok");
    assertThat(peers.heardBy('a')).doesNotContain("secret");
  }

  @Test
  void anUnlistedAssemblyThatManyPartsShareIsNotSentForEach() {
    String shared =
        """
        digit(0). digit(1). digit(2). digit(3). digit(4).
        number(N) :- digit(A), digit(B), digit(C), N = 25 * A + 5 * B + C.
        both(top, N, b) :- number(N).
        calls(N, core, b) :- number(N).
        both(core, P, c) :- number(N), P = N + 1000.
        """;
    Peers peers = watched(OPEN + shared, OPEN);

    assertThat(peers.asAuditor(AUDIT).rows()).hasSize(251);
    assertThat(callsInReplies().count()).isLessThan(125 * 125 / 6);
  }

  @Test
  void norIsItWorkedOutForEachIfItListsLittle() {
    String shared =
        """
        digit(0). digit(1). digit(2). digit(3). digit(4).
        number(N) :- digit(A), digit(B), digit(C), N = 25 * A + 5 * B + C.
        both(top, N, b) :- number(N).
        .mode calls(+, ?, ?). .mode source(+, ?, ?).
        calls(A, 1000, b) :- A != top, A < 125.
        calls(A, B, b) :- A != top, A >= 1000, A < 1200, B = A + 1.
        both(1200, rib, c).
        """;
    Peers peers = watched(OPEN + shared, OPEN);

    assertThat(peers.asAuditor(AUDIT).rows()).hasSize(127);
    assertThat(callsInReplies().filter(call -> call.callee() == 2).count()).isBetween(1L, 60L);
  }

  @Test
  void anOlderOriginIsNeitherSentNorConfirmedARecordThatItCannotRead() {
    Peers peers = watched(OPEN + "both(top, wing, b). lists(wing, rib, c).", OPEN);
    peers.withTokenTables().keeping(newStore()).asAuditor(AUDIT);
    assertThat(peers.asAuditor(AUDIT).verdict().stats().confirmed()).isEqualTo(2);
    assertThat(callsInReplies()).anyMatch(call -> call.peer() >= RecordEntry.UNCALLED);
    sent.clear();

    Peers.Answer answer = peers.speaking(RecordEntry.FIRST_WITH_UNCALLED - 1).asAuditor(AUDIT);

    assertThat(answer.rows()).containsExactlyInAnyOrder(TOP, "wing b ok", "rib c ok");
    assertThat(answer.verdict().stats().confirmed()).isEqualTo(1);
    assertThat(callsInReplies()).noneMatch(call -> call.peer() >= RecordEntry.UNCALLED);
    assertThat(sent).anyMatch(Message.TableCalls.class::isInstance);
  }

  @Test
  void theKeptBillOfAPartThatIsNowOnlyListedIsNotAskedAbout() {
    String upper = OPEN + "both(top, wing, b). ";
    Peers peers = watched(upper + "both(wing, rib, c).", OPEN + "both(rib, rivet, d).", OPEN);
    peers.keeping(newStore()).asAuditor(AUDIT);
    peers.write();
    peers.changeStory('b', upper + "lists(wing, rib, c).");
    assertThat(peers.asAuditor(AUDIT).rows())
        .containsExactlyInAnyOrder(TOP, "wing b ok", "rib c ok");
    sent.clear();

    Peers.Answer answer = peers.asAuditor(AUDIT);

    assertThat(answer.rows()).containsExactlyInAnyOrder(TOP, "wing b ok", "rib c ok");
    assertThat(sent.stream().filter(each -> each instanceof Visit visit && visit.held().length > 0))
        .hasSize(1);
  }

  /** Only the tables put a call to the meter, and a visit would make the guess free. */
  @Test
  void aNumberThatOnlyTheOriginsRulesListIsNotOfferedInAVisit() {
    Peers peers = watched(OPEN);
    peers.installAtOrigin(OPEN + "both(plane, own, a). lists(own, guess, b).");

    assertThat(peers.asAuditor(AUDIT).rows()).containsExactlyInAnyOrder("own a ok", "guess b ok");
    assertThat(sent).noneMatch(Visit.class::isInstance).anyMatch(Message.Work.class::isInstance);
  }

  private Peers watched(String... makers) {
    var peers =
        new Peers(Stream.concat(Stream.of(ORIGIN), Stream.of(makers)).toArray(String[]::new));
    peers.tamper(
        message -> {
          sent.add(message);
          return message;
        });
    return peers;
  }

  private Stream<RecordEntries.Call> callsInReplies() {
    return sent.stream()
        .filter(VisitReply.class::isInstance)
        .flatMap(reply -> RecordEntries.read(((VisitReply) reply).records()).stream())
        .flatMap(entry -> entry.calls().stream());
  }

  private static KeptStore newStore() {
    return new KeptStore(new KeptStore.Settings(1 << 20, 1 << 20, 1, Map.of()), new MemoryFiles());
  }
}
