package org.peerlog.simulation.oracle;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.Query;
import org.peerlog.datalog.value.Dates;
import org.peerlog.datalog.value.Value;

/** The judge is judged by hand-worked answers. Two answers are those under the two guesses. */
class NaiveFixpointTest {
  private static final String COMMON =
      """
      .export reach, win, e.
      reach(X, Y) :- e(X, Y, _).
      reach(X, Z) :- e(X, Y, S), reach@S(Y, Z).
      win(X) :- e(X, Y, S), not win@S(Y).
      """;
  private static final Program A =
      Program.parse(COMMON + "e(1, 2, b). e(3, 4, b). e(5, 6, b). secret(7).");
  private static final Program B =
      Program.parse(COMMON + "e(2, 3, a). e(6, 5, a). price(9). .export price to b.");

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ?- reach(1, Y).                                   | [[2], [3], [4]]
          ?- reach(X, X).                                   | [[5]]
          ?- e(X, _, _), not reach(X, 4).                   | [[5]]
          ?- e(X, _, _), N = sum { Y : reach(X, Y) }.       | [[1, 9], [3, 4], [5, 11]]
          ?- N = min { Y : reach(9, Y) }.                   | []
          ?- Y = X * -7 / 2, X = 1.                         | [[-3, 1]]
          t(X) :- reach@b(2, X). ?- t(X), X > 3.            | [[4]]
          ?- win(X).                                        | [[1], [3]] [[1], [3], [5]]
          ?- secret(X).                                     | [] [[1]]
          ?- not price@b(9).                                | [[]] []
          ?- not e@nobody(_).                               | [[]] []
          ?- X = 1 / 0.                                     | [] [[1]]
          """)
  void answersAsWorkedByHand(String text, String expected) {
    var peers =
        Map.of(
            Value.of("a"), new PeerState(A, List.of(A), Map.of()),
            Value.of("b"), new PeerState(B, List.of(B), Map.of()));
    assertThat(
            NaiveFixpoint.solve(peers, Value.of("a"), false, Query.parse(text, A), Dates.TODAY)
                .stream()
                .map(rows -> rows.stream().map(List::toString).sorted().toList().toString())
                .collect(joining(" ")))
        .isEqualTo(expected);
  }
}
