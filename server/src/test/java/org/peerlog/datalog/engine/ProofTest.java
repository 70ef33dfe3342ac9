package org.peerlog.datalog.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.datalog.proof.Proof;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Value;

class ProofTest {
  private static final String RECIPE = "recipe(1, inconel). .export fit. fit(P) :- recipe(P, _). ";

  @Test
  void aProofRoundALoopEndsInFactsAndNeverRestsOnItself() {
    String reach =
        ".export reach, next. reach(X, Y) :- next(X, Y, _). reach(X, Z) :- next(X, Y, S),"
            + " reach@S(Y, Z). ";
    var peers =
        new Peers(reach + "next(0, 1, b).", reach + "next(1, 2, c).", reach + "next(2, 0, a).");
    assertThat(prove(peers, "?- reach(0, 0).", false))
        .isEqualTo(
            """
            query at a
              rule reach(0, 0) at a
                rule next(0, 1, b) at a
                rule reach(1, 0) at b
                  rule next(1, 2, c) at b
                  rule reach(2, 0) at c
                    rule next(2, 0, a) at c
            """);
  }

  @Test
  void aFalseClaimThatGoesRoundALoopHasNoProof() {
    var peers = new Peers(".export p. p(X) :- p@b(X).", ".export p. p(X) :- p@a(X).");
    var answer = peers.finish(peers.start("?- p(1).", true, true));
    assertThat(answer.missing()).isEmpty();
    assertThat(answer.rows()).isEmpty();
  }

  @Test
  void absencesAndAggregatesAreStepsOfTheirOwn() {
    var peers = new Peers("", ".export p. p(1, x). p(2, y).");
    assertThat(prove(peers, "?- not p@b(3, _), 2 = count { X : p@b(X, _) }.", false))
        .isEqualTo("query at a\n  absence p(3, _) at b\n  aggregate count(2) at a\n");
  }

  @Test
  void aPrivateStepIsShownToItsOwnerAndWithheldFromTheirAuditors() {
    var peers = new Peers(RECIPE);
    assertThat(prove(peers, "?- fit(1).", true)).contains("recipe(1, inconel)");
    assertThat(prove(peers, "?- fit(1).", false))
        .isEqualTo("query at a\n  rule fit(1) at a\n    withheld at a\n");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "recipe(P, _)",
        "not recipe(2, inconel)",
        "not recipe@b(2, inconel)",
        "_M = max { M : recipe(_, M) }",
        "_M = max { M : recipe@b(_, M) }"
      })
  void aPrivateStepNeverLeavesItsPeer(String premise) {
    var peers = new Peers("", RECIPE + ".export ok. ok(P) :- P = 1, " + premise + ".");
    assertThat(prove(peers, "?- ok@b(1).", true))
        .isEqualTo("query at a\n  rule ok(1) at b\n    withheld at b\n");
    assertThat(peers.heardBy('a')).doesNotContain("recipe", "inconel");
  }

  @Test
  void theOwnersPrivateStepIsWithheldWhenItWouldPassThroughAnotherPeer() {
    var peers = new Peers(RECIPE, ".export back. back(P) :- fit@a(P).");
    assertThat(prove(peers, "?- fit(1), back@b(1).", true))
        .isEqualTo(
            """
            query at a
              rule fit(1) at a
                rule recipe(1, inconel) at a
              rule back(1) at b
                rule fit(1) at a
                  withheld at a
            """);
    assertThat(peers.heardBy('b')).doesNotContain("recipe", "inconel");
  }

  @Test
  void whatIsExportedToTheOriginIsShownToItButNeverRelayed() {
    var peers = new Peers("", ".export via. via(P) :- fit@c(P).", RECIPE + ".export recipe to a.");
    assertThat(prove(peers, "?- fit@c(1).", false)).contains("recipe(1, inconel)");
    assertThat(prove(peers, "?- via@b(1).", false)).endsWith("withheld at c\n");
    assertThat(peers.heardBy('b')).doesNotContain("recipe", "inconel");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"recipe@d(P, _)", "not recipe@d(2, inconel)", "_M = max { M : recipe@d(_, M) }"})
  void aListedCallerDoesNotPassOnWhatItWasTold(String premise) {
    var peers =
        new Peers(
            "",
            ".export via. via(P) :- ok@c(P).",
            ".export ok. ok(P) :- P = 1, " + premise + ".",
            RECIPE + ".export recipe to a, c.");
    assertThat(prove(peers, "?- via@b(1).", false)).contains("withheld");
    assertThat(peers.heardBy('b')).doesNotContain("recipe", "inconel");
  }

  @Test
  void aProofThatWouldDoubleAtEveryStepGivesEachStepOnce() {
    var peers = new Peers("n(0). n(1). n(Z) :- n(Y), Y < 200, X = Y - 1, n(X), Z = Y + 1.");
    var answer = peers.finish(peers.start("?- n(200).", true, true));
    assertThat(answer.missing()).isEmpty();
    Set<Object> proved = new HashSet<>();
    var path = new ArrayDeque<Proof.Claim>();
    Proof.visit(
        (Text) answer.cells.getFirst().getFirst(),
        new Proof.Visitor() {
          @Override
          public void enter(Proof.Claim claim) {
            if (claim.by() == Proof.By.REPEATED) {
              assertThat(proved).contains(claim.arguments());
            }
            path.push(claim);
          }

          @Override
          public void leave() {
            if (path.pop() instanceof Proof.Claim claim && claim.by() == Proof.By.RULE) {
              proved.add(claim.arguments());
            }
          }
        });
    assertThat(proved).hasSize(201);
  }

  @Test
  void aProofWhoseDistinctStepsDoNotFitEndsAsALimit() {
    var peers =
        new Peers(
            "n(0, \"%s\"). n(Y, T) :- n(X, T), n(X, T), X < 200, Y = X + 1. top(X) :- n(X, _)."
                .formatted("x".repeat(8000)));
    assertThat(peers.asOwner("?- top(200).").rows()).hasSize(1);
    assertThat(peers.finish(peers.start("?- top(200).", true, true)).missing())
        .containsExactly("a limit");
  }

  private static String prove(Peers peers, String query, boolean isOwner) {
    var answer = peers.finish(peers.start(query, isOwner, true));
    assertThat(answer.missing()).isEmpty();
    var outline = new Outline();
    Proof.visit((Text) answer.cells.getFirst().getFirst(), outline);
    return outline.lines.toString();
  }

  static final class Outline implements Proof.Visitor {
    final StringBuilder lines = new StringBuilder();
    private int depth;

    @Override
    public void enter(Proof.Claim claim) {
      String atom =
          claim.arguments().stream()
              .map(argument -> argument.map(Value::toString).orElse("_"))
              .collect(Collectors.joining(", ", claim.relation() + "(", ")"));
      lines
          .append("  ".repeat(depth++))
          .append(
              switch (claim.by()) {
                case QUERY -> "query";
                case WITHHELD -> "withheld";
                case RULE, RULE_SHARING_STEPS, REPEATED -> "rule " + atom;
                case FACT -> "fact " + atom;
                case ABSENCE -> "absence " + atom;
                case AGGREGATE -> "aggregate " + atom;
              })
          .append(" at " + claim.peer() + "\n");
    }

    @Override
    public void leave() {
      depth--;
    }
  }
}
