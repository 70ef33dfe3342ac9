package org.peerlog.server.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.peerlog.KnownBug;

class LinkDelayTest {
  private final LinkDelay link = new LinkDelay();

  /** By the sender's clock, which wraps around during each test. */
  private long sentAt = 62_000;

  private boolean isSenderIdle;

  @BeforeEach
  void learnTheUsualDelay() {
    assertThat(longestBacklog(3000, _ -> 1)).isZero();
  }

  @Test
  void aQueueThatLastsIsABacklogUntilItDrains() {
    assertThat(longestBacklog(1000, queueThatBuildsUp())).isGreaterThan(500);
    assertThat(longestBacklog(1000, _ -> 1)).isZero();
  }

  @Test
  void framesThatWaitForALostPacketAreNot() {
    long resentAt = sentAt + 1500;
    assertThat(longestBacklog(3000, sent -> Math.max(1, resentAt - sent))).isZero();
  }

  @Test
  void aSlightlyLongerRouteIsNotAndAMuchLongerOneIsSoonUsual() {
    assertThat(longestBacklog(1000, _ -> 45)).isZero();
    longestBacklog(20_000, _ -> 300);
    assertThat(longestBacklog(1000, _ -> 300)).isZero();
  }

  @Test
  void aLongerRouteIsNeverABacklogAndAQueueOnItStillIs() {
    assertThat(longestBacklog(30_000, sent -> 250 + sent % 30)).isZero();
    LongUnaryOperator queue = queueThatBuildsUp();
    assertThat(longestBacklog(1000, sent -> 270 + queue.applyAsLong(sent))).isGreaterThan(500);
  }

  @Test
  void oneLostPacketAfterAnotherFromAnIdleSenderIsNoBacklog() {
    isSenderIdle = true;
    // Each retransmission gets only the older frames through, until the link catches up.
    long began = sentAt;
    LongUnaryOperator resent = sent -> began + 600 + (sent - began) / 200 * 400 - sent;
    assertThat(longestBacklog(1500, resent)).isZero();
  }

  @Test
  void norFromOneThatHasSomeWork() {
    long began = sentAt;
    LongUnaryOperator resent = sent -> began + 600 + (sent - began) / 200 * 400 - sent;
    assertThat(longestBacklog(1500, resent)).isZero();
  }

  @Test
  @KnownBug(id = "B111", cause = "By its delays alone, this is like a very slow link that is full.")
  void norIfThirtyInARowAreLost() {
    long began = sentAt;
    LongUnaryOperator resent = sent -> began + 600 + (sent - began) / 200 * 400 - sent;
    assertThat(longestBacklog(8000, resent)).isZero();
  }

  @Test
  void aLinkSoSlowThatSilencesPartItsFramesIsStillSeenToBeFull() {
    long began = sentAt;
    assertThat(longestBacklog(400, sent -> 25 * (sent - began))).isGreaterThan(500);
  }

  @Test
  void butAnIdleSenderCanFillASlowLink() {
    isSenderIdle = true;
    assertThat(longestBacklog(4000, queueThatBuildsUp())).isGreaterThan(500);
  }

  /** From now, to 200 ms. */
  private LongUnaryOperator queueThatBuildsUp() {
    long began = sentAt;
    return sent -> Math.min(200, 1 + sent - began);
  }

  private int longestBacklog(long millis, LongUnaryOperator delay) {
    int longest = 0;
    for (long end = sentAt + millis; sentAt < end; sentAt += 10) {
      long arrivedAt = sentAt + delay.applyAsLong(sentAt) - 777_777;
      longest = Math.max(longest, link.backlogMillis((short) sentAt, 0, isSenderIdle, arrivedAt));
    }
    return longest;
  }
}
