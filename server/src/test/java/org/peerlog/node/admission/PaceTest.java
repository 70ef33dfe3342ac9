package org.peerlog.node.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.peerlog.fairness.Asker;

/** Each case is the first 0.8 s of a query with a deadline of 10 s, at 50 departures a second. */
class PaceTest {
  private static final long NOW = 800;

  private final Pace pace = new Pace();
  private final Ticket ticket = new Ticket(1, new Asker(0, "auditor"), 0, 10_000, new Ignored());

  @Test
  void aBurstThatFitsIsLetInThoughOthersGoOnAsking() {
    pass(/* arrivalsPerSecond= */ 25);
    pace.judge(ticket, 400, 0, NOW);
    assertThat(pace.refuses(ticket, 400, NOW)).isFalse();
  }

  @Test
  void ofABurstThatCannotFitOnlyTheFirstAreLetIn() {
    pass(0);
    pace.judge(ticket, 100, 1900, NOW);
    assertThat(pace.refuses(ticket, 50, NOW)).isFalse();
    assertThat(pace.refuses(ticket, 400, NOW)).isTrue();
  }

  @Test
  void aQueueThatWouldFitIsCutIfItGoesOnFilling() {
    pass(500);
    pace.judge(ticket, 400, 0, NOW);
    assertThat(pace.refuses(ticket, 50, NOW)).isFalse();
    assertThat(pace.refuses(ticket, 400, NOW)).isTrue();
    assertThat(pace.isOverloaded(NOW + 5000)).isFalse();
  }

  @Test
  void aQueryWithAShortDeadlineDoesNotMakeAnOverloadOfAShortQueue() {
    pass(0);
    pace.judge(new Ticket(2, ticket.asker, 0, 1000, new Ignored()), 20, 40, NOW);
    assertThat(pace.isOverloaded(NOW)).isFalse();
  }

  private void pass(int arrivalsPerSecond) {
    for (long now = 1; now <= NOW; now++) {
      if (now * arrivalsPerSecond % 1000 == 0 && arrivalsPerSecond > 0) {
        pace.arrive(now);
      }
      if (now % 20 == 0) {
        pace.depart(now);
      }
    }
  }

  private static final class Ignored implements Ticket.Decision {
    @Override
    public void admit() {}

    @Override
    public void confirm() {}

    @Override
    public void refuse() {}
  }
}
