package org.peerlog.engine;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RunQueueTest {
  private static final long NOW = 1_000_000;

  private final RunQueue queue = new RunQueue(4096);

  @Test
  void queriesOfOneAgeGoInTheOrderTheyCame() {
    for (int query = 0; query < 10; query++) {
      queue.add(askedAt(query, NOW), true, NOW);
    }
    for (int query = 0; query < 10; query++) {
      assertNext(query);
    }
  }

  @Test
  void anOlderQueryOvertakesOneThatCameJustBefore() {
    queue.add(askedAt(1, NOW), true, NOW);
    queue.add(askedAt(2, NOW - 1000), true, NOW + 20);
    assertNext(2);
  }

  @Test
  void noAgeOvertakesOneThatHasWaitedLong() {
    queue.add(askedAt(1, NOW), true, NOW);
    queue.add(askedAt(2, 0), true, NOW + 300);
    assertNext(1);
  }

  @Test
  void aHeavyMembersManySitesAndTokensGetOnlyAThirdOfTheTurnsFromAModestOne() {
    for (int query = 1; query <= 100; query++) {
      SiteSlot slot = askedAt(query, NOW);
      slot.asker = "token " + query % 20;
      queue.countWork(slot, 10, NOW);
    }
    for (int query = 1; query <= 100; query++) {
      SiteSlot slot = askedAt(query, NOW);
      slot.asker = "token " + query % 20;
      queue.add(slot, false, NOW);
    }
    SiteSlot modest = askedAt(0, NOW);
    modest.asker = "modest";
    queue.add(modest, false, NOW);
    int turns = 0;
    for (int i = 0; i < 30; i++) {
      SiteSlot next = requireNonNull(queue.next(NOW));
      turns += next.query == 0 ? 1 : 0;
      queue.spent(4096);
      queue.add(next, false, NOW);
    }
    assertThat(turns).isEqualTo(20);
  }

  private static SiteSlot askedAt(long query, long millis) {
    var slot = new SiteSlot(query, 0, 0, Long.MAX_VALUE);
    slot.askedAt = millis;
    return slot;
  }

  private void assertNext(long query) {
    assertThat(queue.next(NOW)).extracting(slot -> slot.query).isEqualTo(query);
  }
}
