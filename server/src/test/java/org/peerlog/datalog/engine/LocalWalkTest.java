package org.peerlog.datalog.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.datalog.engine.wire.Batch;
import org.peerlog.datalog.engine.wire.BatchReader;
import org.peerlog.datalog.engine.wire.CallHeaders;
import org.peerlog.datalog.engine.wire.Codec;
import org.peerlog.datalog.engine.wire.CriticalPath;
import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.engine.wire.WalkEntry;
import org.peerlog.datalog.fairness.Asker;
import org.peerlog.datalog.memory.MemoryBudget;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;

/** A walk at its sites: records, local recursion, and calls to a certifier. */
class LocalWalkTest {
  private static final String AUDIT = "?- source@b(0, P, M), status@M(P, S).";
  private static final String SOURCE =
      """
      .export source, status.
      source(A, P, M) :- component(A, P, M).
      source(A, P, M) :- component(A, C, S), source@S(C, P, M).
      """;
  private static final String BUYER = SOURCE + "component(0, 1, c). status(0, new).";
  private static final String MAKER =
      SOURCE
          + """
          component(1, 2, c). component(1, 3, c). part(1). part(2). part(3).
          status(P, Until) :- part(P), Until = max { U : approved@d(P, U) }.
          status(P, none) :- part(P), not approved@d(P, _).
          """;
  private static final String APPROVALS =
      "approved(1, 2030). approved(2, 2028). approved(2, 2029).";
  private static final String CERTIFIER = ".export approved. " + APPROVALS;
  private static final List<String> ROWS = List.of("1 c 2030", "2 c 2029", "3 c none");

  private static final List<String> RECURSIONS =
      List.of(
          "later(X, Y) :- next(X, Z), later(Z, Y).",
          "later(X, Y) :- later(X, Z), next(Z, Y).",
          "later(X, Y) :- later(X, Z), later(Z, Y).",
          "later(X, Y) :- later(Y, X).",
          "later(X, Y) :- next(X, Z), odd(Z, Y). odd(X, Y) :- next(X, Z), later(Z, Y), Y != 3.",
          "later(X, Y) :- next(X, Z), not bad(Z), later(Z, Y).",
          "later(X, Y) :- next(X, Z), later@d(Z, Y).");
  private static final List<String> STATUSES =
      List.of(
          "status(P, Y) :- later(P, Y), not bad(Y).",
          "status(P, N) :- part(P), N = count { Y : later(P, Y) }.",
          "status(P, 100) :- part(P), not later(P, P).",
          "status(P, Y) :- later@c(P, Y), Y > 2.",
          "status(P, N) :- part(P), N = sum { Y : next@d(P, Z), later(Z, Y) }.",
          "status(P, 200) :- part(P), not bad@c(P), not next@d(P, _).",
          "status(P, Y) :- next@b(P, Y).",
          "status(P, 300) :- part(P), not later@d(P, _), next@d(_, P). status(P, Y) :- next@d(P,"
              + " Y).",
          "status(P, 400) :- part(P), not bad@d(P), not next@d(_, P), next@d(P, _).");

  private final List<Message> sent = new ArrayList<>();

  static IntStream seeds() {
    return IntStream.range(0, 150);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aWalkGivesWhatTablesGiveWhenEachPartIsAskedAboutAlone(int seed) {
    var random = new SplittableRandom(seed);
    var peers = new Peers("", randomRules(random), randomRules(random), randomRules(random));
    if (random.nextBoolean()) {
      peers.onSharedNodes();
    }
    List<String> expected = new ArrayList<>();
    for (List<Value> part : peers.asOwner("?- source@b(0, P, M).").cells) {
      for (String status :
          peers.asOwner("?- status@%s(%s, S).".formatted(part.get(1), part.get(0))).rows()) {
        expected.add("%s %s %s".formatted(part.get(0), part.get(1), status));
      }
    }

    for (int asking = 0; asking < 2; asking++) {
      Peers.Answer answer = peers.asOwner(AUDIT);
      assertThat(answer.missing()).isEmpty();
      assertThat(answer.rows()).containsExactlyInAnyOrderElementsOf(expected);
    }
  }

  private static String randomRules(SplittableRandom random) {
    var text = new StringBuilder(SOURCE);
    text.append(
        ".export later, next, bad. later(X, Y) :- next(X, Y). component(A, P, M) :- bom(A, P, M).");
    text.append(random.nextBoolean() ? " component(A, Q, M) :- bom(A, P, M), later(P, Q). " : " ");
    for (int i = 0; i < 2; i++) {
      text.append(RECURSIONS.get(random.nextInt(RECURSIONS.size()))).append(' ');
      text.append(STATUSES.get(random.nextInt(STATUSES.size())));
      text.append(" bad(%d). ".formatted(random.nextInt(8)));
    }
    for (int part = 0; part < 8; part++) {
      text.append("part(%d). next(%d, %d). ".formatted(part, random.nextInt(8), random.nextInt(8)));
      text.append(
          "bom(%d, %d, %c). ".formatted(part / 2, random.nextInt(8), 'b' + random.nextInt(3)));
    }
    return text.toString();
  }

  @ParameterizedTest(name = "on the maker's own node: {0}")
  @ValueSource(booleans = {false, true})
  void aCertifiersValuesAreLoggedAgainstTheMakerThatAsked(boolean sharesNode) {
    var peers = new Peers("", BUYER, MAKER, CERTIFIER);
    if (sharesNode) {
      peers.onSharedNodes();
    }

    assertThat(peers.asOwner(AUDIT).rows()).containsExactlyInAnyOrderElementsOf(ROWS);
    peers.pass(5000);
    // The dates show whether there is any, so the certifier is not asked that too.
    assertThat(peers.disclosedByCaller())
        .contains("a: c status 3 3")
        .filteredOn(entry -> entry.contains("approved"))
        .containsExactly("c: d approved 3 3");
  }

  @Test
  void aPartThatNeedsItsCertifierIsAnsweredOnTheWalk() {
    var peers = new Peers("", BUYER, MAKER, CERTIFIER);
    peers.tamper(this::noted);
    peers.asOwner(AUDIT);

    assertThat(answeredOnTheWalk()).isEqualTo(3);
  }

  @Test
  void aRecordIsNotUsedWithAnotherAnswerOfTheCertifier() {
    var peers = new Peers("", BUYER, MAKER, CERTIFIER);
    peers.asOwner(AUDIT);
    peers.write();
    peers.changeStory('d', ".export approved. approved(2, 2028). approved(3, 2031).");

    assertThat(peers.asOwner(AUDIT).rows())
        .containsExactlyInAnyOrder("1 c none", "2 c 2028", "3 c 2031");
  }

  @Test
  void aCertifierThatListsTheMakerAndTheOriginAnswersThroughTables() {
    Peers.Answer answer =
        new Peers("", BUYER, MAKER, ".export approved to a, c. " + APPROVALS).asOwner(AUDIT);

    assertThat(answer.missing()).isEmpty();
    assertThat(answer.rows()).containsExactlyInAnyOrderElementsOf(ROWS);
  }

  @ParameterizedTest
  @ValueSource(strings = {".export approved to c.", "", ".export approved. .mode approved(+, +)."})
  void aCertifierTellsNothingThatItsExportsOrModesForbid(String declarations) {
    Peers.Answer answer =
        new Peers("", BUYER, MAKER, declarations + " " + APPROVALS).asOwner(AUDIT);

    assertThat(answer.missing()).containsExactly("d denied");
    assertThat(answer.rows()).isEmpty();
  }

  @Test
  void aPartKeepsItsRowIfTheCertifierTakesTheCallAndSaysNothing() {
    var peers = new Peers("", BUYER, MAKER, CERTIFIER);
    peers.hold((_, to) -> to == 6);
    Peers.Answer answer = peers.start(AUDIT, true, false);
    peers.pass(20);
    peers.tamper(
        message ->
            message instanceof Message.Work reply
                ? noted(
                    new Message.Work(
                        reply.query(),
                        reply.attempt(),
                        reply.id(),
                        reply.terms(),
                        reply.criticalPath(),
                        reply.millisLeft(),
                        new byte[0]))
                : message);
    peers.release();
    peers.step();
    assertThat(sent).hasSize(1);
    peers.tamper(this::noted);

    assertThat(peers.finish(answer).rows()).containsExactlyInAnyOrderElementsOf(ROWS);
    assertThat(answer.verdict().stats().attempts()).isEqualTo(1);
    assertThat(answeredOnTheWalk()).isZero();
  }

  @Test
  void anotherNodeCannotAnswerForTheCertifier() {
    var peers = new Peers("", BUYER, MAKER, CERTIFIER);
    peers.hold((_, to) -> to == 6);
    peers.tamper(this::noted);
    Peers.Answer answer = peers.start(AUDIT, true, false);
    peers.pass(20);
    var ask =
        (Message.Work) sent.stream().filter(Message.Work.class::isInstance).toList().getLast();
    long site =
        reports().filter(report -> report.waiting().length > 0).findFirst().orElseThrow().site();
    Row forged = new ByteWriter(16).putRow(Row.of(Value.of(9999))).asRow();
    byte[] batch = new Forgeries().batch(entries -> entries.consulted(site, 0, forged));
    peers
        .node(4)
        .receive(
            2,
            new Codec()
                .encode(
                    new Message.Work(
                        ask.query(),
                        ask.attempt(),
                        7,
                        ask.terms(),
                        CriticalPath.START,
                        60_000,
                        batch)));
    peers.pass(5);
    peers.release();

    assertThat(peers.finish(answer).rows()).containsExactlyInAnyOrderElementsOf(ROWS);
  }

  @ParameterizedTest
  @ValueSource(strings = {".export source.", ".export status."})
  void aMakerThatWithdrawsAnExportBetweenTwoVisitsSendsNothingMore(String kept) {
    String maker =
        SOURCE + "component(1, 2, d). component(3, 4, c). status(1, first). status(4, secret).";
    var peers = new Peers("", BUYER, maker, SOURCE + "component(2, 3, c). status(2, other).");
    peers.hold((_, to) -> to == 6);
    Peers.Answer answer = peers.start(AUDIT, true, false);
    peers.pass(20);
    assertThat(answer.rows()).containsExactly("1 c first");
    peers.supersede('c', maker.replace(".export source, status.", kept));
    peers.release();

    assertThat(peers.finish(answer).missing()).containsExactly("c denied");
    assertThat(peers.heardBy('a')).doesNotContain("secret");
  }

  /** A maker may have forgotten its visits by then, and would take those numbers for guesses. */
  @Test
  void theOriginVouchesForEachPartOfItsWalkThatItAsksAboutAgain() {
    String maker = SOURCE + ".export component. component(1, 2, c). status(1, ok). status(2, ok).";
    var peers = new Peers("", BUYER, maker);
    peers.tamper(this::noted);

    assertThat(peers.asOwner("?- source@b(0, P, M), status@M(P, S), component@M(P, C, _).").rows())
        .containsExactly("1 c ok 2");
    List<String> vouched = new ArrayList<>();
    InvocationHandler handler =
        (_, entry, arguments) ->
            entry.getName().equals("vouched") && vouched.add(arguments[2].toString());
    var receiver =
        (Batch)
            Proxy.newProxyInstance(
                Batch.class.getClassLoader(), new Class<?>[] {Batch.class}, handler);
    var headers = new CallHeaders(new MemoryBudget(1 << 20).open(new Asker(0, "tester")));
    for (Message message : sent) {
      if (message instanceof Message.Work work) {
        BatchReader.read(work.batch(), headers, receiver);
      }
    }
    assertThat(vouched).contains("[1]", "[2]");
  }

  private Message noted(Message message) {
    sent.add(message);
    return message;
  }

  private Stream<Message.Report> reports() {
    return sent.stream().filter(Message.Report.class::isInstance).map(Message.Report.class::cast);
  }

  private long answeredOnTheWalk() {
    return reports()
        .flatMap(report -> report.visited().stream())
        .flatMap(visited -> WalkEntries.read(visited.entries()).stream())
        .filter(entry -> (entry.flags() & WalkEntry.ANSWERED) != 0)
        .count();
  }
}
