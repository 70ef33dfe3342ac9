package org.peerlog.peer.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.peerlog.peer.replication.Pair.latest;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.peerlog.datalog.store.Entry;
import org.peerlog.datalog.store.Forgotten;
import org.peerlog.datalog.store.OpenQuery;
import org.peerlog.datalog.store.Part;
import org.peerlog.datalog.store.ReaderLoss;
import org.peerlog.datalog.value.MalformedException;

class ReplicationFrameTest {
  private static final Position END = new Position(300, 5L << 24);
  private static final LogSummary SUMMARY =
      new LogSummary(
          true,
          END,
          -77,
          299,
          List.of(new Epochs.End(6L << 24, END)),
          END,
          false,
          Standing.WRITTEN,
          -3);
  private static final ReplicationMessage.Introduction FROM =
      new ReplicationMessage.Introduction(
          1, "key1", 9, new Reached(new Position(4, 5), new Position(6, 7), 8));
  static final List<ReplicationMessage> EVERY_KIND =
      List.of(
          new ReplicationMessage.Knock(),
          new ReplicationMessage.Hello(SUMMARY, FROM),
          new ReplicationMessage.AskLatest(-7),
          new ReplicationMessage.Latest(-7, new Position(4, 9), 5, 2),
          new ReplicationMessage.NotServing(),
          new ReplicationMessage.Resume(new byte[] {1, 2}),
          new ReplicationMessage.Welcome(
              LogSummary.UNKNOWN.withSkippableUnder(-7), true, true, FROM, new Forgotten(5, -6)),
          new ReplicationMessage.Show(300),
          new ReplicationMessage.Shown(300),
          new ReplicationMessage.Adopt(new Position(300, 7)),
          new ReplicationMessage.Adopted(),
          new ReplicationMessage.Forget(new Forgotten(7, -3)),
          new ReplicationMessage.KeptVersions(Map.of(new OpenQuery(-7L, 0, 1), 300L)),
          new ReplicationMessage.ReaderLosses(
              300, List.of(new ReaderLoss(true, -1, 5000, -1), new ReaderLoss(false, 7, 0, 299))),
          new ReplicationMessage.Readers(
              7, List.of(new OpenQuery(7, 0, 1), new OpenQuery(Long.MIN_VALUE, 300, 2))),
          new ReplicationMessage.Call(-3),
          new ReplicationMessage.Present(
              "key1",
              new RollAnswer(
                  -9,
                  -3,
                  Reach.of(new Position(4, 9), new Position(7, 9), 5),
                  new Forgotten(3, -3),
                  true)),
          new ReplicationMessage.Stamped(),
          new ReplicationMessage.Restored(),
          new ReplicationMessage.Retired(END, 299, 2),
          new ReplicationMessage.Ages(Map.of(300L, 5000L)),
          new ReplicationMessage.Waiting("a former copy"),
          new ReplicationMessage.Conflict(),
          new ReplicationMessage.Fetch(END),
          new ReplicationMessage.Entries(List.of(new Entry(301, 8L << 24, new byte[] {1, 2}, -5))),
          new ReplicationMessage.Piece(3, new byte[] {9}),
          new ReplicationMessage.Install(4),
          new ReplicationMessage.NextPart(new Part(7, 8, 9, new byte[] {1, 2})),
          new ReplicationMessage.PartTaken(9),
          new ReplicationMessage.Confirm(2, END),
          new ReplicationMessage.Open(END),
          new ReplicationMessage.Opened(),
          new ReplicationMessage.Leave(true, "the disk is full"));

  @Test
  void entriesKeepTheTimesOfTheirOwnVersionsAndOfNoOthers() {
    var entries = List.of(new Entry(1, 7, new byte[] {1}), new Entry(2, 7, new byte[] {2}));
    var message = new ReplicationMessage.Entries(entries, Map.of(2L, 5000L, 3L, 6000L));
    byte[] bytes = new ReplicationFrame(SimulatedNode.PEER, 7, message).encode();
    assertThat(ReplicationFrame.decode(bytes).message())
        .usingRecursiveComparison()
        .isEqualTo(new ReplicationMessage.Entries(entries, Map.of(2L, 5000L)));
  }

  @Test
  void everyMessageSurvivesTheWireAndNoPartOfOnePassesForAWhole() {
    assertThat(EVERY_KIND).hasSameSizeAs(ReplicationMessage.class.getPermittedSubclasses());
    for (ReplicationMessage message : EVERY_KIND) {
      var frame = new ReplicationFrame(SimulatedNode.PEER, -17, message);
      byte[] bytes = frame.encode();
      assertThat(ReplicationFrame.decode(bytes)).usingRecursiveComparison().isEqualTo(frame);
      for (int length = 0; length < bytes.length; length++) {
        byte[] part = Arrays.copyOf(bytes, length);
        assertThatThrownBy(() -> ReplicationFrame.decode(part))
            .isInstanceOf(MalformedException.class);
      }
    }
  }

  @Test
  void garbledAndUntimelyFramesCostAReconciliationAtWorst() {
    var random = new SplittableRandom(1);
    for (int i = 0; i < 5000; i++) {
      var pair = new Pair();
      pair.save("a");
      var _ = pair.send("b");
      long reconciliation =
          ReplicationFrame.decode(pair.primary.inFlight.element()).reconciliation();
      pair.settle();

      byte[] frame =
          new ReplicationFrame(
                  SimulatedNode.PEER, reconciliation, EVERY_KIND.get(i % EVERY_KIND.size()))
              .encode();
      frame[random.nextInt(frame.length)] = (byte) random.nextInt();
      SimulatedNode victim = random.nextBoolean() ? pair.primary : pair.replica;
      try {
        victim.receive(frame);
      } catch (MalformedException expected) {
        assertThat(victim.status().paired()).isTrue();
      }
      victim.flush();
      pair.settle();
      assertThat(latest(victim)).containsExactly("a", "b");

      pair.restart(pair.replica, pair.replica.disk());
      pair.settle();
      pair.save("c");
    }
  }
}
