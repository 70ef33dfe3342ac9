package org.peerlog.engine;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.peerlog.engine.api.Load;
import org.peerlog.fairness.Asker;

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
      SiteSlot slot = askedBy(query, new Asker(1, "token " + query % 20));
      queue.countWork(slot, 10, NOW);
    }
    for (int query = 1; query <= 100; query++) {
      SiteSlot slot = askedBy(query, new Asker(1, "token " + query % 20));
      queue.add(slot, false, NOW);
    }
    SiteSlot modest = askedBy(0, new Asker(2, "modest"));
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

  @Test
  void aQueueThatLastsIsReportedAndOneThatPassesIsNot() {
    for (int query = 0; query < 50; query++) {
      queue.add(askedAt(query, NOW), true, NOW);
    }
    assertThat(nextLoad(NOW).queueLength()).isZero();
    assertThat(nextLoad(NOW + 50).queueLength()).isZero();
    assertThat(nextLoad(NOW + 150).queueLength()).isEqualTo(47);
  }

  @Test
  void onlyAWaitBehindAnotherQueryIsCounted() {
    queue.add(askedAt(1, NOW), true, NOW);
    queue.add(askedAt(2, NOW), true, NOW);
    assertThat(nextLoad(NOW + 30).queuedMillis()).isZero();
    assertThat(nextLoad(NOW + 70).queuedMillis()).isEqualTo(70);
  }

  @Test
  void inTheBacklogAQueryThatHasMostlyWaitedOvertakesOneThatHasMostlyWorked() {
    SiteSlot runaway = askedAt(1, NOW);
    runaway.add(new Load(0, 20_000, 20_000));
    SiteSlot starved = askedAt(2, NOW);
    starved.add(new Load(0, 3000, 300));
    queue.add(runaway, false, NOW);
    queue.add(starved, false, NOW + 20);
    assertNext(2);
  }

  private Load nextLoad(long now) {
    return requireNonNull(queue.next(now)).criticalPath.load();
  }

  private static SiteSlot askedAt(long query, long millis) {
    SiteSlot slot = askedBy(query, new Asker(0, "auditor"));
    slot.askedAt = millis;
    return slot;
  }

  private static SiteSlot askedBy(long query, Asker asker) {
    var slot = new SiteSlot(query, 0, 0, asker, Long.MAX_VALUE);
    slot.askedAt = NOW;
    return slot;
  }

  private void assertNext(long query) {
    assertThat(queue.next(NOW)).extracting(slot -> slot.query).isEqualTo(query);
  }
}
