package org.peerlog.datalog.engine;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.peerlog.datalog.engine.api.Missing;
import org.peerlog.datalog.engine.exchange.Outbox;
import org.peerlog.datalog.fairness.Asker;
import org.peerlog.datalog.fairness.FairQueue;
import org.peerlog.datalog.fairness.Usage;
import org.peerlog.datalog.memory.MemoryBudget;

/** Names that were chosen to have one {@link String#hashCode} must not hold a worker (B170). */
class CollidingNamesTest {
  private static final int BITS = 13;

  private static final List<String> NAMES =
      IntStream.range(0, 1 << BITS).mapToObj(CollidingNamesTest::colliding).toList();

  /** To compare each name with all the others takes many times as long, and a tree a small part. */
  private static final Duration TREE_TIME = Duration.ofSeconds(3);

  @Test
  void asUnknownPeersInAsOf() {
    var peers = new Peers("p(1).");
    Map<String, Long> asOf = NAMES.stream().collect(toMap(name -> name, _ -> 1L));
    assertIsQuick(
        () ->
            assertThat(peers.start("?- p(X).", true, false, asOf).verdict().missing())
                .hasSize(NAMES.size()));
  }

  @Test
  void asPeersWhoseCallsFailAtASite() {
    var outbox = new Outbox(new MemoryBudget(1L << 40).open(new Asker(0, "")), 1 << 20, () -> {});
    assertIsQuick(
        () ->
            NAMES.forEach(
                name -> outbox.fail(0, new Missing(name, Missing.Reason.UNKNOWN_PEER, ""))));
  }

  @Test
  void asTheTokensThatAMemberSaysAreAsking() {
    var queue = new FairQueue<String>(new Usage(Long.MAX_VALUE));
    assertIsQuick(() -> NAMES.forEach(name -> queue.add(new Asker(1, name), name)));
    assertThat(queue.tokens()).isEqualTo(NAMES.size());
  }

  private static void assertIsQuick(Runnable work) {
    long began = System.nanoTime();
    work.run();
    assertThat(Duration.ofNanos(System.nanoTime() - began)).isLessThan(TREE_TIME);
  }

  private static String colliding(int number) {
    return IntStream.range(0, BITS)
        .mapToObj(bit -> (number >> bit & 1) == 0 ? "Aa" : "BB")
        .collect(joining());
  }
}
