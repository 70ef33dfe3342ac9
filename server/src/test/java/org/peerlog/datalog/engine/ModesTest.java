package org.peerlog.datalog.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.datalog.language.error.InvalidException;

/** No call gets round a mode, and none that fits a mode is refused. */
class ModesTest {
  private static final String GRADES =
      """
      .export grade, unlisted, maker.
      .mode grade(+, ?). .mode unlisted(+).
      grade(1, high). grade(2, low). part(1). part(2).
      unlisted(P) :- not part(P).
      maker(1, b). maker(3, b).
      """;

  private static final String REACH =
      """
      .export reach.
      reach(X, Y) :- next(X, Y, _).
      reach(X, Z) :- next(X, Y, S), reach@S(Y, Z).
      """;

  private static final String REACH_EACH = "item(2). item(3). item(9). ?- item(Y), reach(0, Y).";

  @Test
  void aRefusalThatIsTriedAgainAsWrittenIsInNoVerdict() {
    var peers =
        new Peers(
            "",
            REACH + "next(0, 1, c).",
            REACH + ".mode reach(+, +). next(1, 2, d).",
            REACH + "next(2, 3, d).");
    peers.hold((_, to) -> to / 2 == 3);

    assertThat(peers.asOwner(REACH_EACH.replace("reach(", "reach@b(")).missing())
        .isNotEmpty()
        .allMatch(each -> each.startsWith("d "));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ?- unlisted(P), maker(P, _).                       | 3
          ?- grade(P, G), P = Q + 1, maker(Q, _).            | 2 low 1
          ?- N = count { P : unlisted(P), maker(P, _) }.     | 1
          ?- maker(P, M), unlisted@M(P).                     | 3 b
          ?- maker(P, _M), not grade@_M(P, _).               | 3
          odd(P) :- unlisted(P), maker(P, _). ?- odd(P).     | 3
          alias(P) :- maker(P, _), grade@b(P, _). ?- alias(P). | 1
          """)
  void aBodyIsOrderedToFit(String query, String row) {
    var answer = new Peers(GRADES, GRADES).asAuditor(query);
    assertThat(answer.missing()).isEmpty();
    assertThat(answer.rows()).containsExactly(row);
    assertThat(answer.verdict().stats().attempts()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "?- grade@b(P, G).",
        "?- grade@b(P, high).",
        "?- not grade@b(_, high).",
        "?- N = count { P : grade@b(P, _) }.",
        "?- maker(_, M), grade@M(P, G).",
        "?- maker@b(_, M), grade@M(P, G).",
        "alias(G) :- grade@b(_, G). ?- alias(high).",
        "?- copy@c(P)."
      })
  void aCallThatFitsNoModeIsDeniedAndReadsNothing(String query) {
    var peers = new Peers(GRADES, GRADES, ".export copy. copy(P) :- grade@b(P, _).");
    var answer = peers.asOwner(query);
    assertThat(answer.missing()).containsExactly("b denied");
    assertThat(answer.verdict().missing().getFirst().detail()).contains("only grade(+, ?)");
    assertThat(answer.rows()).isEmpty();
    assertThat(peers.disclosed()).noneMatch(line -> line.contains("grade"));
  }

  @Test
  void theOwnerIsHeldToTheModesToo() {
    var peers = new Peers(GRADES + ".export all. all(P) :- maker(_, _), grade@a(P, _).", "");
    assertThatThrownBy(() -> peers.asOwner("?- grade(P, G).")).isInstanceOf(InvalidException.class);
    assertThat(peers.asOwner("?- grade@a(P, G).").missing()).containsExactly("a denied");
    assertThat(peers.asOwner("?- all(P).").missing()).containsExactly("a denied");
  }

  @Test
  void anAuditorLearnsNoModeOfAPrivateRelation() {
    var answer = new Peers(".mode secret(+). secret(1).", "").asAuditor("?- secret(X).");
    assertThat(answer.missing()).containsExactly("a denied");
    assertThat(answer.verdict().missing().getFirst().detail()).doesNotContain("+");
  }

  @Test
  void aRelationExportedByNameIsHeldToItsModesThoughTheCheckerMayNotSpeakOfThem() {
    var peers = new Peers(".decl p(x: int). .mode p(+). .mode q(+). .export p, q to a. q(1).", "");
    assertThat(peers.asAuditor("?- p(X).").missing()).containsExactly("a denied");
    assertThat(peers.asAuditor("?- q(X).").missing()).containsExactly("a denied");
    assertThat(peers.asAuditor("r(1). ?- q(X), r(X).").rows()).containsExactly("1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ?- grade(P, G).                    | a denied
          ?- stock(P).                       | a denied
          ?- not stock(_).                   | a denied
          ?- N = count { P : grade(P, _) }.  | a denied
          ?- grade@b(P, G).                  | b denied
          ?- maker@b(_, M), grade@M(P, G).   | b denied
          """)
  void theCurrentModesRestrictAQueryOfThePast(String query, String missing) {
    var answer = withNewerModes().asOwner(query);
    assertThat(answer.missing()).containsExactly(missing);
    assertThat(answer.rows()).isEmpty();
  }

  @Test
  void aQueryOfThePastIsOrderedToFitAndOldRulesStillReadTheirOwnRelations() {
    assertThat(withNewerModes().asOwner("?- grade(P, G), maker(P, _).").rows())
        .containsExactly("1 high");
    assertThat(withNewerModes().asOwner("?- best@b(P).").rows()).containsExactly("1");
  }

  @Test
  void anAddedColumnClosesThePastOnlyIfAModeRequiresIt() {
    var peers = new Peers("", ".export lot. lot(1, 3).");
    peers.supersede('b', ".export lot. .mode lot(+, ?, ?). lot(1, 3, 0).");
    assertThat(peers.asOwner("?- lot@b(1, N).").rows()).containsExactly("3");
    assertThat(peers.asOwner("?- lot@b(P, N).").missing()).containsExactly("b denied");
    peers.supersede('b', ".export lot. .mode lot(+, ?, +). lot(1, 3, 0).");
    assertThat(peers.asOwner("?- lot@b(1, N).").missing()).containsExactly("b denied");
  }

  private static Peers withNewerModes() {
    String open = ".decl stock(id: int). .export grade, maker, best. grade(1, high). maker(1, b). ";
    String old = open + "best(P) :- grade(P, high).";
    var peers = new Peers(old, old);
    for (char peer : new char[] {'a', 'b'}) {
      peers.supersede(peer, open + "best(1). .mode grade(+, ?). .mode stock(+).");
    }
    return peers;
  }

  @Test
  void thePlannerFreesNoColumnThatItsOwnModeRequires() {
    String strict = REACH + ".mode reach(+, +). ";
    var answer =
        new Peers(strict + "next(0, 1, b).", strict + "next(1, 2, a). next(1, 3, a).")
            .asOwner(REACH_EACH);
    assertThat(answer.missing()).isEmpty();
    assertThat(answer.rows()).containsExactlyInAnyOrder("2", "3");
    assertThat(answer.verdict().stats().attempts()).isEqualTo(1);
  }

  @Test
  void aColumnThatOnePlannerFreesAndAnotherPeerRequiresIsGivenOnASecondAttempt() {
    var answer =
        new Peers(
                REACH + "next(0, 1, b).",
                REACH + "next(1, 2, c).",
                REACH + ".mode reach(+, +). next(2, 3, a).")
            .asOwner(REACH_EACH);
    assertThat(answer.missing()).isEmpty();
    assertThat(answer.rows()).containsExactlyInAnyOrder("2", "3");
    assertThat(answer.verdict().stats().attempts()).isEqualTo(2);
  }

  @Test
  void storedFactsGoBeforeACallThatNeedsTheirValues() {
    var answer =
        new Peers(".decl stock(id: int).", GRADES).asOwner("?- grade@b(P, high), stock(P).");
    assertThat(answer.missing()).isEmpty();
  }

  @Test
  void aProofRestsOnWhatTheCallerGave() {
    var peers = new Peers("", GRADES);
    var answer = peers.finish(peers.start("?- unlisted@b(7).", false, true));
    assertThat(answer.missing()).isEmpty();
    assertThat(answer.cells).hasSize(1);
  }
}
