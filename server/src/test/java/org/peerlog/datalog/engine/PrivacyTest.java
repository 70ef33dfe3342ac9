package org.peerlog.datalog.engine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.KnownBug;

/** Judged by the bytes that reach each peer, and not only by the answer. */
class PrivacyTest {
  private static final String KEEPER =
      """
      secret(1, "classified").
      .export open, boomerang.
      open(X) :- secret(X, _).
      boomerang(X, Y) :- back@b(X, Y).
      """;

  private static final String GO_BETWEEN =
      """
      .export back, lacks, tally.
      back(X, Y) :- secret@a(X, Y).
      lacks(2) :- not secret@a(2, _).
      tally(N) :- N = count { X : secret@a(X, _) }.
      """;

  /** Its third column is not in the second atom, so only the continuation could take it to d. */
  private static final String AUDIT = "?- offer@b(Part, Maker, Price), status@Maker(Part, Status).";

  private static final String MAKER = ".export status. status(bolt, good).";

  @ParameterizedTest
  @ValueSource(
      strings = {"back@b(1, Y)", "boomerang(1, Y)", "lacks@b(2)", "tally@b(N)", "not back@b(2, _)"})
  void aCallThatComesBackRoundIsDeniedEvenToTheOwner(String body) {
    for (boolean wantsProof : new boolean[] {false, true}) {
      var peers = new Peers(KEEPER, GO_BETWEEN);
      var answer = peers.finish(peers.start("q() :- " + body + ". ?- q().", true, wantsProof));
      assertThat(answer.missing()).containsExactly("a denied");
      assertThat(answer.rows()).isEmpty();
      assertThat(peers.heardBy('b')).doesNotContain("classified");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "secret(X, Y)",
        "secret@self(X, Y)",
        "secret@a(X, Y)",
        "here(S), secret@S(X, Y)",
        "open(X), not secret(X, other)",
        "here(S), not secret@S(2, _)",
        "N = count { X : secret(X, _) }",
        "here(S), N = max { Y : secret@S(_, Y) }",
      })
  void onlyTheOwnersOwnTextReadsAPrivateRelation(String body) {
    var peers = new Peers(KEEPER, GO_BETWEEN);
    String text = "here(a). q() :- " + body + ". ?- q().";
    assertThat(peers.asOwner(text).rows()).hasSize(1);
    for (boolean wantsProof : new boolean[] {false, true}) {
      var answer = peers.finish(peers.start(text, false, wantsProof));
      assertThat(answer.missing()).containsExactly("a denied");
      assertThat(answer.rows()).isEmpty();
    }
  }

  /** Both callers pass on the same return address, so their calls have the same header. */
  @Test
  void aCallerThatIsNotListedGainsNothingFromFollowingOneThatIs() {
    var peers =
        new Peers(
            "",
            ".export far. far(X) :- price@d(1, X). far(X) :- far@c(X).",
            ".export far. far(X) :- price@d(2, X).",
            ".export price to a, b. price(1, open). price(2, classified).");
    var answer = peers.asAuditor("?- far@b(X).");
    assertThat(answer.missing()).containsExactly("d denied");
    assertThat(answer.rows()).containsExactly("open");
  }

  @ParameterizedTest
  @ValueSource(strings = {"quote@c(X), X != none", "X = max { Y : quote@c(Y) }"})
  void anExporterSendsNothingToAPeerThatItDoesNotList(String body) {
    String third = ".export offer. offer(1) :- %s.".formatted(body);
    String broker = ".export quote. quote(X) :- price@d(X).";
    var peers = new Peers("", third, broker, ".export price to a, c. price(classified).");
    var answer = peers.asAuditor("?- offer@b(I).");
    assertThat(peers.heardBy('b')).doesNotContain("classified");
    assertThat(answer.missing()).containsExactly("d denied");
    assertThat(answer.rows()).isEmpty();

    peers = new Peers("", third, broker, ".export price to a, b, c. price(classified).");
    answer = peers.asAuditor("?- offer@b(I).");
    assertThat(answer.missing()).isEmpty();
    assertThat(answer.rows()).containsExactly("1");
  }

  @Test
  @KnownBug(id = "B624", cause = "a listed peer's table serves all who may call its own relation")
  void aListedPeerPassesOnNothingThatItDerives() {
    var peers =
        new Peers(
            "",
            ".export offer. offer(1) :- quote@c(X), X != none.",
            ".export quote. quote(X) :- price@d(X), X != unknown.",
            ".export price to a, c. price(classified).");
    var _ = peers.asAuditor("?- offer@b(I).");
    assertThat(peers.heardBy('b')).doesNotContain("classified");
  }

  /** This shows that the next test can fail. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        ".export offer. offer(bolt, d, \"a-price\").",
        ".export offer. offer(P, M, X) :- price@c(P, M, X).",
      })
  void aPublicAnswerGoesStraightToThePeerThatIsAskedNext(String rules) {
    var peers = new Peers("", rules, ".export price. price(bolt, d, \"a-price\").", MAKER);
    assertThat(peers.asAuditor(AUDIT).rows()).containsExactly("bolt d a-price good");
    assertThat(peers.heardBy('d')).contains("a-price");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        ".export offer to a. offer(bolt, d, \"a-price\").",
        ".export offer. offer(P, M, X) :- price@c(P, M, X).",
        ".export offer. offer(P, M, X) :- price@c(P, M, X), P != nut.",
        ".export offer. offer(P, M, X) :- inner(P, M, X). inner(P, M, X) :- price@c(P, M, X), P !="
            + " nut.",
        ".export offer. offer(bolt, d, X) :- X = max { Y : price@c(bolt, d, Y) }.",
      })
  void whatIsExportedToSomeNeverReachesAThirdPeerEvenByAGoBetween(String rules) {
    var peers = new Peers("", rules, ".export price to a, b. price(bolt, d, \"a-price\").", MAKER);
    var answer = peers.asAuditor(AUDIT);
    assertThat(answer.missing()).isEmpty();
    assertThat(answer.rows()).containsExactly("bolt d a-price good");
    assertThat(peers.heardBy('d')).doesNotContain("a-price");
  }

  @Test
  void aRuleOfTheQuerysOwnKeepsItsNextAtomFromThePeersThatTheFirstReaches() {
    var peers = new Peers("", ".export offer. offer(bolt, c, \"a-price\").", MAKER);
    String query = "first(P, M, X) :- offer@b(P, M, X). ?- first(P, M, X), status@M(P, S).";
    assertThat(peers.asAuditor(query).rows()).containsExactly("bolt c a-price good");
    assertThat(peers.heardBy('b')).doesNotContain("status");
    assertThat(peers.heardBy('c')).doesNotContain("a-price");
  }

  @Test
  void theOwnersPrivateAnswersAreNotOfferedToThePeerThatIsAskedNext() {
    var peers =
        new Peers(
            "offer(bolt, c, \"a-price\"). offer(P, M, X) :- more@b(P, M, X).",
            ".export more. more(nut, c, 1).",
            MAKER);
    assertThat(peers.asOwner(AUDIT.replace("@b", "")).rows())
        .containsExactly("bolt c a-price good");
    assertThat(peers.heardBy('c')).doesNotContain("a-price");
  }

  @ParameterizedTest
  @ValueSource(strings = {"status(bolt, good).", ".export status to b. status(bolt, good)."})
  void theShortcutIsNoWayRoundThePeerThatIsAskedNext(String rules) {
    var peers = new Peers("", ".export offer. offer(bolt, c, 1).", rules);
    for (String query : new String[] {AUDIT, "?- offer@b(P, M, _), not status@M(P, bad)."}) {
      var answer = peers.asAuditor(query);
      assertThat(answer.missing()).containsExactly("c denied");
      assertThat(answer.rows()).isEmpty();
    }
  }
}
