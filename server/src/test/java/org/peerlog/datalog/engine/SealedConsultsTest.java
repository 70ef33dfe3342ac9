package org.peerlog.datalog.engine;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.datalog.engine.api.EngineLimits;
import org.peerlog.datalog.engine.kept.KeptStore;
import org.peerlog.datalog.engine.kept.MemoryFiles;
import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.engine.wire.SealedConsults;
import org.peerlog.datalog.engine.wire.SealedConsults.Sealed;
import org.peerlog.datalog.engine.wire.Visit;
import org.peerlog.datalog.engine.wire.VisitReply;

/** A walk whose makers b and c ask their certifier d. Peer e makes parts, and asks nobody. */
class SealedConsultsTest {
  private static final String AUDIT = "?- source(0, P, M), status@M(P, S).";
  private static final String SOURCE =
      """
      .export source, status.
      component(none, none, none).
      source(A, P, M) :- component(A, P, M).
      source(A, P, M) :- component(A, C, S), source@S(C, P, M).
      .mode status(+, ?).
      """;
  private static final String CLIENT =
      SOURCE
          + """
          status(P, Until) :- Until = max { U : approved@d(P, U) }.
          status(P, none) :- not approved@d(P, _).
          """;
  private static final String ORIGIN =
      SOURCE + "status(0, new). component(0, 1, b). component(0, 2, c). component(0, 5, e).";
  private static final String APPROVALS =
      " approved(1, 2030). approved(2, 2028). approved(2, 2029). approved(4, 2031).";
  private static final List<String> ROWS =
      List.of("1 b 2030", "2 c 2029", "3 b none", "4 c 2031", "5 e ok");
  private static final int B_NODE = 2;
  private static final int C_NODE = 4;
  private static final int D = 3;
  private static final int D_NODE = 6;
  private static final int E_NODE = 8;

  private final List<Message> sent = new ArrayList<>();
  private UnaryOperator<Message> edit = UnaryOperator.identity();

  private Peers withCertifier(String rules) {
    return watched(CLIENT + "component(1, 3, b).", CLIENT + "component(2, 4, c).", rules);
  }

  private Peers watched(String b, String c, String d) {
    Peers peers = new Peers(ORIGIN, b, c, d, SOURCE + "status(5, ok).").withSeals();
    peers.tamper(this::noted);
    return peers;
  }

  private Message noted(Message message) {
    sent.add(edit.apply(message));
    return sent.getLast();
  }

  private Peers usual() {
    return withCertifier(".export approved." + APPROVALS);
  }

  @ParameterizedTest
  @ValueSource(strings = {".export approved.", ".export approved to a, b, c."})
  void aCertifierIsVisitedOnceForAllItsClientsAndNoSiteIsOpened(String exports) {
    Peers peers = withCertifier(exports + APPROVALS);

    Peers.Answer answer = peers.asAuditor(AUDIT);

    assertThat(answer.rows()).containsExactlyInAnyOrderElementsOf(ROWS);
    assertThat(answer.missing()).isEmpty();
    assertThat(answer.verdict().versions()).containsOnlyKeys("a", "b", "c", "d", "e");
    assertThat(sent).noneMatch(Message.Ledgered.class::isInstance);
    assertThat(visits()).filteredOn(visit -> !visit.consults().asks().isEmpty()).hasSize(1);
    peers.pass(5000);
    assertThat(peers.disclosedByCaller())
        .contains("a: b status 2 2", "a: c status 2 2")
        .filteredOn(entry -> entry.contains("approved"))
        .containsExactlyInAnyOrder("b: d approved 2 1", "c: d approved 2 3");
  }

  @Test
  void aCertifierAnswersOnlyTheClientThatItExportsTo() {
    Peers.Answer answer = withCertifier(".export approved to a, b." + APPROVALS).asAuditor(AUDIT);

    assertThat(answer.missing()).containsExactly("d denied");
    assertThat(answer.rows()).containsExactlyInAnyOrder("1 b 2030", "3 b none", "5 e ok");
  }

  @Test
  void norDoesAClientHearWhatAnotherOnItsNodeWasTold() {
    String client = CLIENT + "status(_P, U) :- approved@d(4, U).";
    Peers peers = watched(client, client, ".export approved to a, b. approved(4, 2031).");
    peers.onSharedNodes();

    Peers.Answer answer = peers.asAuditor(AUDIT);

    assertThat(answer.missing()).containsExactly("d denied");
    assertThat(answer.rows()).containsExactlyInAnyOrder("1 b none", "1 b 2031", "5 e ok");
  }

  @ParameterizedTest
  @ValueSource(strings = {".export approved to b, c.", ""})
  void aCertifierTellsNothingInAQueryWhoseOriginItDoesNotList(String exports) {
    Peers.Answer answer = withCertifier(exports + APPROVALS).asAuditor(AUDIT);

    assertThat(answer.missing()).containsExactly("d denied");
    assertThat(answer.rows()).containsExactly("5 e ok");
  }

  @Test
  void aRecordThatRestsOnACertifierIsNeverConfirmed() {
    var settings = new KeptStore.Settings(1 << 20, 1 << 20, 1, Map.of());
    Peers peers =
        usual()
            .withTokenTables()
            .onSharedNodes()
            .keeping(new KeptStore(settings, new MemoryFiles()));
    assertThat(peers.asAuditor(AUDIT).rows()).containsExactlyInAnyOrderElementsOf(ROWS);
    peers.changeStory('d', ".export approved. approved(3, 2040).");

    Peers.Answer answer = peers.asAuditor(AUDIT);

    assertThat(answer.rows())
        .containsExactlyInAnyOrder("1 b none", "2 c none", "3 b 2040", "4 c none", "5 e ok");
    assertThat(answer.verdict().stats().confirmed()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, SealedConsults.MOST_IN_A_ROW, SealedConsults.MOST_IN_A_ROW + 1})
  void aFewCallsInARowStayOnTheWalk(int calls) {
    var client = new StringBuilder(SOURCE + "status(X0, X%d) :- ".formatted(calls));
    for (int i = 0; i < calls; i++) {
      client.append("next@d(X%d, X%d)%s".formatted(i, i + 1, i + 1 < calls ? ", " : "."));
    }
    String certifier = ".export next. .mode next(+, ?). next(X, Y) :- Y = X + 10.";

    Peers.Answer answer = watched(client.toString(), client.toString(), certifier).asAuditor(AUDIT);

    assertThat(answer.rows())
        .containsExactlyInAnyOrder("1 b " + (1 + 10 * calls), "2 c " + (2 + 10 * calls), "5 e ok");
    assertThat(sent.stream().anyMatch(Message.TableCalls.class::isInstance))
        .isEqualTo(calls > SealedConsults.MOST_IN_A_ROW);
  }

  @Test
  void aCertifiersOtherCopyAnswersIfTheFirstIsCutOff() {
    Peers peers = usual();
    peers.cut((_, to) -> to == D_NODE);

    Peers.Answer answer = peers.asAuditor(AUDIT);

    assertThat(answer.missing()).isEmpty();
    assertThat(answer.rows()).containsExactlyInAnyOrderElementsOf(ROWS);
  }

  @Test
  void aSilentCertifierIsBlamedAndNotItsClients() {
    Peers peers = usual();
    peers.deadline = Duration.ofSeconds(3);
    peers.hold((_, to) -> to / 2 == D);

    Peers.Answer answer = peers.asAuditor(AUDIT);

    assertThat(answer.missing()).singleElement().asString().startsWith("d ");
    assertThat(answer.rows()).containsExactly("5 e ok");
  }

  @Test
  void aSilentMakerWithManyPartsDoesNotHoldTheAsksBack() {
    Peers peers = usual();
    var origin = new StringBuilder(ORIGIN);
    for (int part = 10; part < 30; part++) {
      origin.append("component(0, %d, e). ".formatted(part));
    }
    peers.installAtOrigin(origin.toString());
    peers.deadline = Duration.ofSeconds(1);
    peers.hold((_, to) -> to >= E_NODE);

    Peers.Answer answer = peers.asAuditor(AUDIT);

    assertThat(answer.missing()).singleElement().asString().startsWith("e ");
    assertThat(answer.rows()).containsExactlyInAnyOrderElementsOf(ROWS.subList(0, 4));
  }

  /** Otherwise the first answer's visit would be a round, for whose end the second would wait. */
  @Test
  void answersThatComeAMomentApartGoBackInOneRound() {
    String certifier = SOURCE + ".export approved. status(5, ok)." + APPROVALS;
    Peers peers =
        new Peers(ORIGIN, CLIENT, CLIENT.replace("@d", "@e"), certifier, certifier).withSeals();
    peers.installAtOrigin(SOURCE + "status(0, new). component(0, 1, b). component(0, 2, c).");
    peers.hold((_, to) -> to >= D_NODE);
    Peers.Answer answer = peers.start(AUDIT, false, false);
    peers.pass(20);
    peers.hold((_, to) -> to == B_NODE || to == C_NODE);

    peers.release(D_NODE);
    peers.pass(4);
    peers.release(E_NODE);
    peers.pass(4);

    assertThat(List.of(peers.heldFor(B_NODE), peers.heldFor(C_NODE))).containsOnly(1L);
    peers.release();
    assertThat(peers.finish(answer).rows()).containsExactlyInAnyOrder("1 b 2030", "2 c 2029");
  }

  @Test
  void nothingSealedGoesToOrFromAnOlderNode() {
    Peers peers = usual().speaking(SealedConsults.FIRST_WIRE_VERSION - 1);

    assertThat(peers.asAuditor(AUDIT).rows()).containsExactlyInAnyOrderElementsOf(ROWS);
    assertThat(visits()).allMatch(visit -> visit.consults().equals(SealedConsults.InVisit.NONE));
    assertThat(sent)
        .noneMatch(each -> each instanceof VisitReply it && !it.consults().asks().isEmpty());
  }

  @Test
  void nothingGoesByWayOfTheOriginWhereAnOperatorForbidsIt() {
    Peers peers =
        new Peers(
                EngineLimits.usual(65_536),
                ORIGIN,
                CLIENT,
                CLIENT,
                ".export approved." + APPROVALS,
                CLIENT)
            .withSeals();
    peers.tamper(this::noted);

    assertThat(peers.asAuditor(AUDIT).rows())
        .containsExactlyInAnyOrder("1 b 2030", "2 c 2029", "5 e none");
    assertThat(sent)
        .noneMatch(each -> each instanceof VisitReply it && !it.consults().asks().isEmpty());
  }

  /** The origin, or the maker that sealed it, passes an ask off as the other maker's. */
  @Test
  void anAskIsNotAnsweredInAnotherPeersName() {
    Peers peers = withCertifier(".export approved to a, b." + APPROVALS);
    edit =
        editingVisits(
            (visit, consults) -> {
              List<Sealed> asks = new ArrayList<>();
              for (Sealed ask : consults.asks()) {
                long context = SealedConsults.context(visit.attempt(), /* isAnswer= */ false);
                if (new ClearSeals(D_NODE).open(B_NODE, context, ask.bytes())
                    instanceof byte[] it) {
                  ask = new Sealed(C_NODE, new ClearSeals(C_NODE).seal(D_NODE, context, it));
                }
                asks.add(ask);
              }
              return new SealedConsults.InVisit(asks, consults.answers());
            });

    peers.asAuditor(AUDIT);

    assertThat(visits()).anyMatch(visit -> visit.consults().asks().size() == 2);
    assertThat(visits()).allMatch(visit -> visit.consults().answers().isEmpty());
  }

  /** Each answer reaches its maker with another date, under the seal of another node. */
  @Test
  void anotherNodeCannotAnswerForTheCertifier() {
    Peers peers = watched(CLIENT, SOURCE + "status(2, ok).", ".export approved. approved(1, old).");
    edit =
        editingVisits(
            (visit, consults) -> {
              List<Sealed> answers = new ArrayList<>();
              for (Sealed answer : consults.answers()) {
                long context = SealedConsults.context(visit.attempt(), /* isAnswer= */ true);
                byte[] it = answer.bytes();
                byte[] forged = Arrays.copyOfRange(it, Integer.BYTES, it.length);
                forged[forged.length - 1] = 'x';
                answers.add(
                    new Sealed(E_NODE, new ClearSeals(E_NODE).seal(B_NODE, context, forged)));
              }
              return new SealedConsults.InVisit(consults.asks(), answers);
            });

    assertThat(peers.asAuditor(AUDIT).rows())
        .containsExactlyInAnyOrder("1 b old", "2 c ok", "5 e ok");
    assertThat(visits()).anyMatch(visit -> !visit.consults().answers().isEmpty());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"garbled asks", "unknown callee", "wrong places", "no answers", "garbled answers"})
  void whatIsLostOrDamagedIsLeftToTheTables(String harm) {
    Peers peers = usual();
    edit =
        message -> {
          if (!(message instanceof VisitReply reply)) {
            return message;
          }
          List<SealedConsults.Ask> asks = new ArrayList<>();
          for (SealedConsults.Ask ask : reply.consults().asks()) {
            asks.add(
                new SealedConsults.Ask(
                    harm.equals("unknown callee") ? 99 : ask.peer(),
                    harm.equals("wrong places") ? IntList.of(77) : ask.places(),
                    harm.equals("garbled asks") ? cut(ask.sealed()) : ask.sealed()));
          }
          List<byte[]> answers =
              reply.consults().answers().stream()
                  .filter(_ -> !harm.equals("no answers"))
                  .map(each -> harm.equals("garbled answers") ? cut(each) : each)
                  .toList();
          return RecordEntries.with(reply, new SealedConsults.InReply(asks, answers));
        };

    Peers.Answer answer = peers.asAuditor(AUDIT);

    assertThat(answer.rows()).containsExactlyInAnyOrderElementsOf(ROWS);
    assertThat(answer.missing()).isEmpty();
    assertThat(answer.verdict().stats().attempts()).isEqualTo(1);
    assertThat(sent).anyMatch(Message.TableCalls.class::isInstance);
  }

  @Test
  void aPortfolioOfCertifiedPartsNeedsNoSite() {
    String client =
        CLIENT
            + """
            .mode component(+, ?, ?). .mode source(+, ?, ?).
            component(A, B, b) :- A != none, A < 16384, B = 2 * A.
            component(A, B, c) :- A != none, A < 16384, B = 2 * A + 1.
            """;
    Peers peers =
        watched(client, client, ".export approved. .mode approved(+, ?). approved(P, P).");
    peers.installAtOrigin(SOURCE + "status(0, new). component(0, 1, b).");
    peers.deadline = Duration.ofMinutes(20);

    Peers.Answer answer = peers.asAuditor(AUDIT);

    assertThat(answer.missing()).isEmpty();
    assertThat(answer.cells).hasSize(32767).allMatch(row -> row.getFirst().equals(row.getLast()));
    assertThat(visits()).anyMatch(Visit::isLong);
    assertThat(sent).noneMatch(Message.Ledgered.class::isInstance);
  }

  private static byte[] cut(byte[] sealed) {
    return Arrays.copyOf(sealed, Integer.BYTES + 3);
  }

  private List<Visit> visits() {
    return sent.stream().filter(Visit.class::isInstance).map(Visit.class::cast).toList();
  }

  private static UnaryOperator<Message> editingVisits(
      BiFunction<Visit, SealedConsults.InVisit, SealedConsults.InVisit> change) {
    return message ->
        message instanceof Visit it
            ? new Visit(
                it.query(),
                it.attempt(),
                it.id(),
                it.terms(),
                it.criticalPath(),
                it.millisLeft(),
                it.isLong(),
                it.shape(),
                it.versions(),
                it.calls(),
                it.checks(),
                it.keeps(),
                it.held(),
                it.ended(),
                change.apply(it, it.consults()),
                /* lessons= */ null)
            : message;
  }
}
