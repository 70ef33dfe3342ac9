package org.peerlog.peer.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerlog.peer.replication.Pair.isSending;

import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.peerlog.peer.replication.SimulatedStore.Image;

/** Whatever a partner confirms, a catch-up reads no more than one window into memory at a time. */
class GreedyPartnerTest {
  private final Pair pair = new Pair();
  private long reconciliation;

  @BeforeEach
  void beginALongCatchUp() {
    pair.save(IntStream.range(0, 200).mapToObj(n -> "write " + n).toArray(String[]::new));
    pair.restart(pair.replica, Image.EMPTY);
    pair.runUntil(() -> isSending(pair.primary, ReplicationMessage.Entries.class));
    reconciliation = ReplicationFrame.decode(pair.primary.inFlight.getLast()).reconciliation();
    pair.primary.inFlight.clear();
  }

  @Test
  void aConfirmationOfUnsentFramesDoesNotOpenTheWindow() {
    confirm(1L << 60);
    pair.primary.flush();
    assertThat(isSending(pair.primary, ReplicationMessage.Entries.class)).isFalse();
  }

  @Test
  void norDoesABurstOfConfirmationsThatEachGuessTheNextWindow() {
    for (int windows = 1; windows < 50; windows++) {
      confirm((long) windows * Pair.LIMITS.catchUpFrames());
    }
    pair.primary.flush();
    assertThat(pair.primary.inFlight).hasSizeLessThanOrEqualTo(Pair.LIMITS.catchUpFrames());
  }

  private void confirm(long frames) {
    var lie = new ReplicationMessage.Confirm(frames, new Position(0, 0));
    byte[] frame = new ReplicationFrame(SimulatedNode.PEER, reconciliation, lie).encode();
    pair.primary.receive(frame);
  }
}
