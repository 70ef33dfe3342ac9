package org.peerlog.datalog.engine;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.kept.KeptStore;
import org.peerlog.datalog.engine.kept.Likeness;
import org.peerlog.datalog.engine.kept.MemoryFiles;
import org.peerlog.datalog.engine.wire.Confirmations;
import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.engine.wire.Visit;
import org.peerlog.datalog.engine.wire.VisitReply;

/** The origin's half of kept tables, on a chain from a to e whose audit has been asked once. */
class KeptWalkTest {
  private static final String RULES =
      """
      bom(none, none, none).
      source(P, C, S) :- bom(P, C, S).
      source(P, X, M) :- bom(P, C, S), source@S(C, X, M).
      """;
  private static final String OPEN =
      RULES + "graded(P, \"A\") :- status(P, _). .export source, status, graded.";
  private static final String AUDIT = "?- source(top, P, M), status@M(P, S).";
  private static final List<String> ROWS =
      List.of("wing b good", "rib c good", "spar d dubious", "skin e good");
  private static final int D = 3;

  private final MemoryFiles files = new MemoryFiles();
  private final KeptStore store =
      new KeptStore(
          new KeptStore.Settings(1 << 20, 1 << 20, 1, Map.of("graded", new Likeness("status", 0))),
          files);
  private final List<Visit> visits = new ArrayList<>();
  private final Peers peers =
      new Peers(
              rulesOf("top", "good", "wing, b"),
              rulesOf("wing", "good", "rib, c"),
              rulesOf("rib", "good", "spar, d"),
              rulesOf("spar", "dubious", "skin, e"),
              rulesOf("skin", "good", ""))
          .keeping(store);

  @BeforeEach
  void askOnce() {
    Peers.Answer first = peers.asAuditor(AUDIT);
    assertThat(first.rows()).containsExactlyInAnyOrderElementsOf(ROWS);
    assertThat(first.verdict().stats().hops()).isEqualTo(5);
    peers.tamper(this::note);
  }

  @Test
  void aRepeatedAuditIsConfirmedInOneRoundTrip() {
    Peers.Answer answer = peers.asAuditor(AUDIT);

    assertThat(answer.rows()).containsExactlyInAnyOrderElementsOf(ROWS);
    assertThat(answer.verdict().versions()).containsOnlyKeys("a", "b", "c", "d", "e");
    assertThat(answer.verdict().stats().confirmed()).isEqualTo(4);
    assertThat(answer.verdict().stats().hops()).isEqualTo(2);
    assertThat(visits).hasSize(4).allMatch(visit -> visit.calls().length == 0);
  }

  @Test
  void aWalkWithMinutesLeftGuessesLessFarAheadAndConfirmsAsMuch() {
    String tree =
        """
        bom(A, B, %1$s) :- A < 2048, B = 2 * A.
        bom(A, B, %1$s) :- A < 2048, B = 2 * A + 1.
        .mode bom(+, ?, ?). .mode source(+, ?, ?).
        """;
    var roomy = new KeptStore.Settings(1 << 24, 1 << 24, 1, Map.of());
    Peers three =
        new Peers(
                rulesOf("top", "good", "1, b"),
                rulesOf("1", "good", "") + tree.formatted("c"),
                rulesOf("2", "good", "") + tree.formatted("b"))
            .keeping(new KeptStore(roomy, new MemoryFiles()));
    KeptCostTest.askOverSlowNetwork(three, AUDIT);
    three.tamper(this::note);
    Peers.Answer hurried = three.asAuditor(AUDIT);
    int heldAtFirst = visits.getFirst().held().length + visits.get(1).held().length;
    visits.clear();
    three.deadline = Duration.ofMinutes(20);

    Peers.Answer patient = three.asAuditor(AUDIT);

    assertThat(patient.rows()).containsExactlyInAnyOrder("1 b good", "2 c good");
    assertThat(visits.getFirst().held().length + visits.get(1).held().length)
        .isBetween(heldAtFirst / 4, heldAtFirst * 3 / 4);
    assertThat(patient.verdict().stats().confirmed())
        .isEqualTo(hurried.verdict().stats().confirmed())
        .isEqualTo(4095);
  }

  @Test
  void bytesAreCountedBetweenThePeersOfOneNode() {
    peers.useDirectoryAt(
        _ -> true,
        old ->
            new Directory(
                2,
                old.nodes(),
                old.peers().stream().map(it -> new Peer(it.id(), it.name(), 0, 1)).toList()));
    long confirming = peers.asAuditor(AUDIT).verdict().stats().bytes();
    store.retain(_ -> false, _ -> false);

    assertThat(confirming)
        .isPositive()
        .isLessThan(peers.asAuditor(AUDIT).verdict().stats().bytes());
  }

  @Test
  void aShapeThatDiffersByOneColumnIsMadeFromTheOthersRecords() {
    String graded = "?- source(top, P, M), graded@M(P, G).";
    assertThat(peers.asAuditor(graded).verdict().stats().confirmed()).isZero();
    assertThat(onDisk().split("skin", -1)).as("in the one record that calls it").hasSize(2);

    Peers.Answer answer = peers.asAuditor(graded);

    assertThat(answer.rows())
        .containsExactlyInAnyOrder("wing b A", "rib c A", "spar d A", "skin e A");
    assertThat(answer.verdict().stats().confirmed()).isEqualTo(4);
    assertThat(peers.asAuditor(AUDIT).verdict().stats().confirmed()).isEqualTo(4);
  }

  @Test
  void aChangedRecordIsFetchedAndThenKeptInItsTurn() {
    change('c', rulesOf("rib", "bad", "spar, d"));

    for (int confirmed : new int[] {3, 4}) {
      Peers.Answer answer = peers.asAuditor(AUDIT);
      assertThat(answer.rows()).contains("rib c bad").doesNotContain("rib c good").hasSize(4);
      assertThat(answer.verdict().stats().confirmed()).isEqualTo(confirmed);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFormerSupplierIsNeitherAwaitedNorNamed(boolean isSilent) {
    change('c', rulesOf("rib", "good", ""));
    peers.hold((_, to) -> isSilent && to / 2 == D);

    Peers.Answer answer = peers.asAuditor(AUDIT);

    assertThat(answer.rows()).containsExactlyInAnyOrder("wing b good", "rib c good");
    assertThat(answer.missing()).isEmpty();
    assertThat(answer.verdict().versions()).containsOnlyKeys("a", "b", "c");
    assertThat(answer.verdict().stats().attempts()).isEqualTo(1);
    assertThat(answer.verdict().stats().elapsedMillis()).isLessThan(100);
  }

  @Test
  void aSilentSupplierIsNamedAndNothingBehindItCounts() {
    peers.hold((_, to) -> to / 2 == D);

    Peers.Answer answer = peers.asAuditor(AUDIT);

    assertThat(answer.rows()).containsExactlyInAnyOrder("wing b good", "rib c good");
    assertThat(answer.missing()).containsExactly("d deadline");
    assertThat(answer.verdict().versions()).containsOnlyKeys("a", "b", "c");
  }

  @Test
  void aGuessWhoseReplyIsLostIsAskedAgain() {
    peers.hold((from, _) -> from / 2 == D);
    Peers.Answer answer = peers.start(AUDIT, false, false);
    peers.pass(50);
    peers.loseWhatIsHeld();

    assertThat(peers.finish(answer).rows()).containsExactlyInAnyOrderElementsOf(ROWS);
    assertThat(answer.missing()).isEmpty();
  }

  @Test
  void aNodeThatIsLostBeforeItIsNeededCostsNoAttempt() {
    peers.hold((from, to) -> from / 2 == 1 || to / 2 == D);
    Peers.Answer answer = peers.start(AUDIT, false, false);
    peers.pass(20);
    peers.restart(2 * D);
    peers.release(0);
    peers.loseWhatIsHeld();

    assertThat(peers.finish(answer).rows()).containsExactlyInAnyOrderElementsOf(ROWS);
    assertThat(answer.verdict().stats().attempts()).isEqualTo(1);
    assertThat(answer.verdict().stats().elapsedMillis()).isLessThan(250);
  }

  /** As in {@link CheckedVersionTest}: d has received the query once it has confirmed a guess. */
  @ParameterizedTest(name = "written since: {0}")
  @ValueSource(booleans = {false, true})
  void aVersionThatWasReadOnlyToConfirmIsNotReplacedByALaterOne(boolean isWritten) {
    peers.hold((from, to) -> to == 2 || from / 2 == D);
    Peers.Answer answer = peers.start(AUDIT, false, false);
    peers.pass(20);
    peers.release(2);
    peers.hold((from, _) -> from / 2 == D);
    peers.restartUnnoticed(2 * D);
    if (isWritten) {
      peers.write();
    }
    peers.pass(20);
    peers.loseWhatIsHeld();

    peers.finish(answer);
    assertThat(answer.verdict().versions().get("d")).isEqualTo(isWritten ? null : 1L);
    assertThat(answer.missing()).isEqualTo(isWritten ? List.of("d version_gone") : List.of());
  }

  @Test
  void aDamagedRecordIsNeverUsed() {
    store.maintain();
    files.files.replaceAll(
        (_, bytes) ->
            new String(bytes, ISO_8859_1).replace("dubious", "perfect").getBytes(ISO_8859_1));
    assertThat(onDisk()).contains("perfect");

    Peers.Answer answer = peers.asAuditor(AUDIT);

    assertThat(answer.rows()).containsExactlyInAnyOrderElementsOf(ROWS);
    assertThat(answer.verdict().stats().confirmed()).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {".export source.", ".export status."})
  void aWithdrawnExportIsDeniedAndErasesWhatWasKept(String exports) {
    assertThat(onDisk()).contains("dubious");
    change('d', RULES + exports + "status(spar, dubious). bom(spar, skin, e).");

    assertThat(peers.asAuditor(AUDIT).missing()).containsExactly("d denied");
    assertThat(onDisk()).doesNotContain("dubious").contains("good");
  }

  @Test
  void aDenialOfAnotherRelationErasesNothing() {
    change('d', rulesOf("spar", "dubious", "skin, e") + "secret(spar, x).");

    assertThat(peers.asAuditor("?- source(top, P, M), secret@M(P, S).").missing())
        .contains("d denied");
    assertThat(peers.asAuditor(AUDIT).verdict().stats().confirmed()).isEqualTo(4);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aConfirmationAtNoVersionOrAtASecondOneIsNotBelieved(boolean hasVersion) {
    List<Message.PeerWork> work =
        hasVersion ? List.of(new Message.PeerWork(D, 99, 0, 0, 0)) : List.of();
    editConfirmationsOfD(
        it -> new Confirmations(it.credit(), it.examined(), it.same(), it.digest(), work));

    Peers.Answer answer = peers.asAuditor(AUDIT);

    assertThat(answer.missing()).isNotEmpty();
    assertThat(answer.rows()).doesNotContain("spar d dubious");
  }

  private void editConfirmationsOfD(UnaryOperator<Confirmations> edit) {
    peers.tamper(
        message ->
            message instanceof VisitReply it
                    && it.confirmations() instanceof Confirmations word
                    && word.work().stream().anyMatch(work -> work.peer() == D)
                ? new VisitReply(
                    it.query(),
                    it.attempt(),
                    it.visit(),
                    it.criticalPath(),
                    it.credit(),
                    it.peers(),
                    it.failures(),
                    it.messages(),
                    it.records(),
                    it.paths(),
                    edit.apply(word),
                    it.consults(),
                    VisitReply.NO_HEIGHTS)
                : message);
  }

  private void change(char peer, String rules) {
    peers.write();
    peers.changeStory(peer, rules);
  }

  private Message note(Message message) {
    if (message instanceof Visit visit) {
      visits.add(visit);
    }
    return message;
  }

  private String onDisk() {
    store.maintain();
    return files.files.values().stream().map(it -> new String(it, ISO_8859_1)).collect(joining());
  }

  private static String rulesOf(String part, String status, String line) {
    return OPEN
        + "status(%s, %s).".formatted(part, status)
        + (line.isEmpty() ? "" : "bom(%s, %s).".formatted(part, line));
  }
}
