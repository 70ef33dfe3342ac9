package org.peerlog.node.query;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.peerlog.value.MalformedException;

class FrameQuotaTest {
  private final FrameQuota quota = new FrameQuota(10_000);

  @Test
  void aFloodOfEvenEmptyFramesDropsItsSendersLinkAndNoOther() {
    assertThatThrownBy(
            () -> {
              for (int i = 0; i < 10_000; i++) {
                quota.enter(1, new byte[0]);
              }
            })
        .isInstanceOf(MalformedException.class);
    assertThatCode(() -> quota.enter(2, new byte[9000])).doesNotThrowAnyException();
  }

  @Test
  void neitherFramesThatWereReadNorFramesThatWereRefusedAreHeldAgainstTheSender() {
    var frame = new byte[6000];
    for (int i = 0; i < 100; i++) {
      quota.enter(1, frame);
      assertThatThrownBy(() -> quota.enter(1, frame)).isInstanceOf(MalformedException.class);
      quota.leave(1, frame);
    }
  }
}
