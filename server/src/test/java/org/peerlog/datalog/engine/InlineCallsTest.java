package org.peerlog.datalog.engine;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class InlineCallsTest {
  private static final long MEMORY_BYTES = 2 << 20;

  @Test
  void oneCostlyPartDoesNotSendAllOthersToTheTables() {
    String rules =
        IntStream.range(0, 100).mapToObj("n(%d)."::formatted).collect(joining())
            + """
            flawed(0, 0) :- n(A), n(B), n(C), A + B + C = 297.
            .mode sound(+, +).
            sound(X, Y) :- not flawed(X, Y).
            """;
    var answer = new Peers(MEMORY_BYTES, rules).asOwner("?- n(X), n(Y), not sound(X, Y).");
    assertThat(answer.missing()).isEmpty();
    assertThat(answer.rows()).containsExactly("0 0");
  }
}
