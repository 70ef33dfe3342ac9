package org.peerlog.engine;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Long texts are charged by their size, in memory and in fuel, yet may be repeated in many rows.
 */
class LargeValuesTest {
  private static final int MIB = 1 << 20;
  private static final int PARTS = 1000;
  private static final String NOTE = "x".repeat(30_000);

  private static final String RULES =
      ".export note, part, noted, wide. note(\"%s\"). noted(T, P) :- note(T), part(P). wide(1%s). "
              .formatted(NOTE, ", 1".repeat(63))
          + IntStream.range(0, PARTS).mapToObj("part(%d)."::formatted).collect(joining(" "));

  /** The rows come to 30 MB. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "?- note(T), part(P).",
        "?- note@b(T), part(P).",
        "?- note(T), part(P), part@b(P).",
        "q(T, P) :- note(T), part@b(P). q(T, P) :- q(T, P). ?- q(T, P)."
      })
  void aNoteMayBeJoinedWithManyParts(String query) {
    var peers = new Peers(16 * MIB, RULES, RULES);
    var answer = peers.asAuditor(query);
    assertThat(answer.missing()).isEmpty();
    assertThat(answer.cells).hasSize(PARTS).allMatch(row -> row.getFirst().toString().equals(NOTE));
    assertThat(answer.cells.stream().map(row -> row.getLast()).distinct()).hasSize(PARTS);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "?- note(T), part(P), part(Q), not noted@b(T, Q), not noted@b(T, P).",
        "t(T) :- note(T). t(U) :- t(T), U = concat(T, \"y\"). ?- t(_T), part@b(_T).",
        "?- part(P), N = max { T : note@b(T), part@b(P) }, part@b(N)."
      })
  void longTextsThatMustAllBeKeptAreALimitAndAreThenFreed(String query) {
    var peers = new Peers(4 * MIB, RULES, RULES);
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
  void aVerdictStaysSmallHoweverManySitesFailAndStillNamesEveryMember() {
    String rules =
        RULES + " .export lost. lost(P) :- part(P), S = concat(self, text(P)), part@S(P).";
    String query =
        """
        q(P) :- lost@b(P). q(P) :- lost@c(P). q(P) :- part@b(P), part@c(P), part@b(P), absent@d(P).
        ?- q(P).\
        """;
    var answer = new Peers("", rules, rules, "").asAuditor(query);
    assertThat(answer.missing()).contains("d unknown_relation").hasSizeLessThan(PARTS + 5);
  }

  @Test
  void aCallWithALongTextInEveryColumnIsALimit() {
    var peers = new Peers(64 * MIB, "", RULES);
    String query = "?- A = \"%s\", wide@b(A%s).".formatted("x".repeat(MIB), ", A".repeat(63));
    assertThat(peers.asAuditor(query).missing()).containsExactly("a limit");
  }

  /** The call is to the asked peer itself, so no row is ever made of it. */
  @Test
  void aLookupWithALongTextInEveryColumnIsALimit() {
    String columns = IntStream.range(0, 64).mapToObj("c%d: text"::formatted).collect(joining(", "));
    var peers = new Peers(64 * MIB, ".decl stored(%s). .export stored.".formatted(columns));
    String query = "?- A = \"%s\", stored@a(A%s).".formatted("x".repeat(MIB), ", A".repeat(63));
    assertThat(peers.asAuditor(query).missing()).containsExactly("a limit");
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
