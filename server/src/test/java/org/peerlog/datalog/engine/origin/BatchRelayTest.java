package org.peerlog.datalog.engine.origin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.peerlog.datalog.engine.wire.CriticalPath;
import org.peerlog.datalog.engine.wire.Message;

class BatchRelayTest {
  private static final long AT_ONCE = Long.MIN_VALUE;
  private static final int NODES = 10;
  private static final int ORIGIN = 500;

  private BatchRelay relay = new BatchRelay(/* isNetworkSlow= */ true);
  private long nextId;

  @Test
  void aHubGetsOneBundleFromAllItsCallers() {
    for (int caller = 1; caller <= 40; caller++) {
      report(caller, 0, 99);
    }
    List<BatchRelay.Outgoing> round = send(relay, 0);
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
    assertThat(send(relay, 0)).hasSize(40);
    assertThat(relay.isWide()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"11, 2, false", "12, 2, true", "40, 21, false"})
  void unlessTheyAreManyAndTheDetourIsCheap(int chains, long roundTripMillis, boolean isWide) {
    var policy = new PullPolicy();
    policy.firstReply(roundTripMillis);
    relay = new BatchRelay(policy.isNetworkSlow());
    for (int caller = 1; caller <= chains; caller++) {
      report(caller, 0, 100 + caller);
    }
    assertThat(send(relay, 0)).hasSize(chains);
    assertThat(relay.isWide()).isEqualTo(isWide);
  }

  @Test
  void aRoundWaitsForAllButAFewStragglers() {
    sendRoundTo(32);
    for (int node = 0; node < 30; node++) {
      assertThat(relay.dueAt()).isNotEqualTo(AT_ONCE);
      report(node, 40, 99);
    }
    assertThat(relay.dueAt()).isEqualTo(AT_ONCE);
  }

  @Test
  void onAFastNetworkARoundWaitsForAll() {
    relay = new BatchRelay(/* isNetworkSlow= */ false);
    sendRoundTo(32);
    IntStream.range(0, 31).forEach(node -> report(node, 1, 99));
    assertThat(relay.dueAt()).isEqualTo(40);
    report(31, 2, 99);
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

  @Test
  void aLargeRoundIsPatientOnAFastNetwork() {
    relay = new BatchRelay(/* isNetworkSlow= */ false);
    sendRoundTo(NODES);
    IntStream.range(0, NODES / 2).forEach(node -> report(node, 4, 99));
    assertThat(relay.dueAt()).isEqualTo(40);
  }

  @Test
  void aRoundWaitsForTheChecksThatAHintLeadsToButOnlyOnce() {
    report(1, 0, 2);
    relay.awaitOwnSite(ORIGIN, /* mayStart= */ false, 0);
    assertThat(relay.dueAt()).isEqualTo(10);
    relay.noteProduced(ORIGIN, List.of(), 1);
    assertThat(relay.dueAt()).isEqualTo(AT_ONCE);

    relay.awaitOwnSite(ORIGIN, /* mayStart= */ false, 1);
    assertThat(relay.dueAt()).isEqualTo(AT_ONCE);
  }

  @Test
  void theRoundAfterAChainsStartsWaitsForEveryLink() {
    relay.awaitOwnSite(ORIGIN, /* mayStart= */ true, 0);
    List<Message.Produced> starts =
        IntStream.range(0, 32).mapToObj(node -> new Message.Produced(node, node, 0, 0)).toList();
    relay.noteProduced(ORIGIN, starts, 0);
    IntStream.range(0, 31).forEach(node -> report(node, 40, node + 1));
    assertThat(relay.dueAt()).isEqualTo(60);
    report(31, 41);
    assertThat(relay.dueAt()).isEqualTo(AT_ONCE);
  }

  @ParameterizedTest
  @CsvSource({"true, 5000, true", "true, 3000, false", "false, 5000, false"})
  void largeBundlesDoNotWaitForASlowNetwork(boolean isSlow, int bytes, boolean leaves) {
    relay = new BatchRelay(isSlow);
    sendRoundTo(NODES);
    List<Message.SealedBatch> batches =
        IntStream.range(0, NODES)
            .mapToObj(node -> new Message.SealedBatch(node, nextId++, new byte[bytes]))
            .toList();
    relay.receive(0, batches, CriticalPath.START, 1);
    assertThat(send(relay, 1)).hasSize(leaves ? NODES : 0);
  }

  private static List<BatchRelay.Outgoing> send(BatchRelay from, long now) {
    return from.takeDue(now, _ -> false);
  }

  private void sendRoundTo(int nodes) {
    sendRoundTo(relay, nodes, 0);
  }

  private void sendRoundTo(BatchRelay from, int nodes, long now) {
    report(from, 99, now, IntStream.range(0, nodes).toArray());
    assertThat(send(from, now)).hasSize(nodes);
  }

  private void report(int sender, long now, int... addressees) {
    report(relay, sender, now, addressees);
  }

  private void report(BatchRelay to, int sender, long now, int... addressees) {
    List<Message.SealedBatch> sealedBatches =
        IntStream.of(addressees)
            .mapToObj(node -> new Message.SealedBatch(node, nextId++, new byte[8]))
            .toList();
    to.receive(sender, sealedBatches, CriticalPath.START, now);
  }
}
