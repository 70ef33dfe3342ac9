package org.peerlog.peer.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.peerlog.datalog.store.Forgotten;
import org.peerlog.datalog.store.Pin;
import org.peerlog.datalog.store.Reading;
import org.peerlog.peer.replication.SimulatedStore.Image;

/** An owner's order to forget reaches both disks, and outlives the loss of either. */
class ForgetOrderTest {
  private final Pair pair = new Pair();

  ForgetOrderTest() {
    pair.save("secret", "removal", "more");
  }

  @Test
  void anOrderIsAcknowledgedOnlyOnceTheReplicaHasIt() {
    var outcome = forget(2);
    assertThat(outcome).isNotDone();
    pair.settle();
    assertThat(outcome).isCompleted();
    assertOldestIs(2);
    assertThat(pair.primary.status().version()).isEqualTo(3);
  }

  @Test
  void anOrderForAnEarlierVersionBringsNothingBack() {
    var outcomes = List.of(forget(3), forget(2), forget(0));
    pair.settle();
    assertThat(outcomes).allMatch(outcome -> outcome.resultNow() >= 0);
    assertOldestIs(3);
  }

  @Test
  void anOrderThatIsLostOnItsWayFailsAndIsCarriedOutAtTheNextMeeting() {
    var outcome = forget(2);
    pair.restart(pair.replica, pair.replica.disk());
    pair.settle();
    assertThat(outcome).isCompletedExceptionally();
    assertOldestIs(2);
  }

  @Test
  void anOrderForAVersionThatIsOnOneDiskIsRefused() {
    var _ = pair.strand("unconfirmed");
    assertThat(forget(4)).isCompletedExceptionally();
    assertThat(pair.primary.disk().forgotten()).isEqualTo(Forgotten.NOTHING);
  }

  @ParameterizedTest(name = "at the primary: {0}, empty: {1}")
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void aCopyOnAnOldOrEmptyDiskNeverServesAForgottenVersion(boolean isPrimary, boolean isEmpty) {
    SimulatedNode node = isPrimary ? pair.primary : pair.replica;
    Image old = node.disk();
    var _ = forget(2);
    pair.settle();

    pair.restart(node, isEmpty ? Image.EMPTY : old);
    while (!pair.isQuiet()) {
      pair.deliverNext();
      assertThat(node.open(new Pin.AsOf(1))).isNotInstanceOf(Reading.Ready.class);
    }
    assertOldestIs(2);
  }

  @Test
  void aReplicasHostCannotEraseThePrimarysPast() {
    pair.restartBoth(pair.primary.disk(), pair.replica.disk().with(new Forgotten(3, 12345)));
    pair.settle();
    assertThat(pair.primary.open(new Pin.AsOf(1))).isInstanceOf(Reading.Ready.class);
  }

  private CompletableFuture<Long> forget(long before) {
    var outcome = new CompletableFuture<Long>();
    pair.primary.event(copy -> copy.forget(before, Pair.receipt(outcome)));
    pair.primary.flush();
    return outcome;
  }

  private void assertOldestIs(long version) {
    for (SimulatedNode node : List.of(pair.primary, pair.replica)) {
      assertThat(node.open(new Pin.AsOf(version - 1))).isInstanceOf(Reading.VersionGone.class);
      assertThat(node.open(new Pin.AsOf(version))).isInstanceOf(Reading.Ready.class);
    }
  }
}
