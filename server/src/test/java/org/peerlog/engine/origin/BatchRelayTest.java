package org.peerlog.engine.origin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.peerlog.engine.wire.CriticalPath;
import org.peerlog.engine.wire.Message;

class BatchRelayTest {
  private static final long AT_ONCE = Long.MIN_VALUE;

  private final BatchRelay relay = new BatchRelay();
  private long nextId;

  @Test
  void aHubGetsOneBundleFromAllItsCallers() {
    for (int caller = 1; caller <= 40; caller++) {
      report(caller, 0, 99);
    }
    List<BatchRelay.Outgoing> round = relay.takeDue(0, _ -> false);
    assertThat(relay.isWide()).isTrue();
    assertThat(round).hasSize(1);
    assertThat(round.getFirst().sealedBatches)
        .extracting(Message.SealedBatch::node)
        .containsExactlyElementsOf(IntStream.rangeClosed(1, 40).boxed().toList());
    assertThat(relay.dueAt()).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void chainsSideBySideAreNotWide() {
    for (int caller = 1; caller <= 40; caller++) {
      report(caller, 0, 100 + caller);
    }
    assertThat(relay.takeDue(0, _ -> false)).hasSize(40);
    assertThat(relay.isWide()).isFalse();
  }

  @Test
  void aRoundWaitsForAllButAFewStragglers() {
    sendRoundTo(32);
    for (int node = 0; node < 30; node++) {
      assertThat(relay.dueAt()).isNotEqualTo(AT_ONCE);
      report(node, 1, 99);
    }
    assertThat(relay.dueAt()).isEqualTo(AT_ONCE);
  }

  @Test
  void patienceFollowsTheMedianAndHasAnEnd() {
    sendRoundTo(4);
    report(0, 5, 99);
    assertThat(relay.dueAt()).isEqualTo(200);
    report(1, 10, 99);
    assertThat(relay.dueAt()).isEqualTo(22);
  }

  @Test
  void oneStragglerAmongAFewDelaysTheRoundByAtMostHalfARoundTrip() {
    sendRoundTo(5);
    IntStream.range(0, 4).forEach(node -> report(node, 40, 99));
    assertThat(relay.takeDue(60, _ -> false)).hasSize(1);
  }

  private void sendRoundTo(int nodes) {
    report(99, 0, IntStream.range(0, nodes).toArray());
    relay.takeDue(0, _ -> false);
  }

  private void report(int sender, long now, int... addressees) {
    List<Message.SealedBatch> sealedBatches =
        IntStream.of(addressees)
            .mapToObj(node -> new Message.SealedBatch(node, nextId++, new byte[8]))
            .toList();
    relay.receive(sender, sealedBatches, CriticalPath.START, now);
  }
}
