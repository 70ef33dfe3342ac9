package org.peerlog.datalog.engine;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.language.Query;
import org.peerlog.datalog.value.Dates;
import org.peerlog.datalog.value.Value;
import org.peerlog.simulation.oracle.NaiveFixpoint;
import org.peerlog.simulation.oracle.PeerState;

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
        "lot(N), A > 0, B > 0, Y = 10 / N, keyed@b(Y, A), B = N * 2",
        "lot(N), A > 0, B > 0, Y = 10 / N, Z = Y + 1, keyed@b(Z, W), keyed@b(W, A), made@b(N, B)",
        "lot(N), Good > 0, U = N + 1, keyed@b(U, Good)",
        "lot(N), Good = Same + 0, V = N + 2, U = V - 1, keyed@b(U, Same)",
        "lot(N), Good > 0, U = max { S : S = N + 1 }, keyed@b(U, Good)"
      })
  void aGuardIsAppliedFirstAndACallIsGivenItsValue(String body) {
    checkAgainstTheReference("", "?- " + body + ".");
  }

  @Test
  void aGuardProtectsAnAggregateThatAnotherGuardNeeds() {
    checkAgainstTheReference(
        "", "?- lot(N), A > 0, B > 0, A = sum { S : S = 10 / N }, B = sum { T : T = N * 2 }.");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "G > 0, T = sum { V : big(N, V) }, made@b(N, G)",
        "G > 0, T = sum { V : odd(N, V) }, made@b(N, G)",
        "T > 0, G > 0, T = sum { V : big(N, V) }, G = N * 2",
        "T > 0, G > 0, T = sum { W : big(N, V), W = V * 1 }, G = N * 2",
        "T > 0, G > 0, T = sum { V : odd(N, V), made@b(N, _) }, G = N * 2"
      })
  void aGuardProtectsTheAddingOfASum(String body) {
    String facts =
        "big(0, 9223372036854775807). big(0, 1). big(1, 3). odd(0, text). odd(1, 3). at(0). at(1)."
            + " ";
    var peers = new Peers("", MADE);
    String query = facts + "r(T) :- at(N), " + body + ". ?- r(T).";
    Peers.Answer guarded = peers.asAuditor(query);
    assertThat(guarded.missing()).isEmpty();
    assertThat(guarded.rows()).containsExactly("3");
    assertThat(peers.asAuditor(query.replace("G > 0", "G >= 0")).missing())
        .containsExactly("a evaluation_error");
  }

  @Test
  void aGuardProtectsTheSeventhStepTowardsAnotherGuard() {
    checkAgainstTheReference(
        "",
        """
        ?- lot(N), A > 0, B > 0, X1 = N + 1, X2 = X1 + 1, X3 = X2 + 1, X4 = X3 + 1, X5 = X4 + 1,
            X6 = X5 + 1, A = X6 / N, B = N * 2.
        """);
  }

  @ParameterizedTest
  @ValueSource(strings = {"A# = # / N", "A# = sum { S# : S# = # / N }"})
  void aGuardProtectsAnyAmountOfArithmeticThatFailsAtOnce(String division) {
    String guards = IntStream.range(10, 50).mapToObj(i -> "A" + i + " > 0, ").collect(joining());
    String divisions =
        IntStream.range(10, 50).mapToObj(i -> division.replace("#", "" + i)).collect(joining(", "));
    checkAgainstTheReference(
        "p(N) :- lot(N), " + guards + "B > 0, " + divisions + ", B = N * 2. .export p.",
        "?- p(N).");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "lot(N), Good >= 0, Share = 10 / N, shared@b(N, Good, Share)",
        "lot(N), A > 0, B >= 0, A = sum { S : S = 10 / N }, B = N * 2",
        "lot(N), A > 0, B >= 0, A = sum { S : made@b(M, _), M <= N, S = 10 / M }, B = N * 2",
        "A > 0, B >= 0, A = 1 / 0, B = 0 * 2"
      })
  void anErrorThatNoGuardPreventsIsStillReported(String body) {
    Peers.Answer answer = new Peers(LOTS, MADE).asAuditor("?- " + body + ".");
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
  @Tag("long")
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

  /**
   * Several guards come first, and what gives them their values follows in any order. Only G's
   * guard makes the others' arithmetic safe. The body stands in a query, a rule, a recursive rule,
   * under a negation, or in an aggregate that is itself tried.
   */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void randomBodiesWithSeveralGuardsAgreeWithTheReference(int seed) {
    var random = new Random(seed);
    int place = random.nextInt(5);
    boolean isInBraces = place == 4;
    List<String> guards = new ArrayList<>(List.of(pick(random, "G > 0", "G - 1 >= 0")));
    List<String> values = new ArrayList<>(List.of("lot(N)"));
    values.add(
        pick(
            random,
            "G = N * 2",
            "made@b(N, G)",
            "lot(N), U = N + 1, keyed@b(U, G)",
            isInBraces ? "G = N + 0" : "G = sum { T : T = N * 2 }"));
    for (int i = random.nextInt(1, 9); i > 0; i--) {
      guards.add(pick(random, "A# > 0", "A# + 1 > 1", "A# != 2").replace("#", "" + i));
      List<String> chain = new ArrayList<>(List.of("X#_0 = N + 0"));
      for (int links = random.nextInt(9); chain.size() < links; ) {
        chain.add("X#_%d = X#_%d * 1".formatted(chain.size(), chain.size() - 1));
      }
      String last = "X#_" + (chain.size() - 1);
      chain.add(
          switch (random.nextInt(isInBraces ? 3 : 6)) {
            case 0 -> "A# = 10 / " + last;
            case 1 -> "ratio(1, " + last + ") = A#";
            case 2 -> "Y# = 10 / " + last + ", made@b(Y#, A#)";
            case 3 -> "A# = sum { S# : S# = 10 / " + last + " }";
            case 4 -> "A# = count { M# : made@b(M#, _), M# / " + last + " > 0 }";
            default ->
                "A# = max { S# : S# > 0, H# >= 0, S# = 10 / %1$s, H# = %1$s * 2 }".formatted(last);
          });
      for (String each : chain) {
        values.add(each.replace("#", "" + i));
      }
    }
    Collections.shuffle(guards, random);
    Collections.shuffle(values, random);
    String body = String.join(", ", guards) + ", " + String.join(", ", values);
    switch (place) {
      case 0 -> checkAgainstTheReference("", "p(N, G) :- " + body + ". ?- p(N, G).");
      case 1 -> checkAgainstTheReference("p(N, G) :- " + body + ". .export p.", "?- p(N, G).");
      case 2 ->
          checkAgainstTheReference(
              "p(0). p(1). p(G) :- p(N), N < 9, " + body + ". .export p.", "?- p(N).");
      case 3 ->
          checkAgainstTheReference("p(N) :- " + body + ". .export p.", "?- lot(N), not p(N).");
      default ->
          checkAgainstTheReference(
              "",
              "?- lot(K), C >= 0, D > 0, C = count { N : " + body + ", N / K >= 0 }, D = K * 2.");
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
