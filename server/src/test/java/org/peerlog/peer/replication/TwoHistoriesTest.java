package org.peerlog.peer.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerlog.peer.replication.Pair.isSending;
import static org.peerlog.peer.replication.Pair.latest;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.datalog.store.Pin;
import org.peerlog.datalog.store.Reading;
import org.peerlog.peer.replication.SimulatedStore.Image;

/** Scripted forks: those that only an operator may settle, and those that need none. */
class TwoHistoriesTest {
  private final Pair pair = new Pair();

  @ParameterizedTest(name = "the real disk returns to the primary: {0}")
  @ValueSource(booleans = {true, false})
  void aRealDiskComesBackAfterAWriteToEmptyVolumes(boolean atPrimary) {
    pair.save("real 1", "real 2");
    Image real = node(atPrimary).disk();
    pair.beginAfresh("mistake");
    pair.restartBoth(pair.primary.disk(), pair.replica.disk());
    pair.settle();

    meetInConflict(node(atPrimary), real);
  }

  @ParameterizedTest(name = "restored at the primary: {0}")
  @ValueSource(booleans = {true, false})
  void aRestoredBackupMeetsAPartnerWithOtherWrites(boolean atPrimary) {
    pair.save("common");
    Image earlyBackup = pair.primary.disk().asBackup();
    for (int i = 0; i < 3; i++) {
      pair.restartBoth(pair.primary.disk(), pair.replica.disk());
      pair.settle();
      pair.save("old " + i);
    }
    Image lateBackup = pair.primary.disk().asBackup();
    pair.restartBoth(earlyBackup, Image.EMPTY);
    pair.signToGoOn();
    pair.save("new");
    pair.restartBoth(pair.primary.disk(), pair.replica.disk());

    meetInConflict(node(atPrimary), lateBackup);
  }

  @ParameterizedTest(name = "the old disk is the primary's: {0}")
  @ValueSource(booleans = {true, false})
  void anOldDiskMeetsTheWritesMadeSinceARestore(boolean atPrimary) {
    pair.save("common");
    Image backup = pair.primary.disk().asBackup();
    pair.save("old");
    Image old = node(atPrimary).disk();
    pair.restartBoth(backup, Image.EMPTY);
    pair.signToGoOn();
    pair.save("new 1", "new 2");

    meetInConflict(node(atPrimary), old);
  }

  /** Both processes died, so nobody can say that the replica never confirmed the write. */
  @Test
  void aWriteThatMayHaveBeenAcknowledgedIsKept() {
    Image before = pair.primary.disk();
    Image stranded = pair.strand("perhaps");
    pair.restartBoth(before, pair.replica.disk());
    pair.settle();
    pair.save("new");

    meetInConflict(pair.primary, stranded);
  }

  @Test
  void aWriteThatTheReplicaNeverConfirmedIsDroppedEvenAfterThatReplicaWasRebuilt() {
    pair.save("common");
    Image stranded = pair.strand("never acknowledged");
    pair.restart(pair.primary, Image.EMPTY);
    pair.settle();
    pair.save("new");
    pair.restart(pair.replica, Image.EMPTY);
    pair.settle();

    pair.restartBoth(stranded, pair.replica.disk());
    pair.settle();
    assertThat(latest(pair.primary)).containsExactly("common", "new");
  }

  @Test
  void anUnconfirmedWriteThatWasLaterAdoptedAndReadIsKept() {
    Image stranded = pair.strand("adopted");
    pair.restart(pair.primary, Image.EMPTY);
    pair.settle();
    pair.save("new");
    Image withNew = pair.replica.disk();
    pair.primary.reached = Reached.NOTHING;
    pair.replica.reached = Reached.NOTHING;
    pair.restartBoth(stranded, Image.EMPTY);
    pair.settle();
    assertThat(latest(pair.primary)).containsExactly("adopted");

    meetInConflict(pair.replica, withNew);
  }

  @Test
  void aServingReplicaThatMissedTheNewsOfAConflictIsToldAgain() {
    pair.save("real");
    Image real = pair.primary.disk();
    pair.beginAfresh("mistake");
    pair.restart(pair.primary, real);
    pair.runUntil(() -> isSending(pair.replica, ReplicationMessage.Welcome.class));
    pair.deliver(pair.replica);
    pair.primary.inFlight.clear();

    for (int tick = 0; tick < 10; tick++) {
      pair.primary.event(Replicator::tick);
      pair.primary.flush();
      pair.settle();
      assertThat(pair.primary.status().state().label()).isEqualTo("conflict");
    }
    assertThat(pair.replica.status().state().label()).isEqualTo("conflict");
  }

  /** Gives one node a disk, and then sees that an operator can choose either history. */
  private void meetInConflict(SimulatedNode node, Image disk) {
    pair.restart(node, disk);
    List<String> primarys = pair.primary.disk().content();
    List<String> replicas = pair.replica.disk().content();
    pair.settle();

    assertThat(pair.primary.disk().content()).isEqualTo(primarys);
    assertThat(pair.replica.disk().content()).isEqualTo(replicas);
    for (SimulatedNode copy : List.of(pair.primary, pair.replica)) {
      assertThat(copy.status().state().label()).isEqualTo("conflict");
      assertThat(copy.status().reason()).contains("two histories");
      assertThat(copy.open(new Pin.Latest())).isInstanceOf(Reading.Unavailable.class);
    }
    assertThat(pair.send("refused")).isCompletedExceptionally();

    Image replicasDisk = pair.replica.disk();
    pair.restart(pair.replica, Image.EMPTY);
    pair.settle();
    assertThat(latest(pair.primary)).isEqualTo(Pair.writesIn(primarys));
    assertThat(latest(pair.replica)).isEqualTo(Pair.writesIn(primarys));

    pair.restartBoth(Image.EMPTY, replicasDisk);
    pair.settle();
    assertThat(latest(pair.primary)).isEqualTo(Pair.writesIn(replicas));
  }

  private SimulatedNode node(boolean isPrimary) {
    return isPrimary ? pair.primary : pair.replica;
  }
}
