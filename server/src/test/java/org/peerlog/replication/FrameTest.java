package org.peerlog.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.peerlog.replication.Pair.latest;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.peerlog.store.Entry;
import org.peerlog.value.MalformedException;

class FrameTest {
  private static final Position END = new Position(300, 5L << 24);
  private static final Standing STANDING = new Standing(true, 299, 6L << 24, 1L << 24, END);
  private static final List<Message> EVERY_KIND =
      List.of(
          new Message.Knock(),
          new Message.Hello(STANDING, 7L << 24),
          new Message.Welcome(STANDING, true, 8L << 24),
          new Message.Fetch(END),
          new Message.Entries(List.of(new Entry(301, 8L << 24, new byte[] {1, 2}))),
          new Message.Piece(3, new Transfer.Part("state", new byte[] {9})),
          new Message.Install(4),
          new Message.Confirm(2, END),
          new Message.Open(8L << 24, END),
          new Message.Opened(),
          new Message.Leave(true, "the disk is full"));

  @Test
  void everyMessageSurvivesTheWireAndNoPartOfOnePassesForAWhole() {
    assertThat(EVERY_KIND).hasSameSizeAs(Message.class.getPermittedSubclasses());
    for (Message message : EVERY_KIND) {
      var frame = new Frame(400, -17, message);
      byte[] bytes = frame.encode();
      assertThat(Frame.decode(bytes)).usingRecursiveComparison().isEqualTo(frame);
      for (int length = 0; length < bytes.length; length++) {
        byte[] part = Arrays.copyOf(bytes, length);
        assertThatThrownBy(() -> Frame.decode(part)).isInstanceOf(MalformedException.class);
      }
    }
  }

  @Test
  void garbledAndUntimelyFramesCostAMeetingAtWorst() {
    var random = new SplittableRandom(1);
    for (int i = 0; i < 5000; i++) {
      var pair = new Pair();
      pair.save("a");
      var _ = pair.send("b");
      long meeting = Frame.decode(pair.primary.inFlight.element()).meeting();
      pair.settle();

      byte[] frame = new Frame(7, meeting, EVERY_KIND.get(i % EVERY_KIND.size())).encode();
      frame[random.nextInt(frame.length)] = (byte) random.nextInt();
      SimulatedNode victim = random.nextBoolean() ? pair.primary : pair.replica;
      try {
        victim.event(copy -> copy.received(frame));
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
