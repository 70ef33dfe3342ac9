package org.peerlog.datalog.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.peerlog.datalog.engine.wire.Message;

/** On a slow and idle network, b and c call each other 20 times, and each time three more peers. */
class DirectCallsTest {
  private static final String RULES =
      """
      .export source, grade. grade(_X, fine).
      .mode grade(+, ?). .mode source(+, ?, ?). .mode needs(+, ?, ?).
      source(I, X, V) :- needs(I, X, V).
      source(I, X, W) :- needs(I, J, V), source@V(J, X, W).
      needs(I, J, V) :- vendor(V), I < 20, J = I + 1.
      """;
  private static final String LEAVES = "vendor(d). vendor(e). vendor(f).";

  @Test
  void amongFewNodesNoCallGoesByWayOfTheOrigin() {
    assertThat(visitsAmong(8)).isZero();
  }

  @Test
  void amongManyNodesASiteThatIsOftenWokenHasItsCallsPulled() {
    assertThat(visitsAmong(9)).isBetween(50, 70);
  }

  private static int visitsAmong(int count) {
    var rules = new String[count];
    Arrays.fill(rules, RULES + "vendor(V) :- V = a, V != a.");
    rules[1] = RULES + LEAVES + " vendor(c).";
    rules[2] = RULES + LEAVES + " vendor(b).";
    var peers = new Peers(rules);
    var visits = new AtomicInteger();
    peers.tamper(
        message -> {
          visits.addAndGet(message instanceof Message.TableCalls ? 1 : 0);
          return message;
        });
    for (int i = 0; i < 2; i++) { // The first query shows the origin that the network is slow.
      visits.set(0);
      Peers.Answer answer = peers.start("?- source@b(0, X, V), grade@V(X, G).", false, false);
      peers.step();
      peers.skip(40);
      assertThat(peers.finish(answer).rows()).hasSize(80);
    }
    return visits.get();
  }
}
