package org.peerlog.cli.query;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StatementsTest {
  @Test
  void aQueryEndsAtAFullStopOutsideTextAndComments() {
    assertThat(Statements.isFinished("?- part(P). % all of them")).isTrue();
    assertThat(Statements.isFinished("p(X) :- q(X).\n?- p(\"100%\").")).isTrue();
    assertThat(Statements.isFinished("p(X) :- q(X).")).isFalse();
    assertThat(Statements.isFinished("p(\"?-\").")).isFalse();
    assertThat(Statements.isFinished("?- part(P), % and so on.")).isFalse();
  }

  @Test
  void anArgumentMayQuoteSpaces() {
    assertThat(Statements.arguments("\\why Part=\"left wing\"  N=2"))
        .containsExactly("\\why", "Part=left wing", "N=2");
  }
}
