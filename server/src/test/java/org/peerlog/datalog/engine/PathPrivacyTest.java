package org.peerlog.datalog.engine;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.longs.LongList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.datalog.engine.path.Call;
import org.peerlog.datalog.engine.path.Hints;
import org.peerlog.datalog.engine.path.Link;
import org.peerlog.datalog.engine.path.MappingForgeries;
import org.peerlog.datalog.engine.path.PathForgeries;
import org.peerlog.datalog.engine.path.PathSettings;
import org.peerlog.datalog.engine.wire.CallHeader;
import org.peerlog.datalog.engine.wire.Codec;
import org.peerlog.datalog.engine.wire.CriticalPath;
import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.engine.wire.ReturnAddress;
import org.peerlog.datalog.engine.wire.SubgoalId;
import org.peerlog.datalog.engine.wire.Terms;
import org.peerlog.datalog.plan.Adornment;
import org.peerlog.datalog.plan.Evidence;
import org.peerlog.datalog.plan.Goal;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;

/** What paths give to a member that asks. A chain of 20 parts goes back and forth from b to c. */
class PathPrivacyTest {
  private static final String MODE = ".mode risk(+, ?).";
  private static final String KEEPER =
      ".export shown, any. shown(classified) :- risk@b(10, R), R != recalled."
          + " any(found) :- risk@b(4, R), R != early.";
  private static final Goal RISK =
      new Goal("risk", new Adornment(new byte[] {Adornment.BOUND, 0}), Evidence.NONE);
  private static final PathSettings USUAL = PathSettings.of(1 << 20, 2);
  private static final long QUERY = 7;

  private final List<Message> sent = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(strings = {"", MODE})
  void aChainIsOnPathsWithAModeOrWithout(String mode) {
    Peers peers = mapped(mode);
    assertThat(peers.asAuditor("?- risk@b(0, R).").rows())
        .containsExactlyInAnyOrder("early", "recalled");
    assertThat(peers.hints(2).count(Hints.Event.STARTS)).isPositive();
  }

  @Test
  void aMappingSendsOutNoKeyThatItsFirstCallDoesNotLeadTo() {
    var peers = new Peers("", rules(0, MODE), rules(1, MODE)).withPaths(USUAL);
    mapFrom(peers, 99);
    var whole = new Goal("risk", new Adornment(new byte[] {0, 1}), Evidence.NONE);
    send(peers, 2, MappingForgeries.mappingOf(0, new Call(1, whole, Row.EMPTY)));
    peers.pass(3000);

    assertThat(sent).isEmpty();
    assertThat(peers.hints(2).count(Hints.Event.VISITS)).isOne();
  }

  /** The first row is the control: with the link's true ticket, these frames do read it. */
  @ParameterizedTest
  @CsvSource({
    "its own, 0, 0, 0, 0, true",
    "another attempt's, 1, 0, 0, 0, false",
    "another node's, 0, 6, 0, 0, false",
    "another site's, 0, 0, 1048576, 0, false",
    "one that has expired, 0, 0, 0, 10, false"
  })
  void aLinkStartsOnlyWithItsTicket(
      String ticket, long otherAttempt, int node, long site, int minutesLater, boolean isRead) {
    Peers peers = mapped(MODE);
    byte[] terms = termsOfAQuery(peers);
    Link link = linkOf(peers, 2, 10);
    long attempt = Terms.attemptId(QUERY, terms) + otherAttempt;
    peers.skip(Duration.ofMinutes(minutesLater).toMillis());

    checkAndStart(peers, terms, 2, link.name(), PathForgeries.proof(link, attempt, node, site, 0));

    assertThat(peers.heardBy('a').contains("recalled")).as(ticket).isEqualTo(isRead);
  }

  @Test
  void aTrueTicketIsOfNoUseOnceTheRelationIsNoLongerExportedToAll() {
    Peers peers = mapped(MODE);
    byte[] terms = termsOfAQuery(peers);
    Link link = linkOf(peers, 2, 10);
    peers.supersede('b', rules(0, MODE).replace(".export risk.", ".export risk to c."));

    checkAndStart(
        peers,
        terms,
        2,
        link.name(),
        PathForgeries.proof(link, Terms.attemptId(QUERY, terms), 0, 0, 0));

    assertThat(peers.heardBy('a')).doesNotContain("recalled");
    assertThat(peers.hints(2).count(Hints.Event.CHECKS)).isZero();
  }

  @Test
  void anIdAloneNeitherShowsThatALinkHasChangedNorHasItsNewKeySentOut() {
    List<Integer> lengths = new ArrayList<>();
    for (String fact : List.of("next(10, 11).", "", "risk(10, R) :- risk@a(classified, R).")) {
      Peers peers = mapped(MODE);
      byte[] terms = termsOfAQuery(peers);
      peers.restore('b', rules(0, MODE).replace("next(10, 11).", fact));
      sent.clear();
      checkAndStart(peers, terms, 2, linkOf(peers, 2, 10).name(), 0);
      peers.pass(3000);

      assertThat(peers.heardBy('a')).doesNotContain("classified", "recalled");
      lengths.add(((Message.Report) sent.getFirst()).paths().replies().getFirst().bytes().length);
    }
    assertThat(lengths).containsOnly(lengths.getFirst());
  }

  @Test
  void aCallThatAnotherPeerJoinsIsOnPathsAndItsOriginReadsNoAnswer() {
    Peers peers = mapped(MODE).withSeals();
    peers.hold((from, to) -> from == 4 && to == 2); // The real call gets no further.
    Peers.Answer answer = peers.start("?- any@d(X).", false, false);
    peers.pass(200);

    assertThat(answer.rows()).containsExactly("found");
    assertThat(peers.heardBy('a')).doesNotContain("recalled");
  }

  /** It has every link's key, as if it knew all their bindings. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void anOriginCannotGiveAnotherPeersCallTheAnswersOfOtherLinks(int claimedSender) {
    Peers peers = mapped("").withSeals();
    List<Link> links = peers.hints(2).links();
    sent.clear();
    peers.hold((from, to) -> to == 2 && from != 6);
    peers.start("?- shown@d(X).", false, false);
    peers.pass(20);
    var bundle =
        (Message.Bundle)
            sent.stream().filter(each -> checksIn(each).length > 0).findFirst().orElseThrow();
    byte[] forged = PathForgeries.replies(checksIn(bundle), bundle.attempt(), 6, links, links);
    send(
        peers,
        6,
        new Message.PathReplies(
            bundle.query(),
            bundle.attempt(),
            1,
            List.of(new Message.Letter(claimedSender, forged))));
    peers.pass(20);
    long startsBeforeTrueReplies =
        sent.stream()
            .filter(
                each -> each instanceof Message.Report one && one.paths().reliedOn().contains(1))
            .count();
    peers.release();
    peers.pass(200);

    assertThat(startsBeforeTrueReplies).isZero();
    assertThat(peers.heardBy('a')).doesNotContain("classified");
  }

  @Test
  void aPeerWhoseRulesAreCostlyToCheckDoesNotEndItsNodesSite() {
    Peers peers = mapped("");
    String body =
        IntStream.range(0, 200)
            .mapToObj(i -> "next(X%d, X%d)".formatted(i, i + 1))
            .collect(Collectors.joining(", "));
    String costly =
        IntStream.range(0, 300)
            .mapToObj(i -> "risk(X0, X200) :- %s, X1 != %d.".formatted(body, i))
            .collect(Collectors.joining(" "));
    byte[] stale =
        PathForgeries.checks(0, 0, peers.hints(4).links().stream().map(Link::name).toList());
    peers.restore('c', rules(1, "") + costly);
    peers.tamper(
        message -> {
          if (message instanceof Message.Report report
              && report.peers().stream().anyMatch(each -> each.peer() == 1)) {
            var edited = Forgeries.Report.copyOf(report);
            edited.paths =
                new Message.PathNotes(
                    List.of(new Message.Letter(4, stale)), List.of(), List.of(), List.of());
            return edited.build(report, report.site(), report.sequence());
          }
          return message;
        });
    peers.hold((_, to) -> to == 6); // So the query outlasts the checks.
    var answer = peers.start("r(R) :- risk@b(99, R). r(R) :- risk@d(0, R). ?- r(R).", true, false);
    peers.pass(200);
    int checkedSites = peers.node(4).footprint().openSites();
    peers.release();
    assertThat(peers.finish(answer).missing()).containsExactly("d unknown_relation");
    assertThat(checkedSites).as("the site that was checked goes on").isOne();
  }

  /** Asked for whole, such a relation gives nothing, since its supplier's mode refuses the call. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "risk(P, R) :- risk@%s(P, R).",
        "supplier(%s). risk(P, R) :- supplier(S), Q = P, risk@S(Q, R).",
        "risk(P, R) :- inner(P, R). inner(P, R) :- risk@%s(P, R).",
        "next(77, 78). next(78, 79). next(79, 80)."
            + " risk(P, R) :- next(P, Q), risk@%s(Q, R). risk(P, R) :- noted(P, R)."
            + " noted(P, R) :- risk@e(P, W), R = concat(\"noted \", W).",
        "next(1, 2). risk(P, R) :- next(P, Q), risk@%1$s(Q, R). risk(P, R) :- risk@%1$s(P, R)."
      })
  void aRelationThatPassesOnItsCallersKeyLendsNoIdToGetRoundTheNextPeersMode(String rule) {
    String broker = ".export risk. " + rule;
    String supplier = ".export risk. " + MODE + " risk(77, classified).";
    var peers =
        new Peers("", broker.formatted("c"), broker.formatted("d"), broker.formatted("e"), supplier)
            .withPaths(USUAL);
    mapFrom(peers, 77);
    assertThat(peers.hints(2).links()).isNotEmpty();
    assertThat(peers.asAuditor("?- risk@b(P, R).").missing()).containsExactly("e denied");

    byte[] terms = ((Message.Work) firstWork()).terms();
    for (int node = 2; node <= 6; node += 2) {
      for (Link link : peers.hints(node).links()) {
        checkAndStart(peers, terms, node, link.name(), 0);
      }
    }

    assertThat(peers.heardBy('a')).doesNotContain("classified");
  }

  @Test
  void oneThatLooksItsKeyUpInAPrivateHelperIsStillOnPaths() {
    String helped = "risk(P, R) :- inner(P, R). inner(P, R) :- next";
    var peers =
        new Peers(
                "",
                rules(0, "").replace("risk(P, R) :- next", helped),
                rules(1, "").replace("risk(P, R) :- next", helped))
            .withPaths(USUAL);
    mapFrom(peers, 0);

    assertThat(peers.asAuditor("?- risk@b(0, R).").rows())
        .containsExactlyInAnyOrder("early", "recalled");
    assertThat(peers.hints(2).count(Hints.Event.STARTS)).isPositive();
  }

  @Test
  void aRelationThatLooksItsKeyUpInStoredFactsIsMapped() {
    String stored =
        """
        .decl next(part: int, component: int, supplier: text). .export risk. risk(1, early).
        risk(P, R) :- next(P, Q, S), risk@S(Q, R).
        """;
    var peers = new Peers("", stored).withPaths(USUAL);
    mapFrom(peers, 0);

    assertThat(peers.hints(2).count(Hints.Event.VISITS)).isPositive();
  }

  /** The letter in which the message checks b's links, without its seal; or no bytes. */
  private static byte[] checksIn(Message message) {
    if (message instanceof Message.Bundle bundle) {
      for (Message.Letter letter : bundle.letters()) {
        byte[] bytes = Arrays.copyOfRange(letter.bytes(), Integer.BYTES, letter.bytes().length);
        if (PathForgeries.checkedBy(bytes).stream().anyMatch(link -> link.peer() == 1)) {
          return bytes;
        }
      }
    }
    return new byte[0];
  }

  private Message firstWork() {
    return sent.stream().filter(Message.Work.class::isInstance).findFirst().orElseThrow();
  }

  private byte[] termsOfAQuery(Peers peers) {
    sent.clear();
    assertThat(peers.asAuditor("?- risk@b(99, R).").rows()).isEmpty();
    return ((Message.Work) firstWork()).terms();
  }

  private static Link linkOf(Peers peers, int node, int part) {
    return peers.hints(node).links().stream()
        .filter(link -> link.subgoal().binding().equals(Row.of(Value.of(part))))
        .findFirst()
        .orElseThrow();
  }

  private static Message letter(long query, byte[] terms, Message.Letter letter) {
    return new Message.Bundle(
        query,
        Terms.attemptId(query, terms),
        terms,
        CriticalPath.START,
        1000,
        false,
        List.of(),
        List.of(letter));
  }

  private static void send(Peers peers, int node, Message message) {
    peers.node(node).receive(0, new Codec().encode(message));
  }

  /** Peer a has the link checked and then starts it, with no binding. */
  private void checkAndStart(Peers peers, byte[] terms, int node, SubgoalId link, long proof) {
    peers.tamper(
        message -> {
          sent.add(message);
          return message instanceof Message.Finish ? new Message.Check(0, 0) : message;
        });
    long attempt = Terms.attemptId(QUERY, terms);
    send(
        peers,
        node,
        letter(QUERY, terms, new Message.Letter(0, PathForgeries.checks(0, 0, List.of(link)))));
    peers.pass(5);
    var forgeries = new Forgeries();
    CallHeader header =
        forgeries.header(
            CallHeader.Kind.CALL,
            RISK,
            new ReturnAddress(0, 0, 0, LongList.of(), false, false, null));
    byte[] batch = forgeries.batch(each -> each.start(header, 0, link, proof));
    var work = new Message.Work(QUERY, attempt, 1, terms, CriticalPath.START, 1000, batch);
    send(peers, node, work);
    peers.pass(40);
  }

  /** Peer a has asked for the chain to be mapped. */
  private Peers mapped(String mode) {
    var peers = new Peers("", rules(0, mode), rules(1, mode), KEEPER).withPaths(USUAL);
    mapFrom(peers, 0);
    return peers;
  }

  private void mapFrom(Peers peers, int part) {
    peers.tamper(
        message -> {
          sent.add(message);
          return message;
        });
    var mapping = MappingForgeries.mappingOf(0, new Call(1, RISK, Row.of(Value.of(part))));
    peers.node(2).receive(0, new Codec().encode(mapping));
    peers.pass(3000);
  }

  private static String rules(int parity, String mode) {
    return IntStream.range(0, 10)
            .mapToObj(i -> "next(%d, %d).".formatted(2 * i + parity, 2 * i + parity + 1))
            .collect(Collectors.joining(" "))
        + " .export risk. %s risk(2, early). risk(19, recalled). risk(P, R) :- next(P, Q), risk@%s(Q, R)."
            .formatted(mode, parity == 0 ? "c" : "b");
  }
}
