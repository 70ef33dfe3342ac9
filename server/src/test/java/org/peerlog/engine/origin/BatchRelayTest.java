package org.peerlog.engine.origin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.peerlog.engine.wire.CriticalPath;
import org.peerlog.engine.wire.Message;
import org.peerlog.engine.wire.SubgoalId;

class BatchRelayTest {
  private static final long AT_ONCE = Long.MIN_VALUE;
  private static final int NODES = 10;

  private final int[] loads = new int[200];
  private final SharedRounds rounds = new SharedRounds();
  private final BatchRelay relay = new BatchRelay(1, rounds, node -> loads[node]);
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
    rounds.halfReplied(roundTripMillis);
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
    sendRoundTo(NODES);
    IntStream.range(0, NODES / 2).forEach(node -> report(node, 4, 99));
    assertThat(relay.dueAt()).isEqualTo(40);
  }

  @Test
  void aRoundLeavesWithAnotherQuerysWhenThatIsBack() {
    var other = new BatchRelay(2, rounds, _ -> 0);
    sendRoundTo(NODES);
    sendRoundTo(other, NODES, 10);
    allReply(relay, 2, 30);
    assertThat(send(relay, 30)).isEmpty();
    allReply(other, 12, 35);
    assertThat(other.takeDue(35, _ -> false)).isEmpty();

    List<Long> woken = new ArrayList<>();
    rounds.release(35, woken::add);
    assertThat(woken).containsExactly(1L, 2L);
    assertThat(relay.takeDue(35, _ -> false)).hasSize(NODES);
    assertThat(other.takeDue(35, _ -> false)).hasSize(NODES);
  }

  @Test
  void aRoundWaitsForAnotherNoLongerThanItsOwnLastTook() {
    sendRoundTo(NODES);
    sendRoundTo(new BatchRelay(2, rounds, _ -> 0), NODES, 0);
    allReply(relay, 4, 20);
    assertThat(send(relay, 20)).isEmpty();
    assertThat(send(relay, 31)).isEmpty();
    assertThat(send(relay, 32)).hasSize(NODES);
  }

  @Test
  void distanceAloneMakesNoRoundWait() {
    sendRoundTo(NODES);
    sendRoundTo(new BatchRelay(2, rounds, _ -> 0), NODES, 20);
    allReply(relay, 40, 60);
    assertThat(send(relay, 60)).hasSize(NODES);
  }

  @Test
  void aQueryThatHasEndedIsNeitherAwaitedNorWoken() {
    var other = new BatchRelay(2, rounds, _ -> 0);
    sendRoundTo(NODES);
    sendRoundTo(other, NODES, 0);
    allReply(relay, 2, 30);
    assertThat(send(relay, 30)).isEmpty();
    other.close();
    assertThat(rounds.dueAt()).isEqualTo(AT_ONCE);
    relay.close();
    assertThat(rounds.dueAt()).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void onAFastNetworkASmallBundleMissesOneRoundAndNoMore() {
    sendRoundTo(NODES);
    allReply(relay, 2, 3);
    report(99, 3, 0, 0, 0, 1, 1, 1);
    relay.addCheck(2, new SubgoalId(2, 7));
    assertThat(send(relay, 3)).extracting(bundle -> bundle.node).containsExactly(0, 1, 2);
    assertThat(relay.isWide()).isTrue();

    IntStream.range(0, 3).forEach(node -> report(node, 5, 0, 0, 0, 3));
    List<BatchRelay.Outgoing> next = send(relay, 5);
    assertThat(next).extracting(bundle -> bundle.node).containsExactly(3, 4, 5, 6, 7, 8, 9, 0);
    assertThat(next.getFirst().sealedBatches).hasSize(4);
    assertThat(relay.memoryBytes()).isZero();
  }

  @Test
  void aBusyNodeGetsThreeRoundsBatchesInOneBundle() {
    sendRoundTo(NODES);
    allReply(relay, 2, 3);
    assertThat(send(relay, 3)).hasSize(NODES);
    IntStream.range(1, NODES).forEach(node -> report(node, 4));
    loads[7] = 90;
    for (int now = 5; now < 7; now++) {
      report(0, now, 0, 7);
      assertThat(send(relay, now)).extracting(bundle -> bundle.node).containsExactly(0);
    }
    report(0, 7, 0, 7);
    List<BatchRelay.Outgoing> third = send(relay, 7);
    assertThat(third).extracting(bundle -> bundle.node).containsExactly(7, 0);
    assertThat(third.getFirst().sealedBatches).hasSize(3);
  }

  @Test
  void noTimeIsLostWhenEveryBundleIsForABusyNode() {
    sendRoundTo(NODES);
    Arrays.fill(loads, 100);
    allReply(relay, 2, 3);
    assertThat(IntStream.range(0, 3).map(_ -> send(relay, 3).size()).sum()).isEqualTo(NODES);
  }

  @Test
  void onASlowNetworkEveryBundleLeaves() {
    loads[0] = 100;
    sendRoundTo(NODES);
    allReply(relay, 40, 41);
    report(99, 41, 0, 0, 0, 1, 1, 1);
    assertThat(send(relay, 41)).hasSize(NODES);
  }

  /** Half of the nodes reply early and the rest late, and each calls itself next. */
  private void allReply(BatchRelay to, long early, long late) {
    for (int node = 0; node < NODES; node++) {
      report(to, node, node < NODES / 2 ? early : late, node);
    }
  }

  /** What leaves when an engine wakes the query, and then its shared rounds. */
  private List<BatchRelay.Outgoing> send(BatchRelay from, long now) {
    List<BatchRelay.Outgoing> left = new ArrayList<>(from.takeDue(now, _ -> false));
    rounds.release(now, _ -> left.addAll(from.takeDue(now, _ -> false)));
    return left;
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
