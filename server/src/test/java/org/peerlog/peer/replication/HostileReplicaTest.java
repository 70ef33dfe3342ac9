package org.peerlog.peer.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.peerlog.peer.replication.Pair.isSending;
import static org.peerlog.peer.replication.Pair.latest;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.datalog.store.Entry;
import org.peerlog.datalog.store.Forgotten;
import org.peerlog.peer.replication.SimulatedStore.Image;

/** The replica's host edits its disk or its messages, to get a write into the primary. */
class HostileReplicaTest {
  private static final ReplicationMessage.Introduction REPLICA =
      new ReplicationMessage.Introduction(0, "key1", 0, Reached.NOTHING);

  private final Pair pair = new Pair();

  @ParameterizedTest(name = "the primary restarts: {0}; the forged log starts at {1}")
  @CsvSource({"false, 1", "true, 1", "false, 3", "true, 3"})
  void aForgedLogOrCheckpointIsRefused(boolean primaryRestarts, long firstLogged) {
    pair.save("real");
    Entry real = pair.replica.disk().entries().getLast();
    var forged = new Entry(2, real.epoch(), "forged".getBytes(UTF_8), real.mac());
    var disk = new Image(List.of(real, forged), firstLogged, new byte[0]);
    if (primaryRestarts) {
      pair.restartBoth(pair.primary.disk(), disk);
    } else {
      pair.restart(pair.replica, disk);
    }
    pair.settle();

    assertThat(pair.primary.disk().content()).containsExactly("real");
    assertThat(pair.primary.status().reason()).contains("no proof that this node wrote them");
    assertThat(pair.primary.status().serving()).isEqualTo(!primaryRestarts);
  }

  @Test
  void aReplicaCannotReplaceThePrimarysLogByClaimingToHoldIt() {
    pair.save("real");
    pair.restart(pair.primary, pair.primary.disk());
    long id = ReplicationFrame.decode(pair.primary.inFlight.remove()).reconciliation();
    var claimed =
        new LogSummary(
            true, new Position(9, 99), 0, 9, List.of(), Position.START, false, Standing.WRITTEN, 1);
    pair.replica.inFlight.add(
        new ReplicationFrame(
                SimulatedNode.PEER,
                id,
                new ReplicationMessage.Welcome(claimed, true, false, REPLICA, Forgotten.NOTHING))
            .encode());
    pair.deliver(pair.replica);
    assertThat(isSending(pair.primary, ReplicationMessage.Fetch.class)).isFalse();
  }

  @ParameterizedTest(name = "the primary restarts: {0}")
  @ValueSource(booleans = {true, false})
  void norByShowingTheCodeOfAWriteThatThePrimaryStillHas(boolean primaryRestarts) {
    pair.save("real");
    Entry genuine = pair.strand("sent, but never confirmed").entries().getLast();
    if (primaryRestarts) {
      pair.restart(pair.primary, pair.primary.disk());
    } else {
      pair.primary.losePartner();
      pair.primary.regainPartner();
      pair.primary.flush();
    }
    long id = ReplicationFrame.decode(pair.primary.inFlight.remove()).reconciliation();
    var end = new Position(genuine.version(), genuine.epoch());
    var invented = new Position(3, 99);
    var claimed =
        new LogSummary(
            true, end, genuine.mac(), 0, List.of(), invented, false, Standing.WRITTEN, 1);
    var forged = new Entry(3, 99, "forged".getBytes(UTF_8));
    for (ReplicationMessage message :
        List.of(
            new ReplicationMessage.Welcome(claimed, true, false, REPLICA, Forgotten.NOTHING),
            new ReplicationMessage.Entries(List.of(forged)))) {
      byte[] frame = new ReplicationFrame(SimulatedNode.PEER, id, message).encode();
      pair.primary.receive(frame);
    }
    pair.primary.flush();
    assertThat(pair.primary.disk().content()).doesNotContain("forged");

    pair.restartBoth(pair.primary.disk(), Image.EMPTY);
    pair.settle();
    pair.save("with an honest replica");
  }

  @Test
  void aCodeFromAHistoryThatWasGivenUpIsUselessOnceThePrimaryHasPassedIt() {
    pair.save("common");
    Image backup = pair.primary.disk().asBackup();
    pair.save("given up");
    Entry genuine = pair.replica.disk().entries().getLast();
    pair.restartBoth(backup, Image.EMPTY);
    pair.signToGoOn();
    pair.save("new 1", "new 2");

    pair.primary.losePartner();
    pair.primary.regainPartner();
    pair.primary.flush();
    long id = ReplicationFrame.decode(pair.primary.inFlight.remove()).reconciliation();
    var end = new Position(genuine.version(), genuine.epoch());
    var claimed =
        new LogSummary(
            true, end, genuine.mac(), 2, List.of(), Position.START, false, Standing.WRITTEN, 1);
    pair.replica.inFlight.add(
        new ReplicationFrame(
                SimulatedNode.PEER,
                id,
                new ReplicationMessage.Welcome(claimed, true, false, REPLICA, Forgotten.NOTHING))
            .encode());
    pair.deliver(pair.replica);
    assertThat(isSending(pair.primary, ReplicationMessage.Fetch.class)).isFalse();
  }

  @ParameterizedTest(name = "the writes have sums: {0}")
  @ValueSource(booleans = {true, false})
  void anOldPrimaryNeedsNoCheckpoint(boolean haveSums) {
    pair.save("a");
    Image old = pair.primary.disk();
    pair.save("b", "c");
    Image right = pair.replica.disk();
    pair.restartBoth(old, haveSums ? right : withoutSumsAfter(1, 3, right));
    pair.runUntil(() -> isSending(pair.replica, ReplicationMessage.Piece.class));
    assertThat(pair.isQuiet()).isTrue();
    assertThat(latest(pair.primary)).containsExactly("a", "b", "c");
  }

  @Test
  void itTurnsToOneIfSomeOfTheWritesHaveNoSum() {
    pair.save("a");
    Image old = pair.primary.disk();
    pair.save("b", "c");
    pair.restartBoth(old, withoutSumsAfter(1, 2, pair.replica.disk()));
    meetSeveralTimes();
    assertThat(latest(pair.primary)).containsExactly("a", "b", "c");
  }

  @ParameterizedTest(name = "version {0}")
  @ValueSource(ints = {2, 3})
  void anOldPrimaryTakesNoAlteredEntry(int version) {
    pair.save("a");
    Image old = pair.primary.disk();
    pair.save("b", "c");
    Image right = pair.replica.disk();
    var entries = new ArrayList<>(right.entries());
    Entry real = entries.get(version - 1);
    entries.set(version - 1, new Entry(version, real.epoch(), new byte[] {'x'}, real.mac()));
    pair.restartBoth(old, new Image(entries, 1, right.metadata()));
    meetSeveralTimes();
    assertThat(pair.primary.disk().content()).doesNotContain("x");
    assertThat(pair.primary.status().serving()).isFalse();
    assertThat(pair.primary.status().reason()).contains("not those written");

    pair.restart(pair.replica, right);
    meetSeveralTimes();
    assertThat(latest(pair.primary)).containsExactly("a", "b", "c");
  }

  /** As release 0.2.0 writes them. */
  private Image withoutSumsAfter(int version, int through, Image disk) {
    var entries = new ArrayList<>(disk.entries());
    entries
        .subList(version, through)
        .replaceAll(entry -> entry.withMac(pair.primary.mac(entry.version(), entry.epoch())));
    return new Image(entries, 1, disk.metadata());
  }

  private void meetSeveralTimes() {
    for (int tick = 0; tick < 100; tick++) {
      pair.primary.tick(1);
      pair.settle();
    }
  }

  @ParameterizedTest(name = "a log of {0}")
  @CsvSource({"0", "1000"})
  void aPrimaryWhoseDiskReallyIsOldCatchesUpAndIsThenOnItsGuardAgain(int logEntries) {
    var honest = new Pair(logEntries);
    honest.save("a");
    Image old = honest.primary.disk();
    honest.save("b", "c");
    honest.restart(honest.primary, old);
    honest.settle();
    assertThat(latest(honest.primary)).containsExactly("a", "b", "c");

    var entries = new ArrayList<>(honest.replica.disk().entries());
    entries.add(new Entry(4, entries.getLast().epoch(), "forged".getBytes(UTF_8)));
    honest.restart(honest.replica, new Image(entries, 1, new byte[0]));
    honest.settle();
    assertThat(latest(honest.primary)).containsExactly("a", "b", "c");
  }
}
