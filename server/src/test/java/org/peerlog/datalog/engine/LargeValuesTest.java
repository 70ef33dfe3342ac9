package org.peerlog.datalog.engine;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Texts and rows have limits, and those just under them are charged by their size. */
class LargeValuesTest {
  private static final int MIB = 1 << 20;
  private static final int PARTS = 1000;
  private static final String NOTE = "x".repeat(8000);

  private static final String RULES =
      ".export note, part, noted, wide. note(\"%s\"). noted(T, P) :- note(T), part(P). wide(1%s). "
              .formatted(NOTE, ", 1".repeat(63))
          + IntStream.range(0, PARTS).mapToObj("part(%d)."::formatted).collect(joining(" "));

  /** The rows come to 8 MB. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "?- note(T), part(P).",
        "?- note@b(T), part(P).",
        "?- note(T), part(P), part@b(P).",
        "q(T, P) :- note(T), part@b(P). q(T, P) :- q(T, P). ?- q(T, P)."
      })
  void aNoteMayBeJoinedWithManyParts(String query) {
    var peers = new Peers(64 * MIB, RULES, RULES);
    var answer = peers.asAuditor(query);
    assertThat(answer.missing()).isEmpty();
    assertThat(answer.cells).hasSize(PARTS).allMatch(row -> row.getFirst().toString().equals(NOTE));
    assertThat(answer.cells.stream().map(row -> row.getLast()).distinct()).hasSize(PARTS);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "?- note(T), part(P), part(Q), not noted@b(T, Q), not noted@b(T, P).",
        "t(U) :- note(T), part(P), U = concat(T, text(P)). ?- t(_T), part@b(_T).",
        "?- part(P), N = max { T : note@b(T), part@b(P) }, part@b(N)."
      })
  void longTextsThatMustAllBeKeptAreALimitAndAreThenFreed(String query) {
    var peers = new Peers(MIB, RULES, RULES);
    assertThat(peers.asAuditor(query).missing()).singleElement().asString().endsWith("limit");
    assertThat(peers.memory(0).heldBytes()).isZero();
    assertThat(peers.memory(2).heldBytes()).isZero();
  }

  @Test
  void aVerdictStaysSmallWhateverIsUsedAsAPeersName() {
    String query = "?- note(_T), part(P), _S = concat(text(P), _T), part@_S(1).";
    var missing = new Peers(RULES).asAuditor(query).verdict().missing();
    assertThat(missing).hasSize(PARTS).allMatch(each -> each.peer().length() < 200);
  }

  @Test
  void aVerdictNamesEveryPeerHoweverManySitesFail() {
    String rules =
        RULES + " .export lost. lost(P) :- part(P), S = concat(self, text(P)), part@S(P).";
    String query =
        """
        q(P) :- lost@b(P). q(P) :- lost@c(P). q(P) :- part@b(P), part@c(P), part@b(P), absent@d(P).
        ?- q(P).\
        """;
    var answer = new Peers("", rules, rules, "").asAuditor(query);
    assertThat(answer.missing()).contains("d unknown_relation").hasSize(2 * PARTS + 1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "?- note(_A), wide@b(_A, _A, _A, _A, _A%s).",
        "?- note(_A), stored(_A, _A, _A, _A, _A).",
        "?- note(_A), stored@a(_A, _A, _A, _A, _A).",
        "?- note(A), note(B), note(C), note(D), note(E).",
        "?- N = count { A, B, C, D, E : five(A, B, C, D, E) }.",
        "?- five@b(A, B, C, D, E).",
        "?- three@b(A, B, C, S), three@S(D, E, F, _).",
        "?- note@b(A), B = A, C = A, D = A, E = A.",
        "?- note(_A), _B = concat(_A, _A), contains(_B, \"x\").",
        "?- grows(_A), _B = upper(_A), contains(_B, \"x\")."
      })
  void aTextABindingOrARowThatIsComputedMayNotPassItsLimit(String query) {
    String rules =
        RULES
            + """
            .decl stored(a: text, b: text, c: text, d: text, e: text).
            .export stored, five, three, grows.
            five(T, T, T, T, T) :- note(T). three(T, T, T, b) :- note(T). grows("%s").
            """
                .formatted("ɐ".repeat(4000)); // Its capital takes three bytes, and it takes two.
    var answer = new Peers(rules, rules).asAuditor(query.replace("%s", ", _".repeat(59)));

    assertThat(answer.missing())
        .singleElement()
        .asString()
        .matches("[ab] (limit|evaluation_error)");
    assertThat(answer.cells).isEmpty();
  }

  @Test
  void aBindingAndARowMayBeExactlyAtTheLimit() {
    String rules =
        "t(\"%s\"). four(T, T, T, T) :- t(T). .export t, four.".formatted("x".repeat(8 << 10));
    var answer = new Peers(rules, rules).asAuditor("?- four@b(A, B, C, D), four@b(D, C, B, A).");

    assertThat(answer.missing()).isEmpty();
    assertThat(answer.cells).hasSize(1);
  }

  @Test
  void aRuleMayCarryMoreVariablesPastACallThanAnAnswerHasColumns() {
    String wide =
        IntStream.range(0, 3)
            .mapToObj(
                atom ->
                    IntStream.range(0, 64)
                        .mapToObj(i -> "_V" + (63 * atom + i))
                        .collect(joining(", ", "wide@b(", ")")))
            .collect(joining(", "));
    String all = IntStream.range(1, 190).mapToObj(i -> "_V" + i).collect(joining(" + "));
    var answer =
        new Peers(RULES, RULES)
            .asAuditor(
                "?- part(P), P = 1, noted@b(_, P), wide@b(P"
                    + ", _".repeat(62)
                    + ", _V0), "
                    + wide
                    + ", S = P + "
                    + all
                    + ".");
    assertThat(answer.missing()).isEmpty();
    assertThat(answer.rows()).containsExactly("1 190");
  }

  @Test
  void workingOnALongTextTakesFuelSoThatTheSliceEnds() {
    var peers = new Peers(RULES);
    var answer = peers.start("?- part(P), note(T), concat(T, \"y\") = T.", false, false);
    peers.pass(10);
    assertThat(peers.origin().footprint().coordinators()).isOne();
    assertThat(peers.finish(answer).missing()).isEmpty();
  }
}
