package org.peerlog.engine;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.engine.path.Call;
import org.peerlog.engine.path.Hints;
import org.peerlog.engine.path.Link;
import org.peerlog.engine.path.PathSettings;
import org.peerlog.engine.path.WalkForgeries;
import org.peerlog.engine.wire.CallHeader;
import org.peerlog.engine.wire.Codec;
import org.peerlog.engine.wire.CriticalPath;
import org.peerlog.engine.wire.Message;
import org.peerlog.engine.wire.ReturnAddress;
import org.peerlog.engine.wire.SubgoalId;
import org.peerlog.engine.wire.Terms;
import org.peerlog.plan.Adornment;
import org.peerlog.plan.Evidence;
import org.peerlog.plan.Goal;
import org.peerlog.value.Row;
import org.peerlog.value.Value;

/** What paths give to a member that asks. A chain of 20 parts goes back and forth from b to c. */
class PathPrivacyTest {
  private static final String MODE = ".mode risk(+, ?).";
  private static final String KEEPER =
      ".export shown. shown(classified) :- risk@b(10, R), R != recalled.";
  private static final Goal RISK =
      new Goal("risk", new Adornment(new byte[] {Adornment.BOUND, 0}), Evidence.NONE);
  private static final PathSettings USUAL = new PathSettings(1 << 20, 200, 2, Set.of(), Set.of());
  private static final PathSettings OPTED_IN =
      new PathSettings(1 << 20, 200, 2, Set.of(), Set.of("b", "c", "d"));

  private final List<Message> sent = new ArrayList<>();

  @Test
  void aRelationWithAModeIsNeverWalked() {
    Peers peers = mapped(MODE, USUAL);

    assertThat(peers.asAuditor("?- risk@b(0, R).").rows())
        .containsExactlyInAnyOrder("early", "recalled");
    peers.pass(3000);

    assertThat(sent).noneMatch(Message.Walk.class::isInstance);
    assertThat(peers.hints(2).count(Hints.Event.VISITS)).isZero();
    assertThat(peers.hints(2).links()).isEmpty();
  }

  @Test
  void oneWithNoModeIsOnPathsAndSoIsOneWhoseOwnerOptsIn() {
    for (Peers peers : List.of(mapped("", USUAL), mapped(MODE, OPTED_IN))) {
      assertThat(peers.asAuditor("?- risk@b(0, R).").rows())
          .containsExactlyInAnyOrder("early", "recalled");
      assertThat(peers.hints(2).count(Hints.Event.STARTS)).isPositive();
    }
  }

  @Test
  void linksThatWereLearntBeforeAreOfNoUseWithoutTheOwnersConsent() {
    assertLinksAreUseless(mapped(MODE, OPTED_IN).withPaths(USUAL));
  }

  @Test
  void norOnceTheRelationHasAModeEvenAtAVersionThatHadNone() {
    Peers peers = mapped("", USUAL);
    peers.supersede('b', rules(0, MODE));
    peers.supersede('c', rules(1, MODE));
    assertLinksAreUseless(peers);
  }

  @Test
  void anOriginCannotGiveAnotherPeersCallTheAnswersOfOtherLinks() {
    Peers peers = mapped("", USUAL);
    List<SubgoalId> ids = peers.hints(2).links().stream().map(Link::name).toList();
    peers.tamper(
        message ->
            switch (message) {
              case Message.Bundle one ->
                  new Message.Bundle(
                      one.query(),
                      one.attempt(),
                      one.terms(),
                      one.criticalPath(),
                      one.millisLeft(),
                      one.isWide(),
                      one.sealedBatches(),
                      ids);
              case Message.Report one when !one.paths().hints().isEmpty() -> {
                sent.add(one);
                yield one;
              }
              default -> message;
            });
    sent.clear();
    peers.hold((from, to) -> from == 4 && to == 2);
    peers.start("?- shown@d(X).", false, false);
    peers.pass(50);
    for (Message hinted : List.copyOf(sent)) {
      var start = new Message.Start(hinted.query(), hinted.attempt(), 1, 0, ids);
      peers.node(6).receive(0, new Codec().encode(start));
    }
    peers.pass(50);

    assertThat(peers.heardBy('a')).doesNotContain("classified");
  }

  @Test
  void aPeerWhoseRulesAreCostlyToCheckDoesNotEndItsNodesSite() {
    Peers peers = mapped("", USUAL);
    String body =
        IntStream.range(0, 200)
            .mapToObj(i -> "next(X%d, X%d)".formatted(i, i + 1))
            .collect(Collectors.joining(", "));
    String costly =
        IntStream.range(0, 300)
            .mapToObj(i -> "risk(X0, X200) :- %s, X1 != %d.".formatted(body, i))
            .collect(Collectors.joining(" "));
    var stale = new Message.Hint(0, 0, 0, peers.hints(4).links().stream().map(Link::name).toList());
    peers.restore('c', rules(1, "") + costly);
    peers.tamper(
        message -> {
          if (message instanceof Message.Report report
              && report.peers().stream().anyMatch(each -> each.peer() == 1)) {
            var edited = Forgeries.Report.copyOf(report);
            edited.paths = new Message.PathNotes(List.of(stale), List.of());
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
    assertThat(peers.hints(2).links()).isEmpty();
    // Links may be left from a time when these peers had opted in.
    mapFrom(peers.withPaths(OPTED_IN), 77);
    assertThat(peers.hints(2).links()).isNotEmpty();
    peers.withPaths(USUAL);
    assertThat(peers.asAuditor("?- risk@b(P, R).").missing()).containsExactly("e denied");

    byte[] terms = ((Message.Work) firstWork()).terms();
    for (int node = 2; node <= 6; node += 2) {
      for (Link link : peers.hints(node).links()) {
        startLink(peers, terms, node, link.name());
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
  void soIsOneThatLooksItUpInStoredFacts() {
    String stored =
        """
        .decl next(part: int, component: int, supplier: text). .export risk. risk(1, early).
        risk(P, R) :- next(P, Q, S), risk@S(Q, R).
        """;
    var peers = new Peers("", stored).withPaths(USUAL);
    mapFrom(peers, 0);

    assertThat(peers.hints(2).count(Hints.Event.VISITS)).isPositive();
  }

  private Message firstWork() {
    return sent.stream().filter(Message.Work.class::isInstance).findFirst().orElseThrow();
  }

  /** Peer a has the link checked and then starts it, knowing only its id. */
  private static void startLink(Peers peers, byte[] terms, int node, SubgoalId link) {
    peers.tamper(message -> message instanceof Message.Finish ? new Message.Check(0, 0) : message);
    long query = link.id();
    long attempt = Terms.attemptId(query, terms);
    var check =
        new Message.Bundle(
            query, attempt, terms, CriticalPath.START, 1000, false, List.of(), List.of(link));
    peers.node(node).receive(0, new Codec().encode(check));
    peers.pass(5);
    var forgeries = new Forgeries();
    CallHeader header =
        forgeries.header(
            CallHeader.Kind.CALL,
            RISK,
            new ReturnAddress(0, 0, 0, LongList.of(), false, false, null));
    byte[] batch = forgeries.batch(each -> each.start(header, 0, link));
    var work = new Message.Work(query, attempt, 1, terms, CriticalPath.START, 1000, batch);
    peers.node(node).receive(0, new Codec().encode(work));
    peers.pass(20);
  }

  private void assertLinksAreUseless(Peers peers) {
    List<SubgoalId> ids = peers.hints(2).links().stream().map(Link::name).toList();
    assertThat(ids).isNotEmpty();
    sent.clear();
    assertThat(peers.asAuditor("?- risk@b(0, R).").rows())
        .containsExactlyInAnyOrder("early", "recalled");
    byte[] terms = ((Message.Work) sent.getFirst()).terms();

    long attempt = Terms.attemptId(7, terms);
    var checks =
        new Message.Bundle(7, attempt, terms, CriticalPath.START, 1000, false, List.of(), ids);
    peers.node(2).receive(0, new Codec().encode(checks));
    peers.pass(5);

    assertThat(sent).noneMatch(Message.Bundle.class::isInstance);
    assertThat(sent)
        .noneMatch(each -> each instanceof Message.Report one && !one.paths().checked().isEmpty());
  }

  /** Peer a has asked for the chain to be mapped. */
  private Peers mapped(String mode, PathSettings settings) {
    var peers = new Peers("", rules(0, mode), rules(1, mode), KEEPER).withPaths(settings);
    mapFrom(peers, 0);
    return peers;
  }

  private void mapFrom(Peers peers, int part) {
    peers.tamper(
        message -> {
          sent.add(message);
          return message;
        });
    var mapping = WalkForgeries.mappingOf(0, new Call(1, RISK, Row.of(Value.of(part))));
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
