package org.peerlog.datalog.engine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.datalog.engine.api.EngineLimits;

/**
 * Unfolded aliases and lists, and rules that part ways at {@code p} and {@code not p}, mean what
 * they say.
 */
class UnfoldingTest {
  private static final String GRADES =
      """
      part(1). part(2). part(3). part(4).
      grade(P, high) :- part(P), sound(P).
      grade(P, low) :- part(P), not sound(P).
      """;

  private static final String LAB =
      """
      .export passed, pair, vouched.
      passed(1). passed(3).
      pair(1, 5, 6). pair(3, 5, 5). pair(4, 4, 7).
      vouched(P) :- passed@c(P).
      secret(2).
      """;

  private static final String OTHER_LAB = ".export passed. passed(2).";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          sound(P) :- passed@b(P).                          | 1 3
          sound(P) :- vouched@b(P).                         | 2
          sound(P) :- pair@b(P, _, _).                      | 1 3 4
          sound(Q) :- pair@b(Q, P, 5).                      | 3
          sound(P) :- pair@b(P, X, X).                      | 3
          sound(P) :- pair@b(P, P, _).                      | 4
          sound(1) :- passed@b(3).                          | 1
          sound(P) :- passed@b(P). sound(4).                | 1 3 4
          sound(P) :- passed@b(P), P > 1.                   | 3
          sound(2). sound(4). sound("1").                   | 2 4
          sound(P) :- part(P), not bad(P). bad(2). bad(4).  | 1 3
          sound(P) :- part(P), not bad(_). bad(2).          | none
          sound(2). sound(self). sound(P) :- P = 3.         | 2 3
          sound(P) :- part(P), P > 2.                       | 3 4
          sound(P) :- at(P, b). at(P, b) :- passed@b(P).    | 1 3
          sound(P) :- part(P), not by(P, P). by(P, P) :- passed@b(P). | 2 4
          """)
  void everyPartGetsTheOneGradeThatIsDue(String rules, String sound) {
    for (int inlineFuel : new int[] {0, 1000}) {
      var limits = new EngineLimits(2, 2, 1 << 20, 1 << 10, 0, inlineFuel, 400);
      var answer =
          new Peers(limits, GRADES + rules, LAB, OTHER_LAB).asOwner("?- part(P), grade(P, G).");
      assertThat(answer.missing()).isEmpty();
      assertThat(answer.rows())
          .containsExactlyInAnyOrderElementsOf(
              "1234"
                  .chars()
                  .mapToObj(Character::toString)
                  .map(p -> p + (sound.contains(p) ? " high" : " low"))
                  .toList());
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          one(P) :- passed@b(P). two(P) :- passed@c(P). | ?- part(P), not one(P), not two(P). | 4
          has(P) :- pair@b(P, X, Y). | ?- part(P), part(X), X > 3, has(P), has(X). | 1 4, 3 4, 4 4
          flip(X, Y) :- pair@b(Y, X, _). | ?- part(P), flip(5, P), not flip(P, 5). | 1, 3
          has(P) :- passed@b(P).    | ?- N = count { P : part(P), not has(P) }.  | 2
          has(P) :- part@a(P).      | ?- part(P), Q = P + 3, has(Q).             | 1 4
          """)
  void aQueryMayHaveAliasesAndUseThemTwice(String alias, String query, String rows) {
    var peers = new Peers(".export part. part(1). part(2). part(3). part(4).", LAB, OTHER_LAB);
    var answer = peers.asAuditor(alias + query);
    assertThat(answer.missing()).isEmpty();
    assertThat(answer.rows()).containsExactlyInAnyOrder(rows.split(", "));
  }

  /** Both ways recurse, one under a further negation, and an aggregate waits for them all. */
  @Test
  void whatFollowsARefutationIsFinishedBeforeAnyNegationAboveIt() {
    String rules =
        """
        next(1, 2). next(2, 3). next(3, 4). next(4, 5). next(5, 1).
        walk(1, 0).
        walk(Q, M) :- walk(P, N), next(P, Q), Q > 1, passed@b(Q), not vouched@b(Q), M = N + 10.
        walk(Q, M) :- walk(P, N), next(P, Q), Q > 1, not passed@b(Q), M = N + 1.
        """;
    for (int inlineFuel : new int[] {0, 1000}) {
      var limits = new EngineLimits(2, 2, 1 << 20, 1 << 10, 0, inlineFuel, 400);
      var answer =
          new Peers(limits, rules, LAB, OTHER_LAB)
              .asOwner("?- S = sum { N, P : walk(P, N) }, not walk(5, 4).");
      assertThat(answer.missing()).isEmpty();
      assertThat(answer.rows()).containsExactly(Integer.toString(1 + 11 + 12 + 13));
    }
  }

  @Test
  void bothWaysShareOneQuestion() {
    var answer = new Peers(GRADES + "sound(P) :- passed@b(P).", LAB).asOwner("?- grade(P, G).");
    assertThat(answer.verdict().stats().tuplesShipped()).isEqualTo(4 + 2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"secret@b(P)", "absent@b(P)", "passed@nobody(P)"})
  void neitherWayIsTakenIfTheQuestionIsRefused(String body) {
    var answer = new Peers(GRADES + "sound(P) :- " + body + ".", LAB).asOwner("?- grade(P, G).");
    assertThat(answer.missing()).hasSize(1);
    assertThat(answer.rows()).isEmpty();
  }

  @Test
  void aCycleThroughAnAliasIsStillNotStratified() {
    var peers =
        new Peers(
            GRADES + ".export grade. sound(P) :- echo@b(P).",
            ".export echo. echo(P) :- grade@a(P, low).");
    assertThat(peers.asOwner("?- grade(1, G).").missing()).containsExactly("a not_stratified");
  }
}
