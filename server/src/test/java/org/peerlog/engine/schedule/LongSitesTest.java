package org.peerlog.engine.schedule;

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
    List<Job> volley = open(12, query -> new Asker(query % 4, "auditor"), 0);
    assertThat(volley.stream().filter(job -> sites.hasPlaceFor(job, 700)))
        .containsExactlyElementsOf(volley.subList(0, 4));
  }

  @Test
  void oneMembersLongQueriesLeaveAPlaceForAnothers() {
    open(50, query -> new Asker(1, "token " + query), 0).forEach(job -> job.workedMillis = 500);
    Job other = open(1, _ -> new Asker(2, "auditor"), 3000).getFirst();
    assertThat(sites.hasPlaceFor(other, 3700)).isTrue();
  }

  @Test
  void modestQueriesThatAreStuckTakeNoPlace() {
    open(12, query -> new Asker(query, "auditor"), 0);
    Job newcomer = open(1, _ -> new Asker(20, "auditor"), 1000).getFirst();
    assertThat(sites.hasPlaceFor(newcomer, 1700)).isTrue();
  }

  @Test
  void twoMembersGainNoPlacesByUsingManyTokens() {
    List<Job> volley = open(12, query -> new Asker(query % 2, "token " + query), 0);
    assertThat(volley.stream().filter(job -> sites.hasPlaceFor(job, 700)))
        .containsExactlyElementsOf(volley.subList(0, 4));
  }

  @Test
  void aHeavyAskersSiteThatHasHadNoTurnNeedsAPlaceBehindAllThatAreLarge() {
    open(4, _ -> new Asker(1, "auditor"), 0);
    var newcomer = new Job(4, new Asker(1, "auditor"), 11_000);
    newcomer.askedAt = 1000;
    newcomer.openedAt = 1000;
    assertThat(sites.hasPlaceForHeavy(newcomer, 1700)).as("while it needs no turn").isTrue();
    newcomer.isQueued = true;
    assertThat(sites.hasPlaceForHeavy(newcomer, 1700)).isFalse();
  }

  private List<Job> open(int count, IntFunction<Asker> askers, long now) {
    List<Job> jobs =
        IntStream.range(0, count)
            .mapToObj(query -> new Job(query, askers.apply(query), now + 10_000))
            .toList();
    for (Job job : jobs) {
      job.askedAt = now;
      job.openedAt = now;
      job.workedMillis = 25;
      sites.add(job, now);
    }
    return jobs;
  }
}
