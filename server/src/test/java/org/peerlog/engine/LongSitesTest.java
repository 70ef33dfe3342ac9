package org.peerlog.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.peerlog.fairness.Asker;

/** Every query has 10 s. */
class LongSitesTest {
  private final LongSites sites = new LongSites();

  @Test
  void ofManyLongQueriesAtOnceOnlyTheFirstFewAreAdmitted() {
    List<SiteSlot> volley = open(12, query -> new Asker(query % 4, "auditor"), 0);
    assertThat(volley.stream().filter(slot -> sites.hasPlaceFor(slot, 700)))
        .containsExactlyElementsOf(volley.subList(0, 4));
  }

  @Test
  void oneMembersLongQueriesLeaveAPlaceForAnothers() {
    open(50, query -> new Asker(1, "token " + query), 0).forEach(slot -> slot.workedMillis = 500);
    SiteSlot other = open(1, _ -> new Asker(2, "auditor"), 3000).getFirst();
    assertThat(sites.hasPlaceFor(other, 3700)).isTrue();
  }

  @Test
  void modestQueriesThatAreStuckTakeNoPlace() {
    open(12, query -> new Asker(query, "auditor"), 0);
    SiteSlot newcomer = open(1, _ -> new Asker(20, "auditor"), 1000).getFirst();
    assertThat(sites.hasPlaceFor(newcomer, 1700)).isTrue();
  }

  @Test
  void twoMembersGainNoPlacesByUsingManyTokens() {
    List<SiteSlot> volley = open(12, query -> new Asker(query % 2, "token " + query), 0);
    assertThat(volley.stream().filter(slot -> sites.hasPlaceFor(slot, 700)))
        .containsExactlyElementsOf(volley.subList(0, 4));
  }

  @Test
  void aHeavyAskersSiteThatHasHadNoTurnNeedsAPlaceBehindAllThatAreLarge() {
    open(4, _ -> new Asker(1, "auditor"), 0);
    var newcomer = new SiteSlot(4, 0, 0, new Asker(1, "auditor"), 11_000);
    newcomer.askedAt = 1000;
    newcomer.openedAt = 1000;
    assertThat(sites.hasPlaceForHeavy(newcomer, 1700)).as("while it needs no turn").isTrue();
    newcomer.isQueued = true;
    assertThat(sites.hasPlaceForHeavy(newcomer, 1700)).isFalse();
  }

  private List<SiteSlot> open(int count, IntFunction<Asker> askers, long now) {
    List<SiteSlot> slots =
        IntStream.range(0, count)
            .mapToObj(query -> new SiteSlot(query, 0, 0, askers.apply(query), now + 10_000))
            .toList();
    for (SiteSlot slot : slots) {
      slot.askedAt = now;
      slot.openedAt = now;
      slot.workedMillis = 25;
      sites.add(slot, now);
    }
    return slots;
  }
}
