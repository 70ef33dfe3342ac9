package org.peerlog.datalog.engine.origin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PullPolicyTest {
  private final PullPolicy policy = new PullPolicy();

  @ParameterizedTest
  @CsvSource({
    "400, 40, 5, 5, true",
    "400, 2, 5, 5, false",
    "400, 40, 50, 5, false",
    "400, 40, 5, 50, false",
    "12, 40, 50, 50, true",
    "12, 40, 90, 5, false",
    "12, 1, 0, 0, false"
  })
  void callsGoDirectlyOnlyBetweenIdleNodesThatAreFarApart(
      int nodes, int roundTripMillis, int ownLoad, int othersLoad, boolean isDirect) {
    policy.firstReply(roundTripMillis);
    for (int frame = 0; frame < 1000; frame++) {
      policy.heardLoad(othersLoad);
    }

    assertThat(policy.choose(ownLoad, nodes, 0).isDirect()).isEqualTo(isDirect);
  }

  @ParameterizedTest
  @CsvSource({"12, 1, 60, true", "12, 1, 20, false", "12, 40, 60, false", "100, 1, 60, false"})
  void roundsAreNarrowOnlyAmongAFewBusyNodesThatAreClose(
      int nodes, int roundTripMillis, int load, boolean areNarrow) {
    assertThat(policy.narrowMillis(load, nodes, 30_000)).isZero();
    policy.firstReply(roundTripMillis);

    assertThat(policy.narrowMillis(load, nodes, 30_000) > 0).isEqualTo(areNarrow);
    assertThat(policy.narrowMillis(load, nodes, 1000)).isZero();
  }

  @Test
  void aBurstIsPulledBeforeAnyNodeSaysThatItIsBusy() {
    policy.firstReply(40);

    assertThat(IntStream.range(0, 100).filter(now -> policy.choose(0, 400, now).isDirect()))
        .hasSizeBetween(1, 6);
    assertThat(policy.choose(0, 400, 10_000).isDirect()).isTrue();
  }

  @Test
  void oneSlowReplyIsNotTakenForDistance() {
    policy.firstReply(1);
    policy.firstReply(900);

    assertThat(policy.isNetworkSlow()).isFalse();
  }
}
