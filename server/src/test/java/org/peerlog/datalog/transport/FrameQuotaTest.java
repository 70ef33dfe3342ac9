package org.peerlog.datalog.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.peer.mesh.socket.Frame;
import org.peerlog.peer.mesh.socket.FrameDecoder;

class FrameQuotaTest {
  private static final int LIMIT = 1 << 20;

  private final FrameQuota quota = new FrameQuota(LIMIT);

  @Test
  void aFloodOfEvenEmptyFramesDropsItsSendersLinkAndNoOther() {
    flood(1);

    assertThat(quota.of(2).tryTake(LIMIT / 5)).isTrue();
  }

  @Test
  void allSendersTogetherStayWithinTheLimitAndLeaveRoomForOneThatHoldsLittle() {
    for (int sender = 1; sender <= 8; sender++) {
      flood(sender);
    }
    assertThat(quota.of(0).tryTake(1000)).isTrue();

    for (int sender = 9; sender <= 400; sender++) {
      flood(sender);
    }
    assertThat(quota.freeBytes()).isPositive();
  }

  @Test
  void neitherFramesThatWereReadNorFramesThatWereRefusedAreHeldAgainstTheSender() {
    var frame = new byte[LIMIT / 3];
    for (int i = 0; i < 100; i++) {
      Runnable release = quota.of(1).hold(frame);
      assertThatThrownBy(() -> quota.of(1).hold(frame)).isInstanceOf(MalformedException.class);
      release.run();
    }
    assertThat(quota.freeBytes()).isEqualTo(LIMIT);
  }

  @Test
  void framesThatNeverEndAreHeldAgainstTheirSenders() {
    FrameDecoder first = decoderOf(1);
    assertThat(first.next(allButTheLastByte())).isNull();
    assertThatThrownBy(() -> decoderOf(2).next(allButTheLastByte()))
        .isInstanceOf(MalformedException.class);

    assertThat(first.next(ByteBuffer.allocate(1))).isNotNull();
    assertThat(quota.freeBytes()).isEqualTo(LIMIT);
  }

  private FrameDecoder decoderOf(int sender) {
    var decoder = new FrameDecoder();
    decoder.allow(LIMIT);
    decoder.chargeTo(quota.of(sender));
    return decoder;
  }

  private static ByteBuffer allButTheLastByte() {
    var frame = new Frame(Frame.Kind.DATA, new byte[LIMIT / 2]);
    return ByteBuffer.allocate(Frame.HEADER_BYTES + LIMIT / 2 - 1).putInt(0, frame.header());
  }

  private void flood(int sender) {
    assertThatThrownBy(
            () -> {
              for (int i = 0; i < LIMIT; i++) {
                var _ = quota.of(sender).hold(new byte[0]);
              }
            })
        .isInstanceOf(MalformedException.class);
  }
}
