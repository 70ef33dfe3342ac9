package org.peerlog.datalog.engine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A union whose first call makes rows by itself and with a second call, as the forms' does. */
class UnionQueryTest {
  private static final String QUERY =
      """
      row(X, M, none) :- parts(X, M).
      row(X, M, Y) :- parts(X, M), p@M(X, Y).
      ?- row(X, M, Y).\
      """;
  private static final String BUYER = ".export parts. parts(1, b). parts(X, M) :- parts@b(X, M).";
  private static final String SUPPLIER = ".export parts, p. parts(2, c). parts(3, c). p(1, one).";

  @Test
  void aFirstAnswerIsARowWhetherOrNotItsPeerHasASecond() {
    var answer = new Peers(BUYER, SUPPLIER, ".export p. p(2, two).").asAuditor(QUERY);
    assertThat(answer.missing()).isEmpty();
    assertThat(answer.rows())
        .containsExactlyInAnyOrder("1 b none", "1 b one", "2 c none", "2 c two", "3 c none");
  }

  @Test
  void itIsARowIfItsPeerLacksTheRelationOrMustAskAnother() {
    var lacking = new Peers(BUYER, SUPPLIER, "").asAuditor(QUERY);
    assertThat(lacking.missing()).containsExactly("c unknown_relation");
    assertThat(lacking.rows()).contains("2 c none", "3 c none");

    var asking = new Peers(BUYER, SUPPLIER, ".export p. p(X, Y) :- p@b(X, Y), Y != one.");
    assertThat(asking.asAuditor(QUERY).rows()).contains("2 c none", "3 c none");
  }

  @Test
  void theOriginsOwnAnswersAreRowsThoughTheirPeerHangs() {
    var peers = new Peers(BUYER, SUPPLIER, "");
    peers.hold((_, to) -> to == 2 || to == 3);
    assertThat(peers.finish(peers.start(QUERY, true, false)).rows()).containsExactly("1 b none");
  }
}
