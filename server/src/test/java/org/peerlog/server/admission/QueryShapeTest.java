package org.peerlog.server.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.datalog.fairness.Asker;
import org.peerlog.datalog.language.Program;

class QueryShapeTest {
  private static final Program RULES =
      Program.parse(
          """
          .decl link(from: text, to: text).
          near(X, Y) :- link(X, Y).
          near(X, Z) :- near(X, Y), link(Y, Z).
          far(X, Z) :- link(X, M), link@M(X, Z).
          through(X) :- far(X, _).
          """);

  @ParameterizedTest
  @ValueSource(strings = {"?- link(X, Y).", "?- near@acme(X, Y).", "p(X) :- near(X, _). ?- p(X)."})
  void aQueryThatNamesNoOtherPeerIsLocal(String text) {
    assertThat(isLocal(text)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "?- link@smelt(X, Y).",
        "?- through@acme(X).",
        "?- link(X, _), not through(X).",
        "?- N = count { X : through(X) }.",
        "p(X) :- link(_, M), link@M(X, _). ?- p(X)."
      })
  void aCallToAnotherPeerIsFoundWhereverItIs(String text) {
    assertThat(isLocal(text)).isFalse();
  }

  private static boolean isLocal(String text) {
    return QueryShape.of(FakeAdmissionHost.readBy(RULES, text, new Asker(0, "a"), 1000)).isLocal();
  }
}
