package org.peerlog.engine.origin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.peerlog.engine.wire.CriticalPath;
import org.peerlog.engine.wire.Message;

class BatchRelayTest {
  private static final long AT_ONCE = Long.MIN_VALUE;

  private final BatchRelay office = new BatchRelay();
  private long nextId;

  @Test
  void aHubGetsOneBundleFromAllItsCallers() {
    for (int caller = 1; caller <= 40; caller++) {
      report(caller, 0, 99);
    }
    BatchRelay.Round round = office.takeRound(0);
    assertThat(round.isWide()).isTrue();
    assertThat(round.sacks()).hasSize(1);
    assertThat(round.sacks().getFirst().sealedBatches)
        .extracting(Message.SealedBatch::node)
        .containsExactlyElementsOf(IntStream.rangeClosed(1, 40).boxed().toList());
    assertThat(office.dueAt()).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void chainsSideBySideAreNotWide() {
    for (int caller = 1; caller <= 40; caller++) {
      report(caller, 0, 100 + caller);
    }
    assertThat(office.takeRound(0).isWide()).isFalse();
  }

  @Test
  void aRoundWaitsForAllButAFewStragglers() {
    sendRoundTo(32);
    for (int node = 0; node < 30; node++) {
      assertThat(office.dueAt()).isNotEqualTo(AT_ONCE);
      report(node, 1, 99);
    }
    assertThat(office.dueAt()).isEqualTo(AT_ONCE);
  }

  @Test
  void patienceFollowsTheMedianAndHasAnEnd() {
    sendRoundTo(4);
    report(0, 5, 99);
    assertThat(office.dueAt()).isEqualTo(200);
    report(1, 10, 99);
    assertThat(office.dueAt()).isEqualTo(50);
  }

  private void sendRoundTo(int nodes) {
    report(99, 0, IntStream.range(0, nodes).toArray());
    office.takeRound(0);
  }

  private void report(int sender, long now, int... addressees) {
    List<Message.SealedBatch> sealedBatches =
        IntStream.of(addressees)
            .mapToObj(node -> new Message.SealedBatch(node, nextId++, new byte[8]))
            .toList();
    office.receive(sender, sealedBatches, CriticalPath.START, now);
  }
}
