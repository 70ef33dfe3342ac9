package org.peerlog.datalog.engine;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.datalog.engine.api.Missing;
import org.peerlog.datalog.engine.wire.Batch;
import org.peerlog.datalog.engine.wire.CallHeader;
import org.peerlog.datalog.engine.wire.Codec;
import org.peerlog.datalog.engine.wire.CriticalPath;
import org.peerlog.datalog.engine.wire.FaultCause;
import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.engine.wire.ReturnAddress;
import org.peerlog.datalog.engine.wire.Terms;
import org.peerlog.datalog.store.Pin;
import org.peerlog.datalog.value.Dates;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;

/**
 * A member may make an answer incomplete, but never complete without a row that honest peers give.
 * The origin a is on node 0, the liar b on 2, and the honest c on 4. In each test the origin's
 * first frames for b and c are held up while b lies, and b's own engine then answers truthfully.
 */
class LyingMemberTest {
  private static final int ORIGIN = 0;
  private static final int LIAR = 2;
  private static final int HONEST = 4;
  private static final String BOTH = "r(X) :- p@b(X). r(X) :- p@c(X). ?- r(X).";
  private static final String NOTHING = ".export p. .decl p(x: int).";
  private static final String ONE = ".export p. p(1).";

  private final Forgeries forge = new Forgeries();

  /** The first work that each node was sent. */
  private final Map<Integer, Message.Work> work = new HashMap<>();

  /** Edits of the liar's first report. */
  private final List<Consumer<Forgeries.Report>> lies = new ArrayList<>();

  private Peers peers = new Peers("", NOTHING, ONE);
  private Peers.Answer answer = new Peers.Answer();
  private long nextId = 1000;
  private Message last = new Message.Check(0, 0);

  @Test
  void itCannotConsumeAMessageThatWasSentToAnother() {
    ask(BOTH);
    lies.add(report -> report.consumed.add(Message.nameOf(ORIGIN, workFor(HONEST).id())));

    assertIncompleteOr("1");
  }

  @Test
  void itCannotTakeTheIdOfAnotherSendersMessage() {
    ask(BOTH);
    Message.Work honest = workFor(HONEST);
    inject(HONEST, work(honest.attempt(), honest.id(), honest.terms(), new byte[0]));

    assertIncompleteOr("1");
  }

  @Test
  void itCannotRedirectAnotherSendersMessageToItself() {
    ask(BOTH);
    long id = workFor(HONEST).id();
    var redirect = new Forgeries.Report();
    redirect.consumed.add(Message.nameOf(ORIGIN, workFor(LIAR).id()));
    redirect.produced.add(new Message.Produced(id, LIAR, 0, 1));
    var consume = new Forgeries.Report();
    consume.consumed.add(Message.nameOf(LIAR, id));
    inject(ORIGIN, redirect.build(workFor(LIAR), 1, 0));
    inject(ORIGIN, consume.build(workFor(LIAR), 1, 1));

    assertIncompleteOr("1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itCannotSetTheDateByArrivingFirst(boolean underTheirOwnId) {
    peers = new Peers("", NOTHING, ".export p. p(D) :- D = today.");
    ask(BOTH);
    arriveFirstWith(Forgeries.on(Dates.of("1999-01-01"), workFor(HONEST).terms()), underTheirOwnId);

    assertIncompleteOr(Dates.TODAY.toString());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itCannotSetAVersionByArrivingFirst(boolean underTheirOwnId) {
    peers.write();
    ask(BOTH);
    Terms terms = Terms.decode(workFor(HONEST).terms());
    terms.pins().put(2, new Pin.Served(1));
    arriveFirstWith(terms, underTheirOwnId);

    assertIncompleteOr("1");
    assertThat(answer.verdict().versions()).containsEntry("c", 2L);
  }

  @Test
  void itCannotFinishAQueryThatIsNotItsOwn() {
    ask(BOTH);
    inject(HONEST, new Message.Finish(workFor(HONEST).query(), workFor(HONEST).attempt()));

    assertIncompleteOr("1");
    assertThat(answer.missing()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"DENIED", "EVALUATION_ERROR", "UNKNOWN_PEER"})
  void itCannotPutWordsIntoAnotherPeersEntry(Missing.Reason reason) {
    ask(BOTH);
    lies.add(
        report -> report.failures.add(new Message.Failure(0, new Missing("c", reason, "fraud"))));

    end();

    assertThat(answer.verdict().missing())
        .extracting(Missing::detail)
        .containsExactly("according to node n2, of [b]: not confirmed");
  }

  static List<FaultCause> faultsAtC() {
    return List.of(new FaultCause.TooBig(2), new FaultCause.NodeFull(2), new FaultCause.Bug(2));
  }

  @ParameterizedTest
  @MethodSource("faultsAtC")
  void aFaultThatItLaysOnAnotherPeerNamesIt(FaultCause cause) {
    ask(BOTH);
    inject(ORIGIN, new Message.Fault(workFor(LIAR).query(), workFor(LIAR).attempt(), cause));
    end();

    assertThat(answer.verdict().missing()).singleElement().asString().contains("node n2, of [b]");
  }

  @Test
  void itCannotSayThatTheOriginHasStopped() {
    ask(BOTH);
    var cause = new FaultCause.CopyUnavailable(0);
    inject(ORIGIN, new Message.Fault(workFor(LIAR).query(), workFor(LIAR).attempt(), cause));

    assertIncompleteOr("1");
    assertThat(answer.missing()).isEmpty();
  }

  @Test
  void workThatItClaimsToHaveSentIsNotHeldAgainstTheAddresseeAlone() {
    ask(BOTH);
    lies.add(report -> report.produced.add(new Message.Produced(7, HONEST, 0, 2)));
    end();

    assertThat(answer.verdict().missing()).singleElement().asString().contains("node n2, of [b]");
  }

  @Test
  void itCannotRefuteANegationAboutAnotherPeer() {
    peers = new Peers("", NOTHING, NOTHING);
    ask("at(b). at(c). ?- at(S), not p@S(1).");
    Forgeries.Call call = callFor(HONEST);
    answerOrigin(batch -> batch.answer(call.address().inbox(), call.guessedTag(), Row.EMPTY));

    assertIncompleteOr("b", "c");
  }

  /** Here b is given the tag, as it would be if c also forwarded the call to it. */
  @Test
  void itCannotSayThatAnotherPeerHasFinished() {
    ask("at(b). at(c). ?- at(S), not p@S(1).");
    Forgeries.Call call = callFor(HONEST);
    answerOrigin(batch -> batch.complete(call.address().inbox(), call.tag()));

    assertIncompleteOr("b");
  }

  @Test
  void itCannotMakeAnotherPeerSaySoByCallingInTheOriginsName() {
    ask("at(b). at(c). ?- at(S), not p@S(1).");
    Forgeries.Call call = callFor(HONEST);
    send(HONEST, batch -> batch.call(call.header(), 1, 2, call.tag(), Row.of(Value.of(2))));

    assertIncompleteOr("b");
  }

  @Test
  void itCannotHaveACallDroppedAsARepeatOfOneWithAnotherContinuation() {
    askWithContinuation();
    Forgeries.Call offer = callFor(HONEST);
    var negated = Forgeries.negationOf(Objects.requireNonNull(offer.address().continuation()));
    CallHeader header = forge.header(offer, offer.header().kind(), negated);
    send(HONEST, batch -> batch.call(header, 1, 2, offer.tag(), offer.row()));

    assertIncompleteOr("1 b", "1 c");
  }

  @Test
  void itCannotAnswerTheSecondCallOfAQueryForAnotherPeer() {
    askWithContinuation();
    Forgeries.Call offer = callFor(HONEST);
    Row row = Row.of(Value.of(2), Value.of("c"));
    answerOrigin(batch -> offer.answerContinued(batch, row));

    assertIncompleteOr("1 b", "1 c");
  }

  @Test
  void itCannotHaveAnotherPeerAnswerADifferentSecondCall() {
    askWithContinuation();
    Forgeries.Call offer = callFor(HONEST);
    var negated = Forgeries.negationOf(Objects.requireNonNull(offer.address().continuation()));
    CallHeader header = forge.header(offer, offer.header().kind(), negated);
    Row row = Row.of(Value.of(2), Value.of("c"));
    send(HONEST, batch -> batch.call(header, 1, 2, offer.tag(), row));

    assertIncompleteOr("1 b", "1 c");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itCannotHaveAnotherPeerPassOnAFinishedRowAsItsOwn(boolean mixesInTheDigest) {
    askWithContinuation();
    Forgeries.Call offer = callFor(HONEST);
    long tag = offer.tag() ^ (mixesInTheDigest ? offer.header().addressDigest() : 0);
    Row row = Row.of(Value.of(2), Value.of("c"));
    send(HONEST, batch -> batch.call(forge.echo(offer, 2), 1, 2, tag, row));

    assertIncompleteOr("1 b", "1 c");
    assertThat(answer.verdict().stats().attempts()).as("no link is blamed").isOne();
  }

  @Test
  void itCannotHideADifferentSecondCallByItsChoiceOfTag() {
    askWithContinuation();
    Forgeries.Call offer = callFor(HONEST);
    var negated = Forgeries.negationOf(Objects.requireNonNull(offer.address().continuation()));
    CallHeader header = forge.header(offer, offer.header().kind(), negated);
    long tag = offer.tag() ^ offer.header().addressDigest() ^ header.addressDigest();
    send(HONEST, batch -> batch.call(header, 1, 2, tag, Row.of(Value.of(2), Value.of("c"))));

    assertIncompleteOr("1 b", "1 c");
    assertThat(answer.verdict().stats().attempts()).as("no link is blamed").isOne();
  }

  @Test
  void itCannotAnswerTheSecondCallForAMakerThatIsNoMember() {
    askWithContinuation();
    Forgeries.Call offer = callFor(HONEST);
    answerOrigin(batch -> offer.answerContinued(batch, Row.of(Value.of(2), Value.of("ghost"))));
    end();

    assertThat(answer.missing()).containsExactly("ghost unknown_peer");
    assertThat(answer.rows()).containsExactlyInAnyOrder("1 b", "1 c");
  }

  /** Node 1 has the origin's replica, and node 5 has c's. */
  @ParameterizedTest
  @CsvSource({"1, a", "5, c"})
  void theHostOfACopyThatTheAttemptDoesNotUseCannotAnswerTheSecondCall(int host, String peer) {
    askWithContinuation();
    var report = new Forgeries.Report();
    report.produced.add(new Message.Produced(7, ORIGIN, 0, 0));
    Row row = Row.of(Value.of(2), Value.of(peer));
    report.batch = forge.batch(batch -> callFor(HONEST).answerContinued(batch, row));
    peers.origin().receive(host, new Codec().encode(report.build(workFor(LIAR), 7, 0)));
    end();

    assertThat(answer.rows()).containsExactlyInAnyOrder("1 b", "1 c");
  }

  @Test
  void itCannotHaveANewcomerReadAtAnOldVersion() {
    peers = new Peers("", NOTHING, ".export p. p(X) :- p@d(X).", ONE);
    peers.forgetNewcomerAtOrigin();
    peers.write();
    ask(BOTH);
    reportOldVersion(LIAR + 1, /* peer= */ 3);
    end();

    if (answer.verdict().isComplete()) {
      assertThat(answer.verdict().versions()).containsEntry("#3", 2L);
    }
  }

  @Test
  void theHostOfTheOriginsReplicaCannotHaveThePrimaryReadAtAnOldVersion() {
    peers.write();
    ask(BOTH);
    reportOldVersion(ORIGIN + 1, /* peer= */ 0);

    assertIncompleteOr("1");
    assertThat(answer.verdict().versions()).containsEntry("a", 2L);
  }

  @Test
  void itCannotKeepWhatItTakesOutOfTheLogByNamingTheCalleeInTheReturnAddress() {
    ask(BOTH);
    Forgeries.Call call = callFor(HONEST);
    var address = new ReturnAddress(LIAR + 1, 2, 0, LongList.of(), false, false, null);
    CallHeader header = forge.header(CallHeader.Kind.FORWARD, call.header().goal(), address);
    send(HONEST, batch -> batch.call(header, 1, 2, 0, call.row()));
    peers.pass(5);
    peers.origin().cancel(workFor(HONEST).query());
    peers.release();
    peers.pass(20);

    assertThat(peers.disclosedByCaller()).contains("b: c p 1 1");
  }

  @Test
  void sitesThatFailAreRememberedOnlyUpToALimit() {
    ask(BOTH);
    byte[] terms = workFor(HONEST).terms();
    byte[] garbage = {-1};
    for (int query = 0; query < 3000; query++) {
      long attempt = Terms.attemptId(query, terms);
      inject(
          HONEST, new Message.Work(query, attempt, 1, terms, CriticalPath.START, 1 << 30, garbage));
      peers.node(HONEST).work();
    }

    assertThat(peers.node(HONEST).footprint().sites()).isEqualTo(SiteSlots.MOST_FAILED_SITES);
    assertIncompleteOr("1");
    assertThat(answer.missing()).isEmpty();
  }

  /** That node says that the query has read version 1 of that peer. */
  private void reportOldVersion(int node, int peer) {
    var report = new Forgeries.Report();
    report.peers.add(new Message.PeerWork(peer, 1, 1, 0, 0));
    peers.origin().receive(node, new Codec().encode(report.build(workFor(LIAR), 7, 0)));
  }

  private void askWithContinuation() {
    peers = new Peers("", ONE, ONE, ".export parts. parts(1, b). parts(1, c).");
    ask("?- parts@d(X, S), p@S(X).");
  }

  private void ask(String query) {
    peers.hold(
        (_, to) -> {
          if (last instanceof Message.Work sent) {
            work.putIfAbsent(to, sent);
          }
          return to == LIAR || to == HONEST;
        });
    peers.tamper(this::tell);
    answer = peers.start(query, true, false);
    peers.pass(5);
  }

  private Message tell(Message message) {
    last = message;
    if (message instanceof Message.Report report
        && report.peers().stream().anyMatch(each -> each.peer() == 1)) {
      var edited = Forgeries.Report.copyOf(report);
      lies.forEach(lie -> lie.accept(edited));
      lies.clear();
      return edited.build(report, report.site(), report.sequence());
    }
    return message;
  }

  private Message.Work workFor(int node) {
    return Objects.requireNonNull(work.get(node));
  }

  private Forgeries.Call callFor(int node) {
    return forge.callsIn(workFor(node).batch()).getFirst();
  }

  private Message.Work work(long attempt, long id, byte[] terms, byte[] batch) {
    return new Message.Work(
        workFor(LIAR).query(), attempt, id, terms, CriticalPath.START, 60_000, batch);
  }

  private void arriveFirstWith(Terms terms, boolean underTheirOwnId) {
    Message.Work honest = workFor(HONEST);
    long attempt =
        underTheirOwnId ? Terms.attemptId(honest.query(), terms.encode()) : honest.attempt();
    inject(HONEST, work(attempt, 7, terms.encode(), new byte[0]));
    inject(HONEST, work(honest.attempt(), 7, honest.terms(), new byte[0]));
    lies.add(report -> report.produced.add(new Message.Produced(7, HONEST, 0, 2)));
  }

  /** Sends a batch at once, and accounts for it in the liar's report. */
  private void send(int node, Consumer<Batch> entries) {
    long id = nextId++;
    inject(node, work(workFor(node).attempt(), id, workFor(node).terms(), forge.batch(entries)));
    lies.add(report -> report.produced.add(new Message.Produced(id, node, 0, 2)));
  }

  /** The liar's true answers follow these entries. */
  private void answerOrigin(Consumer<Batch> entries) {
    lies.add(
        report -> {
          report.batch =
              forge.batch(
                  batch -> {
                    entries.accept(batch);
                    forge.replay(report.batch, batch);
                  });
        });
  }

  private void inject(int to, Message message) {
    try {
      peers.node(to).receive(LIAR, new Codec().encode(message));
    } catch (MalformedException refused) {
      // A worker counts it and goes on.
    }
  }

  /** The liar has its say first, and c is slower. */
  private void end() {
    peers.pass(5);
    peers.release(LIAR);
    peers.pass(20);
    peers.release();
    peers.finish(answer);
  }

  private void assertIncompleteOr(String... rows) {
    end();
    if (answer.verdict().isComplete()) {
      assertThat(answer.rows()).containsExactlyInAnyOrder(rows);
    }
  }
}
