package org.peerlog.datalog.engine.origin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.peerlog.datalog.engine.wire.CriticalPath;
import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;

class BatchRelayTest {
  private static final long AT_ONCE = Long.MIN_VALUE;
  private static final int NODES = 10;
  private static final int ORIGIN = 500;

  private final Beat beat = new Beat();
  private BatchRelay relay = new BatchRelay(beat, /* isNetworkSlow= */ true);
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
    relay = new BatchRelay(beat, policy.isNetworkSlow());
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
    relay = new BatchRelay(beat, /* isNetworkSlow= */ false);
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
    relay = new BatchRelay(beat, /* isNetworkSlow= */ false);
    sendRoundTo(NODES);
    IntStream.range(0, NODES / 2).forEach(node -> report(node, 4, 99));
    assertThat(relay.dueAt()).isEqualTo(40);
  }

  @Test
  void theRoundsOfALoneQueryNeverWaitForABeat() {
    for (int round = 0; round < 20; round++) {
      sendRoundTo(new BatchRelay(beat, true), 150, 40L * round);
    }
  }

  @Test
  void aBusyOriginsRoundsLeaveTogetherAndWithinItsBudget() {
    List<BatchRelay> waiting = new ArrayList<>();
    Set<Long> beats = new HashSet<>();
    for (long now = 0; now < 2000; now++) {
      waiting.add(new BatchRelay(beat, true));
      report(waiting.getLast(), 999, now, IntStream.range(0, 200).toArray());
      for (var each = waiting.iterator(); each.hasNext(); ) {
        if (!send(each.next(), now).isEmpty()) {
          each.remove();
          beats.add(now);
        }
      }
      assertThat(waiting).hasSizeLessThanOrEqualTo(50);
    }

    assertThat(200 * beats.size()).isBetween(8000, 9400);
  }

  @Test
  void aChainsRoundDoesNotWaitForABeat() {
    IntStream.range(0, 2000).forEach(node -> beat.sent(node, 0));

    sendRoundTo(relay, 2, 1);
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

  @Test
  void aNarrowRoundLetsItsCallsJoinThoseThatWait() {
    relay.narrowRoundsUntil(150, ORIGIN);
    report(99, 0, 1, 2, ORIGIN);
    assertThat(send(relay, 0)).extracting(each -> each.node).containsExactly(ORIGIN);
    report(ORIGIN, 0, 2);
    assertThat(send(relay, 0)).extracting(each -> each.node).containsExactly(1);
    assertThat(relay.isWide()).isTrue();
    report(1, 1, 2);

    assertThat(send(relay, 1)).extracting(each -> each.sealedBatches.size()).containsExactly(3);
    assertThat(relay.memoryBytes()).isZero();
  }

  @Test
  void aSilentNodeHoldsUpTheOthersOnlyWhileRoundsAreNarrow() {
    relay.narrowRoundsUntil(150, ORIGIN);
    report(99, 140, 1, 2, 3, 4);
    assertThat(send(relay, 140)).hasSize(1);

    assertThat(relay.dueAt()).isEqualTo(150);
    assertThat(send(relay, 150)).hasSize(3);
  }

  @ParameterizedTest
  @CsvSource({"true, 5000, true", "true, 3000, false", "false, 5000, false"})
  void largeBundlesDoNotWaitForASlowNetwork(boolean isSlow, int bytes, boolean leaves) {
    relay = new BatchRelay(beat, isSlow);
    sendRoundTo(NODES);
    List<Message.SealedBatch> batches =
        IntStream.range(0, NODES)
            .mapToObj(node -> new Message.SealedBatch(node, nextId++, new byte[bytes]))
            .toList();
    relay.receive(0, batches, CriticalPath.START, 1);
    assertThat(send(relay, 1)).hasSize(leaves ? NODES : 0);
  }

  @ParameterizedTest
  @CsvSource({
    "1200000, true, 100, 1",
    "10000, true, 100, 50",
    "1200000, false, 100, 50",
    "1200000, true, 2, 50"
  })
  void onlyALargeQueryWithMinutesLeftIsPacedAndOnlyAmongBusyNodes(
      long millisLeft, boolean areNodesBusy, int callsForEach, int leavingAtOnce) {
    gatherCalls(relay, callsForEach);
    relay.reviewPacing(millisLeft, areNodesBusy, 0);
    assertThat(send(relay, 0)).hasSize(leavingAtOnce);
  }

  @Test
  void pacedQueriesShareOneRateWhichOutlastsTheLoadAndLoseNoBundle() {
    var other = new BatchRelay(beat, /* isNetworkSlow= */ true);
    gatherCalls(relay, 600);
    gatherCalls(other, 600);
    long now = 0;
    int bundles = 0;
    for (; Math.min(relay.dueAt(), other.dueAt()) < Long.MAX_VALUE; now++) {
      for (BatchRelay each : List.of(relay, other)) {
        each.reviewPacing(1_200_000, /* areNodesBusy= */ now == 0, now);
        bundles += send(each, now).size();
      }
    }
    assertThat(bundles).isEqualTo(100);
    assertThat(60_000_000 / now).as("calls a second").isBetween(3_000L, 4_000L);
    assertThat(relay.memoryBytes() + other.memoryBytes()).isZero();
  }

  @Test
  void theRestOfAPacedRoundLeavesOnceTheDeadlineIsNear() {
    gatherCalls(relay, 100);
    relay.reviewPacing(120_001, /* areNodesBusy= */ true, 0);
    assertThat(send(relay, 0)).hasSize(1);
    relay.reviewPacing(119_000, /* areNodesBusy= */ true, 1001);
    assertThat(send(relay, 1001)).hasSize(49);
  }

  private static void gatherCalls(BatchRelay to, int forEachNode) {
    Row subgoal = Row.of(Value.of("a-part-of-a-maker"));
    for (int call = 0; call < 50 * forEachNode; call++) {
      to.addCall(call % 50, subgoal, call, CriticalPath.START);
    }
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
