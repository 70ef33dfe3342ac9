package org.peerlog.datalog.engine.origin;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CallSlackTest {
  private final CallSlack slack = new CallSlack();

  @Test
  void aFewCallsAreNoEvidence() {
    see(50, 2, 3);

    assertThat(slack.roundsFor(2)).isZero();
  }

  @Test
  void aLeadGetsTheSlackThatNearlyAllItsCallsHad() {
    see(900, 2, 3);
    see(98, 2, 2);
    see(2, 2, 0);

    assertThat(slack.roundsFor(2)).isEqualTo(2);
    assertThat(slack.roundsFor(1)).isZero();
  }

  @Test
  void aRareLeadHasTheSlackOfALesserOneUntilItShowsOtherwise() {
    see(1000, 2, 60);
    assertThat(slack.roundsFor(9)).isEqualTo(CallSlack.MOST_ROUNDS);

    see(300, 9, 0);
    assertThat(slack.roundsFor(9)).isZero();
  }

  @Test
  void itFollowsAGraphThatChanges() {
    see(1_000_000, 1, 2);
    see(2000, 1, 0);
    assertThat(slack.roundsFor(1)).isZero();

    for (int walk = 0; walk < 100; walk++) {
      see(2000, 1, 2);
    }
    assertThat(slack.roundsFor(1)).isEqualTo(2);
  }

  private void see(int calls, int lead, int rounds) {
    for (int i = 0; i < calls; i++) {
      slack.count(lead, rounds);
    }
    slack.review();
  }
}
