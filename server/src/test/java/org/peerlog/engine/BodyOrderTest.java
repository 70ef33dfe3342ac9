package org.peerlog.engine;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.KnownBug;
import org.peerlog.language.Program;
import org.peerlog.language.Query;
import org.peerlog.simulation.oracle.NaiveFixpoint;
import org.peerlog.simulation.oracle.PeerState;
import org.peerlog.value.Dates;
import org.peerlog.value.Value;

/**
 * In any order of a body, a comparison guards the arithmetic written after it, and a call gets each
 * value that is written before it. {@code -Dorders.seeds=5000} tries more than the usual few.
 */
class BodyOrderTest {
  private static final String LOTS = ".export lot. lot(0). lot(1). lot(2). lot(5).";
  private static final String MADE =
      """
      .export made, keyed, shared, kind.
      .mode keyed(+, ?).
      made(0, 0). made(1, 1). made(2, 2). made(5, 5).
      keyed(1, 0). keyed(2, 1). keyed(3, 2). keyed(6, 5).
      shared(0, 0, 0). shared(1, 1, 10). shared(2, 2, 4). shared(5, 5, 2).
      kind(1, number, 2). kind(odd, text, 0).
      """;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "lot(N), Twice > 0, Share = 10 / N, Twice = N * 2",
        "lot(N), Good > 0, Total = sum { S : S = 10 / N }, made@b(N, Good)",
        "lot(N), Good > 0, Share = 10 / N, shared@b(N, Good, Share)",
        "lot(N), A > 0, B > 0, A = 10 / N, B = N * 2",
        "lot(N), Good > 0, U = N + 1, keyed@b(U, Good)",
        "lot(N), Good = Same + 0, V = N + 2, U = V - 1, keyed@b(U, Same)",
        "lot(N), Good > 0, U = max { S : S = N + 1 }, keyed@b(U, Good)"
      })
  void aGuardIsAppliedFirstAndACallIsGivenItsValue(String body) {
    checkAgainstTheReference("", "?- " + body + ".");
  }

  @Test
  @KnownBug(id = "B94", cause = "An aggregate can't be tried, so it runs before the second guard.")
  void aGuardProtectsAnAggregateThatAnotherGuardNeeds() {
    checkAgainstTheReference(
        "", "?- lot(N), A > 0, B > 0, A = sum { S : S = 10 / N }, B = sum { T : T = N * 2 }.");
  }

  @Test
  @KnownBug(id = "B94", cause = "A body gets at most six tries.")
  void aGuardProtectsTheSeventhStepTowardsAnotherGuard() {
    checkAgainstTheReference(
        "",
        """
        ?- lot(N), A > 0, B > 0, X1 = N + 1, X2 = X1 + 1, X3 = X2 + 1, X4 = X3 + 1, X5 = X4 + 1,
            X6 = X5 + 1, A = X6 / N, B = N * 2.
        """);
  }

  @Test
  void anErrorThatNoGuardPreventsIsStillReported() {
    Peers.Answer answer =
        new Peers(LOTS, MADE)
            .asAuditor("?- lot(N), Good >= 0, Share = 10 / N, shared@b(N, Good, Share).");
    assertThat(answer.missing()).containsExactly("a evaluation_error");
  }

  @Test
  void aGuardAlsoProtectsArithmeticFromAValueOfAnotherKind() {
    checkAgainstTheReference(
        "", "v(1). v(odd). ?- v(X), Kind != text, Next = X + 1, kind@b(X, Kind, Next).");
  }

  @Test
  void aRuleWithAsManyCallsAsAreAllowedIsAnswered() {
    String chain =
        IntStream.range(0, 256)
            .mapToObj(i -> "next@b(X%d, X%d)".formatted(i, i + 1))
            .collect(joining(", "));
    Peers.Answer answer =
        new Peers("", ".export far. next(1, 2). next(2, 1). far(X0, X256) :- " + chain + ".")
            .asAuditor("?- far@b(A, B).");
    assertThat(answer.missing()).isEmpty();
    assertThat(answer.rows()).containsExactlyInAnyOrder("1 1", "2 2");
  }

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("orders.seeds", 200));
  }

  /**
   * N may be zero. Then so is G, by whichever way it is found, and each division follows G's guard.
   */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void randomBodiesAgreeWithTheReference(int seed) {
    var random = new Random(seed);
    List<List<String>> sequences = new ArrayList<>();
    List<String> start = new ArrayList<>(List.of("lot(N)"));
    switch (random.nextInt(6)) {
      case 0 -> sequences.add(List.of("G = N * 2"));
      case 1 -> sequences.addAll(List.of(List.of("H = N + 1"), List.of("G = H - 1")));
      case 2 -> sequences.add(List.of("made@b(N, G)"));
      case 3 -> start.addAll(List.of("U = N + 1", "keyed@b(U, G)"));
      case 4 -> start.addAll(List.of("V = N + 2", "U = V - 1", "keyed@b(U, H)", "G = H * 3"));
      default -> sequences.add(List.of("G = count { M : made@b(M, _), M + 0 < N }"));
    }
    sequences.add(start);
    List<String> guarded = new ArrayList<>(List.of(pick(random, "G > 0", "G != 0", "G - 1 >= 0")));
    for (int i = random.nextInt(1, 4); i > 0; i--) {
      String each =
          pick(
              random,
              "S# = 10 / N",
              "ratio(1, N) = S#",
              "10 / N > 2",
              "S# = sum { T# : T# = 10 / N }",
              "S# = 10 / N, shared@b(N, _, S#)");
      guarded.add(each.replace("#", "" + i));
    }
    sequences.add(guarded);
    String body = String.join(", ", interleaved(sequences, random));
    if (random.nextBoolean()) {
      checkAgainstTheReference("", "?- " + body + ".");
    } else {
      checkAgainstTheReference("far(N, G) :- " + body + ". .export far.", "?- far(N, G).");
    }
  }

  /** Each sequence keeps its own order. */
  private static List<String> interleaved(List<List<String>> sequences, Random random) {
    List<Integer> turns = new ArrayList<>();
    for (int i = 0; i < sequences.size(); i++) {
      turns.addAll(Collections.nCopies(sequences.get(i).size(), i));
    }
    Collections.shuffle(turns, random);
    var rest = sequences.stream().map(List::iterator).toList();
    return turns.stream().map(turn -> rest.get(turn).next()).toList();
  }

  private static String pick(Random random, String... choices) {
    return choices[random.nextInt(choices.length)];
  }

  private static void checkAgainstTheReference(String rules, String text) {
    Peers.Answer answer = new Peers(LOTS + rules, MADE).asAuditor(text);
    assertThat(answer.missing()).as("%s %s", rules, text).isEmpty();
    Program asked = Program.parse(LOTS + rules);
    Program other = Program.parse(MADE.replace(".mode keyed(+, ?).", ""));
    var peers =
        Map.of(
            Value.of("a"), new PeerState(asked, List.of(asked), Map.of()),
            Value.of("b"), new PeerState(other, List.of(other), Map.of()));
    // The reference's first answer is that in which arithmetic that fails gives no row.
    var expected =
        NaiveFixpoint.solve(peers, Value.of("a"), false, Query.parse(text, asked), Dates.TODAY)
            .stream()
            .findFirst()
            .orElseThrow();
    assertThat(answer.cells).as("%s %s", rules, text).containsExactlyInAnyOrderElementsOf(expected);
  }
}
