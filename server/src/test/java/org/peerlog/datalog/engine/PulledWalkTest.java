package org.peerlog.datalog.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.api.EngineLimits;
import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.engine.wire.RecordEntry;
import org.peerlog.datalog.engine.wire.Visit;
import org.peerlog.datalog.engine.wire.VisitReply;
import org.peerlog.datalog.engine.wire.WalkEntry;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;

/**
 * The origin's half of a walk. Tests that edit entries have the nodes speak as an older release
 * does.
 */
class PulledWalkTest {
  private static final String RULES =
      """
      source(P, C, S) :- bom(P, C, S).
      source(P, X, M) :- bom(P, C, S), source@S(C, X, M).
      """;
  private static final String OPEN = RULES + ".export source, status.";
  private static final String AUDIT = "?- source(top, P, M), status@M(P, S).";
  private static final List<String> ROWS =
      List.of("wing b good", "rib c good", "spar d bad", "skin e good");
  private static final int C = 2;
  private static final int D = 3;

  private final List<Message> sent = new ArrayList<>();

  @Test
  void aPartThatSeveralBuyersNameIsVisitedOnce() {
    Peers peers = consortium(OPEN);
    peers.tamper(this::note);

    assertThat(peers.asAuditor(AUDIT).rows()).containsExactlyInAnyOrderElementsOf(ROWS);
    assertThat(visitedPeers()).containsExactlyInAnyOrder(1, 2, 3, 4);
    assertThat(sent).filteredOn(VisitReply.class::isInstance).hasSize(4);
    assertThat(sent)
        .noneMatch(each -> each instanceof Message.Ledgered || each instanceof Message.Report);
  }

  @Test
  void aVisitDoesNotGetRoundAnExportThatLeavesOutTheTrueCaller() {
    Peers peers = consortium(RULES + ".export status. .export source to a.");

    for (int asked = 0; asked < 2; asked++) {
      assertThat(peers.asAuditor(AUDIT).missing()).containsExactly("c denied");
    }
  }

  @Test
  void onlyTheFirstQueryStartsOverForAPeerThatRefusesVisits() {
    Peers peers = consortium(RULES + ".export status. .export source to a, b.");

    for (int attempts : new int[] {2, 1}) {
      Peers.Answer answer = peers.asAuditor(AUDIT);
      assertThat(answer.rows()).containsExactlyInAnyOrderElementsOf(ROWS);
      assertThat(answer.missing()).isEmpty();
      assertThat(answer.verdict().stats().attempts()).isEqualTo(attempts);
    }
    assertThat(peers.disclosedByCaller())
        .contains("b: c source 1 1")
        .doesNotContain("a: c source 1 1");
  }

  @ParameterizedTest
  @ValueSource(
      ints = {
        WalkEntry.ANSWERED | WalkEntry.CALLED,
        WalkEntry.CALL | WalkEntry.OFFER | WalkEntry.KEPT,
        WalkEntry.CALL | WalkEntry.OFFER | WalkEntry.REFUSED
      })
  void aBuyerCanNeitherAnswerForAMakerNorKeepItFromBeingAsked(int flags) {
    Peers peers = consortium(OPEN);
    editEntries(
        peers,
        entry ->
            entry.peer() == D && entry.flags() == (WalkEntry.CALL | WalkEntry.OFFER)
                ? entry.with(flags, Row.of(Value.of("good")))
                : entry);
    peers.changeStory('c', OPEN + "bom(none, none, c). status(rib, good).");
    peers.changeStory('e', OPEN + "bom(none, none, e). status(skin, good).");

    Peers.Answer answer = peers.asAuditor(AUDIT);

    assertThat(answer.rows()).containsExactlyInAnyOrderElementsOf(ROWS);
    assertThat(answer.missing()).isEmpty();
    assertThat(answer.verdict().stats().attempts()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"binding", "flags", "peer"})
  void aGarbledEntryCostsAnAttemptAndNoRow(String field) {
    Peers peers = consortium(OPEN);
    var isFirst = new AtomicBoolean(true);
    editEntries(
        peers,
        entry ->
            entry.peer() == C && isFirst.getAndSet(false)
                ? new WalkEntries.Entry(
                    field.equals("flags") ? 64 : entry.flags(),
                    field.equals("peer") ? 999 : C,
                    field.equals("binding") ? Row.EMPTY : entry.binding(),
                    entry.answers())
                : entry);

    Peers.Answer answer = peers.asAuditor(AUDIT);

    assertThat(answer.rows()).containsExactlyInAnyOrderElementsOf(ROWS);
    assertThat(answer.missing()).isEmpty();
    assertThat(answer.verdict().stats().attempts()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"no record", "flags", "place", "binding", "peer", "answer", "another's record"})
  void aGarbledReplyCostsAnAttemptAndNoRow(String fault) {
    Peers peers = consortium(OPEN);
    var isFirst = new AtomicBoolean(true);
    peers.tamper(
        RecordEntries.editing(
            C, entries -> isFirst.getAndSet(false) ? garbled(entries.getFirst(), fault) : entries));

    Peers.Answer answer = peers.asAuditor(AUDIT);

    assertThat(answer.rows()).containsExactlyInAnyOrderElementsOf(ROWS);
    assertThat(answer.missing()).isEmpty();
    assertThat(answer.verdict().stats().attempts()).isEqualTo(2);
  }

  /** Of c's rib, whose one call is for d's spar. */
  private static List<RecordEntries.Entry> garbled(RecordEntries.Entry rib, String fault) {
    var call =
        new RecordEntries.Call(
            fault.equals("peer") ? 999 : D,
            fault.equals("binding") ? Row.EMPTY : rib.calls().getFirst().binding());
    var own =
        new RecordEntries.Entry(
            fault.equals("flags") ? 64 : rib.flags(),
            fault.equals("place") ? 1 : 0,
            fault.equals("answer") ? new ByteWriter(8).putRow(Row.EMPTY).asRow() : rib.answers(),
            List.of(call));
    return switch (fault) {
      case "no record" -> List.of();
      case "another's record" ->
          List.of(own, new RecordEntries.Entry(rib.flags(), 1, rib.answers(), List.of()));
      default -> List.of(own);
    };
  }

  @Test
  void anAnswerThatARecordHasTwiceGivesOneRow() {
    Peers peers = consortium(OPEN);
    Row bad = Row.of(Value.of("bad"));
    Row twice = new ByteWriter(16).putRow(bad).putRow(bad).asRow();
    peers.tamper(
        RecordEntries.editing(
            D,
            spar ->
                List.of(new RecordEntries.Entry(spar.getFirst().flags(), 0, twice, List.of()))));
    Peers.Answer answer = peers.asAuditor(AUDIT);
    assertThat(answer.rows()).containsExactlyInAnyOrderElementsOf(ROWS);
    assertThat(answer.missing()).isEmpty();
  }

  @Test
  void aReplyThatIsLostUnnoticedCostsOnlyItsOwnCalls() {
    Peers peers = consortium(OPEN);
    peers.hold((from, _) -> from / 2 == C);
    Peers.Answer answer = peers.start(AUDIT, false, false);
    peers.pass(50);
    peers.loseWhatIsHeld();
    peers.hold((_, _) -> false);
    peers.tamper(this::note);
    peers.write();
    peers.finish(answer);

    assertThat(visitedPeers()).containsExactly(C);
    assertThat(answer.rows()).containsExactlyInAnyOrderElementsOf(ROWS);
    assertThat(answer.missing()).isEmpty();
    assertThat(answer.verdict().stats().attempts()).isEqualTo(1);
    assertThat(answer.verdict().versions().values()).containsOnly(1L);
  }

  @Test
  void answersThatTheOriginsTablesWorkOnAreFetchedAgainAfterAFault() {
    Peers peers = consortium(OPEN);
    peers.tamper(this::note);
    peers.hold((_, to) -> to == 2 * D);
    Peers.Answer answer =
        peers.start("?- source(top, P, M), status@M(P, S), not status@M(P, ugly).", false, false);
    peers.pass(50);
    assertThat(visitedPeers()).contains(C);

    peers.origin().lost(2 * D);
    peers.finish(answer);

    assertThat(answer.rows()).containsExactlyInAnyOrderElementsOf(ROWS);
    assertThat(answer.missing()).isEmpty();
  }

  @Test
  void aCallThatAReplyLeavesOutIsMadeAgain() {
    var peers =
        new Peers(
            OPEN + "bom(top, wing, b). bom(top, tail, b). bom(top, fin, b). status(top, good).",
            OPEN + "bom(none, none, b). status(wing, good). status(tail, bad). status(fin, good).");
    peers.tamper(RecordEntries.editing(1, entries -> List.of(entries.getLast())));

    Peers.Answer answer = peers.asAuditor(AUDIT);

    assertThat(answer.rows()).containsExactlyInAnyOrder("wing b good", "tail b bad", "fin b good");
    assertThat(answer.missing()).isEmpty();
    assertThat(answer.verdict().stats().attempts()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {RecordEntry.CALLED | RecordEntry.ANSWERED, RecordEntry.FAILED})
  void aPartThatAReplyHasNoAnswerForKeepsItsOwnRow(int flags) {
    Peers peers = consortium(OPEN);
    peers.tamper(
        RecordEntries.editing(
            D, _ -> List.of(new RecordEntries.Entry(flags, 0, Row.EMPTY, List.of()))));

    Peers.Answer answer =
        peers.start(
            "row(P, M, none) :- source(top, P, M). row(P, M, S) :- source(top, P, M), status@M(P,"
                + " S). ?- row(P, M, S).",
            false,
            false);
    answer.needsEveryOwnRow = false;
    peers.finish(answer);

    assertThat(answer.rows())
        .containsExactlyInAnyOrder("wing b good", "rib c good", "skin e good", "spar d none");
  }

  @ParameterizedTest
  @ValueSource(strings = {"entry", "answer", "padded peer", "padded length"})
  void aMakerThatSaysTheSameTwiceGivesOneRow(String repeated) {
    Peers peers = consortium(OPEN);
    var isFirst = new AtomicBoolean(true);
    editReplies(
        peers,
        entries -> {
          var out = new ByteWriter(64);
          for (WalkEntries.Entry entry : entries) {
            boolean repeats =
                entry.peer() == D && entry.has(WalkEntry.ANSWERED) && isFirst.getAndSet(false);
            Row bad = Row.of(Value.of("bad"));
            boolean inOneEntry = repeats && repeated.equals("answer");
            byte[] once =
                WalkEntries.write(
                    List.of(inOneEntry ? entry.with(entry.flags(), bad, bad) : entry));
            out.putRaw(once, 0, once.length);
            int padded = List.of("", "padded peer", "padded length").indexOf(repeated);
            for (int at = 0; repeats && at < once.length; at++) {
              if (at == padded) {
                out.putByte(once[at] | 0x80).putByte(0);
              } else {
                out.putByte(once[at]);
              }
            }
          }
          return out.toArray();
        });

    Peers.Answer answer = peers.asAuditor(AUDIT);

    assertThat(isFirst).isFalse();
    assertThat(answer.rows()).containsExactlyInAnyOrderElementsOf(ROWS);
    assertThat(answer.missing()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRowThatWasGivenByKeyMustComeAgainUnchangedOnceTheWalkIsGivenUp(boolean changes) {
    Peers peers = consortium(OPEN);
    peers.tamper(RecordEntries.editing(C, entries -> garbled(entries.getFirst(), "peer")));
    peers.hold((_, to) -> to / 2 == C);
    Peers.Answer answer = peers.start(AUDIT, false, false);
    var keyed = new RejoinedRows(answer);
    answer.keyedRows = keyed;
    peers.pass(20);
    assertThat(keyed.taken).isEqualTo(3);

    peers.changeStory(
        'd', OPEN + "bom(none, none, d). status(spar, %s).".formatted(changes ? "good" : "bad"));
    peers.hold((_, _) -> false);
    peers.release();
    peers.finish(answer);

    assertThat(answer.verdict().stats().attempts()).isEqualTo(2);
    assertThat(answer.rows()).containsAll(ROWS).hasSize(ROWS.size() + (changes ? 1 : 0));
    assertThat(answer.verdict().isComplete()).isEqualTo(!changes);
  }

  @Test
  void aPartHasItsOwnRowThoughItsMakerIsSilent() {
    Peers peers = consortium(OPEN);
    peers.hold((_, to) -> to / 2 == D);

    Peers.Answer answer =
        peers.asAuditor(
            "row(P, M, none) :- source(top, P, M). row(P, M, S) :- source(top, P, M), status@M(P,"
                + " S). ?- row(P, M, S).");

    assertThat(answer.rows()).contains("spar d none", "rib c good").doesNotContain("spar d bad");
    assertThat(answer.missing()).containsExactly("d deadline");
  }

  @Test
  void eachPartKeepsItsOwnAnswersWhileALongQueueIsListed() {
    var lines = new StringBuilder();
    IntStream.rangeClosed(1, 200).forEach(line -> lines.append("line(%d). ".formatted(line)));
    var rareReports = new EngineLimits(4096, Integer.MAX_VALUE, 1 << 20, 8 << 10, 0, 32_768, 400);
    var peers =
        new Peers(
            rareReports,
            OPEN + "bom(top, 0, b). status(top, good).",
            OPEN
                + lines
                + """
                .mode bom(+, ?, ?). .mode source(+, ?, ?). .mode status(+, ?).
                bom(P, C, self) :- P <= 200, line(L), C = 200 * P + L.
                status(P, P).
                """);

    Peers.Answer answer = peers.asAuditor(AUDIT);

    assertThat(answer.missing()).isEmpty();
    assertThat(answer.cells).filteredOn(row -> !row.getFirst().equals(row.getLast())).isEmpty();
    assertThat(answer.cells).hasSize(1 + 200 + 200 * 200);
  }

  @Test
  void aLostNodeCostsOnlyTheVisitsThatItOwed() {
    Peers peers = consortium(OPEN);
    peers.tamper(this::note);
    peers.hold((_, to) -> to == 2 * D);
    Peers.Answer answer = peers.start(AUDIT, false, false);
    peers.pass(50);
    sent.clear();

    peers.origin().lost(2 * D);
    peers.deliver();
    peers.write();
    peers.finish(answer);

    assertThat(visitedPeers()).containsExactly(D);
    assertThat(answer.rows()).containsExactlyInAnyOrderElementsOf(ROWS);
    assertThat(answer.missing()).isEmpty();
    assertThat(answer.verdict().versions().values()).hasSize(5).containsOnly(1L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"silent", "answers nothing", "keeps it for ever"})
  void anUnansweredPartKeepsItsOwnRowWhenTheOthersAreLeftOut(String conduct) {
    Peers peers = consortium(OPEN);
    peers.hold((_, to) -> conduct.equals("silent") && to / 2 == D);
    int flags =
        WalkEntry.CALLED
            | (conduct.equals("answers nothing")
                ? WalkEntry.ANSWERED
                : WalkEntry.OFFER | WalkEntry.KEPT);
    editEntries(
        peers,
        entry -> entry.peer() == D && entry.has(WalkEntry.ANSWERED) ? entry.with(flags) : entry);

    Peers.Answer answer =
        peers.start(
            "row(P, M, none) :- source(top, P, M). row(P, M, S) :- source(top, P, M), status@M(P,"
                + " S). ?- row(P, M, S).",
            false,
            false);
    answer.needsEveryOwnRow = false;
    peers.finish(answer);

    assertThat(answer.rows())
        .containsExactlyInAnyOrder("wing b good", "rib c good", "skin e good", "spar d none");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aCopyThatMovesWhileAPartIsUnansweredLeavesTheAnswerComplete(boolean needsEveryOwnRow) {
    Peers peers = consortium(OPEN);
    peers.hold((_, to) -> to / 2 == D);
    Peers.Answer answer =
        peers.start(
            "row(P, M, none) :- source(top, P, M). row(P, M, S) :- source(top, P, M), status@M(P,"
                + " S). ?- row(P, M, S).",
            false,
            false);
    answer.needsEveryOwnRow = needsEveryOwnRow;
    peers.pass(50);

    peers.useDirectoryAt(
        _ -> true,
        old ->
            new Directory(
                2,
                old.nodes(),
                old.peers().stream()
                    .map(peer -> peer.id() == C ? new Peer(C, peer.name(), 2 * C, 9) : peer)
                    .toList()));
    peers.origin().lost(2 * D);
    peers.release();
    peers.finish(answer);

    assertThat(answer.verdict().stats().attempts()).isGreaterThan(1);
    assertThat(answer.rows()).containsAll(ROWS);
    assertThat(answer.verdict().missing()).isEmpty();
  }

  /** A site may run one subgoal both by its tables and by its record, as b is made to seem to. */
  @Test
  void anOwnRowThatCameByTablesIsFoundAgainThoughItsSubgoalIsDone() {
    var peers =
        new Peers(
            OPEN + "bom(top, wing, b). bom(top, rib, c). bom(top, spar, d). status(top, good).",
            OPEN
                + "bom(wing, rib, c). status(wing, good). source(wing, X, c) :- made@c(X), X != b.",
            OPEN + "bom(none, none, c). status(rib, good). made(rib). .export made.",
            OPEN + "bom(none, none, d). status(spar, bad).");
    editEntries(
        peers,
        entry ->
            entry.has(WalkEntry.ANSWERED)
                ? new WalkEntries.Entry(
                    entry.flags() | WalkEntry.CALLED,
                    entry.peer(),
                    entry.binding(),
                    entry.answers())
                : entry);
    peers.hold((_, to) -> to == 2 * D);
    Peers.Answer answer =
        peers.start(
            "row(P, M, none) :- source(top, P, M). row(P, M, S) :- source(top, P, M), status@M(P,"
                + " S). ?- row(P, M, S).",
            false,
            false);
    answer.needsEveryOwnRow = false;
    peers.pass(50);
    assertThat(answer.rows()).contains("rib c none", "rib c good");

    peers.origin().lost(2 * D);
    peers.origin().restored(2 * D);
    peers.release();
    peers.finish(answer);

    assertThat(answer.verdict().stats().attempts()).isGreaterThan(1);
    assertThat(answer.rows()).contains("spar d bad");
    assertThat(answer.verdict().missing()).isEmpty();
  }

  @Test
  void aPeerWhoseFirstVisitWaitsForItsRoundIsNamedAtTheDeadline() {
    var peers =
        new Peers(
            OPEN + "bom(top, wing, b). bom(top, rib, c). status(top, good).",
            OPEN + "bom(wing, spar, d). status(wing, good).",
            OPEN + "bom(none, none, c). status(rib, good).",
            OPEN + "bom(none, none, d). status(spar, bad).");
    peers.tamper(this::note);
    peers.hold((_, to) -> to / 2 == C);
    Peers.Answer answer = peers.start(AUDIT, false, false);
    peers.pass(7);
    peers.skip(60_000);

    assertThat(peers.finish(answer).missing())
        .containsExactlyInAnyOrder("c deadline", "d deadline");
    assertThat(visitedPeers()).doesNotContain(D);
  }

  private List<Integer> visitedPeers() {
    return sent.stream()
        .filter(Visit.class::isInstance)
        .flatMap(visit -> WalkEntries.read(((Visit) visit).calls()).stream())
        .map(WalkEntries.Entry::peer)
        .toList();
  }

  private Peers consortium(String rulesOfC) {
    return new Peers(
        OPEN + "bom(top, wing, b). status(top, good).",
        OPEN + "bom(wing, rib, c). bom(wing, spar, d). bom(wing, skin, e). status(wing, good).",
        rulesOfC + "bom(rib, spar, d). status(rib, good).",
        OPEN + "bom(none, none, d). status(spar, bad).",
        OPEN + "bom(skin, spar, d). status(skin, good).");
  }

  private Message note(Message message) {
    sent.add(message);
    return message;
  }

  private static void editEntries(Peers peers, UnaryOperator<WalkEntries.Entry> edit) {
    editReplies(peers, entries -> WalkEntries.write(entries.stream().map(edit).toList()));
  }

  private static void editReplies(Peers peers, Function<List<WalkEntries.Entry>, byte[]> edit) {
    peers
        .withoutVisits()
        .tamper(
            message -> {
              if (!(message instanceof Message.Report report)) {
                return message;
              }
              var copy = Forgeries.Report.copyOf(report);
              copy.visited.replaceAll(
                  each ->
                      new Message.Visited(
                          each.addressDigest(),
                          each.tag(),
                          edit.apply(WalkEntries.read(each.entries()))));
              return copy.build(report, report.site(), report.sequence());
            });
  }
}
