package org.peerlog.node.admission;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.KnownBug;
import org.peerlog.engine.api.Load;
import org.peerlog.engine.wire.LoadNote;
import org.peerlog.fairness.Asker;

/**
 * Admission in virtual time, before a bottleneck that serves one query at a time. It holds what
 * clients see, and none of the constants.
 */
class AdmissionQueueTest {
  private static final long DEADLINE = 10_000;
  private static final long SERVICE_MILLIS = 20;

  private static final int BOTTLENECK = 1;

  private final SplittableRandom ids = new SplittableRandom(2);
  private final Forecast forecast = new Forecast(0);
  private AdmissionQueue admissionQueue = startedAMinuteAgo(/* sites= */ 1);
  private final List<Client> clients = new ArrayList<>();
  private final List<Client> running = new ArrayList<>();
  private long now;
  private long busyUntil;
  private boolean isBacklogReported = true;

  /** How long the bottleneck takes over each query. */
  private long serviceMillis = SERVICE_MILLIS;

  private final class Client implements Ticket.Decision {
    final long askedAt = now;
    final long deadline;
    final long distance;
    final List<Ticket> tickets = new ArrayList<>();
    int refusals;
    int confirmations;
    boolean isCancelled;
    boolean hasRows = true;
    long decidedAt;
    long queued;
    long worked;
    long endsAt;

    final Ticket ticket;

    Client(Object auditor, long millisLeft, long distance) {
      this.deadline = now + millisLeft;
      this.distance = distance;
      Asker asker = auditor instanceof Asker given ? given : new Asker(0, auditor.toString());
      ticket = new Ticket(ids.nextLong(), asker, now, deadline, this);
    }

    @Override
    public void admit() {
      tickets.add(ticket);
      decidedAt = now;
      queued = Math.max(0, busyUntil - now);
      worked = serviceMillis;
      busyUntil = now + queued + serviceMillis;
      endsAt = busyUntil + distance;
      running.add(this);
    }

    @Override
    public void confirm() {
      confirmations++;
    }

    @Override
    public boolean hasSomethingToSend() {
      return hasRows;
    }

    @Override
    public void refuse() {
      refusals++;
      decidedAt = now;
      if (running.contains(this) && endsAt - distance - worked > now) {
        // As at a real node, a query that is withdrawn before its turn costs nothing.
        busyUntil -= worked;
        running.remove(this);
        running.stream()
            .filter(other -> other.endsAt - other.distance > endsAt - distance)
            .forEach(other -> other.endsAt -= worked);
      }
    }

    @Override
    public String toString() {
      return "asked at %d, decided at %d, queued for %d".formatted(askedAt, decidedAt, queued);
    }

    boolean wasAdmitted() {
      return !tickets.isEmpty();
    }

    boolean wasRefusedPromptly() {
      return refusals == 1 && decidedAt - askedAt < 1000;
    }

    /** Admitted, and not refused later. */
    boolean wasServed() {
      return wasAdmitted() && refusals == 0;
    }
  }

  @Test
  void lightLoadIsNeverRefusedOrKeptWaiting() {
    offer(10, 30_000);
    assertThat(clients)
        .allMatch(client -> client.wasServed() && client.decidedAt == client.askedAt);
  }

  @Test
  void aBurstThatCanBeServedInTimeWaitsItsTurnAndIsNotRefused() {
    for (int i = 0; i < 100; i++) {
      ask(i, DEADLINE, 0);
    }
    pass(DEADLINE);
    assertThat(clients).allMatch(client -> client.wasServed() && client.endsAt <= client.deadline);
  }

  @ParameterizedTest
  @CsvSource({"20, 30000", "20, 60000", "40, 60000"})
  @KnownBug(id = "B218", cause = "With no departure seen, only seven may be ahead.")
  void soIsASmallOneWithLongDeadlinesOfWhichNoneHasEndedInItsTrial(int queries, long deadline) {
    shareAWorker(queries, deadline, /* millisInAll= */ 2000);
    assertThat(clients).allMatch(Client::wasServed);
  }

  @Test
  void butALongDeadlineDoesNotAdmitWorkWithoutBound() {
    shareAWorker(100, 30_000, /* millisInAll= */ 100_000);
    assertThat(clients).allMatch(client -> client.wasServed() || client.wasRefusedPromptly());
    assertThat(clients).filteredOn(Client::wasServed).hasSizeBetween(1, 30);
  }

  /** At a warm node that has been idle, they take turns, and so all end together. */
  private void shareAWorker(int queries, long deadline, long millisInAll) {
    offer(10, 1000);
    pass(DEADLINE);
    clients.clear();
    serviceMillis = 0;
    for (int i = 0; i < queries; i++) {
      ask(i, deadline, millisInAll);
    }
    for (long end = now + millisInAll; now < end; pass(25)) {
      admissionQueue.saturated(now);
    }
  }

  @Test
  void aBurstFromThousandsOfAuditorsMakesNoAdmittedQueryLate() {
    for (int i = 0; i < 2000; i++) {
      ask(i, DEADLINE, 0);
    }
    pass(DEADLINE);
    assertThat(clients).allMatch(client -> client.wasServed() || client.wasRefusedPromptly());
    assertThat(clients)
        .filteredOn(Client::wasAdmitted)
        .isNotEmpty()
        .allMatch(client -> client.endsAt <= client.deadline);
  }

  @ParameterizedTest
  @ValueSource(ints = {600, 800, 1000, 1200})
  void norDoesOneThatNeedsOnlyALittleMoreThanItsTime(int queries) {
    for (int i = 0; i < queries; i++) {
      ask(i, DEADLINE, 0);
    }
    pass(DEADLINE);
    assertThat(clients).allMatch(client -> client.wasServed() || client.wasRefusedPromptly());
    assertThat(clients)
        .filteredOn(Client::wasServed)
        .allMatch(client -> client.endsAt <= client.deadline)
        .as("most of what fits")
        .hasSizeGreaterThan((int) (0.6 * DEADLINE / SERVICE_MILLIS));
  }

  @Test
  void underLastingOverloadTheExcessIsRefusedAndNoAdmittedQueryIsLate() {
    offer(250, 60_000);
    pass(DEADLINE);
    assertThat(clients).allMatch(client -> client.wasServed() || client.wasRefusedPromptly());
    assertThat(clients)
        .filteredOn(Client::wasServed)
        .allMatch(client -> client.endsAt <= client.deadline)
        .as("the bottleneck is kept busy")
        .hasSizeGreaterThan((int) (0.8 * 60_000 / SERVICE_MILLIS));
    assertThat(clients)
        .as("once the load is known to last, a refusal is prompt")
        .filteredOn(client -> client.askedAt > 2 * DEADLINE)
        .allMatch(client -> client.decidedAt - client.askedAt < DEADLINE / 10);
  }

  @Test
  void aBottleneckThatSlowsDownIsSentLessUntilQueriesAreInTimeAgain() {
    offer(250, 20_000);
    serviceMillis = 25 * SERVICE_MILLIS;
    offer(250, 100_000);
    assertThat(clients)
        .filteredOn(client -> client.wasAdmitted() && client.askedAt > 80_000)
        .isNotEmpty()
        .allMatch(client -> client.endsAt <= client.deadline);
  }

  @Test
  void onceAnOverloadIsOverNobodyIsRefused() {
    serviceMillis = 25 * SERVICE_MILLIS;
    offer(250, 30_000);
    serviceMillis = SERVICE_MILLIS;
    pass(60_000);
    clients.clear();
    offer(25, 20_000);
    pass(DEADLINE);
    assertThat(clients).allMatch(Client::wasServed);
  }

  @Test
  void oneAuditorsFloodDoesNotStarveAnother() {
    for (int i = 0; i < 20_000; i++) {
      ask("greedy", DEADLINE, 0);
    }
    Client modest = ask("modest", DEADLINE, 0);
    pass(DEADLINE / 10);
    assertThat(modest.wasServed()).isTrue();
    assertThat(admissionQueue.waiting()).as("the queue is bounded").isLessThan(19_000);
  }

  /** The flood's window has opened while its queries were quick, and they then fill the origin. */
  @Test
  void anOverloadByOneTokenGetsNoneOfAnothersRefused() {
    overloadBeside("modest", 1);
  }

  @Test
  void norDoesOneByAHundredTokensOfAnotherMember() {
    overloadBeside(new Asker(1, "modest"), 100);
  }

  private void overloadBeside(Object modestAsker, int tokens) {
    isBacklogReported = false;
    serviceMillis = 0;
    for (int i = 0; i < 3000; i++) {
      ask("greedy " + i % tokens, DEADLINE, 300);
      pass(1);
    }
    serviceMillis = SERVICE_MILLIS;
    var modest = new ArrayList<Client>();
    for (int i = 0; i < 1000; i++) {
      ask("greedy " + i % tokens, DEADLINE, 300);
      if (i % 100 == 99) {
        modest.add(ask(modestAsker, DEADLINE, 0));
      }
      running.forEach(client -> client.ticket.progress(new Load(client.queued, 0)));
      pass(3);
    }
    assertThat(clients).anyMatch(client -> client.refusals > 0);
    assertThat(modest).allMatch(client -> client.refusals == 0);
  }

  @Test
  void aQueryWithNothingToSendCanStillBeRefusedWhenLoadComesLater() {
    assertRefusedWhenLoadComesLater(/* hasRows= */ false);
  }

  @Test
  @KnownBug(id = "B110", cause = "Its rows have left, so it can only end with `deadline`.")
  void soCanOneThatHasFoundRows() {
    assertRefusedWhenLoadComesLater(/* hasRows= */ true);
  }

  private void assertRefusedWhenLoadComesLater(boolean hasRows) {
    Client client = ask("auditor", DEADLINE, 2 * DEADLINE);
    client.hasRows = hasRows;
    for (; now < DEADLINE; now += 25) {
      long queued = Math.max(0, now - 2000);
      client.ticket.progress(new Load(queued, now - queued));
      admissionQueue.tick(1, now);
    }
    assertThat(client.confirmations).isZero();
    assertThat(client.refusals).isOne();
  }

  /** Its token is heavy, so no node reports a backlog, and a wait is known only when it is over. */
  @Test
  void anOverloadByOneTokenHoldsLittleWorkAndIsRefusedInTheFirstSecond() {
    isBacklogReported = false;
    serviceMillis = 4;
    for (int i = 0; i < 15_000; i++) {
      ask("greedy", DEADLINE, 0);
      pass(1);
      assertThat(running).as("each holds memory").hasSizeLessThan(200);
    }
    pass(DEADLINE);
    assertThat(clients)
        .allMatch(
            client ->
                client.wasRefusedPromptly()
                    || (client.wasServed() && client.endsAt <= client.deadline));
    assertThat(clients).filteredOn(Client::wasServed).hasSizeGreaterThan(15_000 / 4 * 9 / 10);
  }

  @Test
  void aQueryWithLittleTimeThatLoadHoldsUpIsRefusedInItsFirstSecond() {
    Client client = ask("auditor", 2000, DEADLINE);
    for (; now < 2000; now += 25) {
      client.ticket.progress(new Load(now * 9 / 10, now / 10));
      admissionQueue.tick(100, now);
    }
    assertThat(client.wasRefusedPromptly()).isTrue();
  }

  @Test
  void othersLongQueriesDoNotShutAnAuditorOutOfACalmNode() {
    for (int i = 0; i < 50; i++) {
      ask("patient", 60 * DEADLINE, 50 * DEADLINE);
    }
    pass(1000);
    assertThat(ask("quick", DEADLINE, 0).wasServed()).isTrue();
  }

  @Test
  void distanceIsNotMistakenForLoad() {
    serviceMillis = 0;
    for (int i = 0; i < 3000; i++) {
      ask("far", DEADLINE, 1000);
      pass(20);
    }
    pass(DEADLINE);
    assertThat(clients)
        .filteredOn(client -> client.askedAt > 3 * DEADLINE)
        .allMatch(Client::wasServed);
  }

  @Test
  void aSlowQueryOnAnIdleNodeDoesNotHoldUpTheNext() {
    ask("auditor", DEADLINE, DEADLINE / 2);
    pass(DEADLINE / 2 + 2 * SERVICE_MILLIS);
    assertThat(ask("auditor", DEADLINE, 0).wasServed()).isTrue();
  }

  @Test
  void aLoneQueryThatHearsNothingMaySaySoWithinItsFirstSecond() {
    Client client = ask("auditor", DEADLINE, 2 * DEADLINE);
    for (; now < 950; now += 25) {
      admissionQueue.tick(1, now);
    }
    assertThat(client.confirmations).isOne();
  }

  @Test
  void everyQueryIsDecidedOnceAndInTimeWhateverComesAndGoes() {
    var random = new SplittableRandom(1);
    for (int i = 0; i < 20_000; i++) {
      ask(random.nextInt(30), random.nextLong(100, DEADLINE), random.nextLong(200));
      if (random.nextInt(20) == 0 && !running.isEmpty()) {
        // It is cancelled, and its verdict comes all the same.
        Client client = running.get(random.nextInt(running.size()));
        client.isCancelled = true;
        admissionQueue.leave(client.tickets.getFirst());
      }
      pass(random.nextInt(100) == 0 ? 500 : random.nextInt(3));
    }
    pass(6 * DEADLINE);
    assertThat(clients)
        .allMatch(
            client ->
                client.tickets.size() <= 1
                    && client.tickets.size() + client.refusals >= 1
                    && client.confirmations + client.refusals <= 1
                    && client.decidedAt <= client.deadline);
    assertThat(clients)
        .as("a running query is refused after a second only if it would be late, or nearly")
        .filteredOn(
            client -> client.wasAdmitted() && !client.wasServed() && !client.wasRefusedPromptly())
        .allMatch(
            client ->
                client.endsAt
                    >= client.deadline - Math.max(25, (client.deadline - client.askedAt) / 20));
    assertThat(clients)
        .as("none is still undecided at its deadline")
        .filteredOn(
            client -> client.wasServed() && !client.isCancelled && client.endsAt > client.deadline)
        .allMatch(client -> client.confirmations == 1);
    assertThat(admissionQueue.waiting()).isZero();
  }

  @Test
  void aQueryThatACrowdMakesLateIsRefusedBeforeItsDeadline() {
    Client client = run(100, 0.9);
    assertThat(client.confirmations).isZero();
    assertThat(client.refusals).isOne();
    assertThat(client.decidedAt).isBetween(DEADLINE / 2, DEADLINE - 1);
  }

  @Test
  void aQueryThatIsSlowInItselfIsLeftToItsVerdictEvenInACrowd() {
    Client client = run(100, 0.1);
    assertThat(client.confirmations).isOne();
    assertThat(client.refusals).isZero();
  }

  /** Compiling counts as the query's own work, however long ago the node started. */
  @Test
  void butNotOnANodeThatHasBeenIdleSinceItStarted() {
    admissionQueue = startedAMinuteAgo(/* sites= */ 0);
    Client client = run(100, 0.1);
    assertThat(client.confirmations).isZero();
    assertThat(client.refusals).isOne();
  }

  @Test
  void norIfTheCrowdAtSuchANodeHasJustBeenRefused() {
    admissionQueue = startedAMinuteAgo(/* sites= */ 0);
    Client client = ask("auditor", 1000, DEADLINE);
    for (; now < 1000; now += 25) {
      admissionQueue.tick(now < 800 ? 100 : 2, now);
    }
    assertThat(client.refusals).isOne();
  }

  @ParameterizedTest
  @CsvSource({"10, false, 1", "10, true, 0", "100, true, 1"})
  void theFewQueriesThatPileUpBehindAFaultAreNoCrowd(int sites, boolean metFault, int refusals) {
    admissionQueue = startedAMinuteAgo(/* sites= */ 0);
    Client client = ask("auditor", DEADLINE, 2 * DEADLINE);
    client.ticket.hasStartedOver = metFault;
    for (; now < DEADLINE; now += 25) {
      admissionQueue.tick(sites, now);
    }
    assertThat(client.refusals).isEqualTo(refusals);
  }

  @Test
  void aQueryThatMayHaveLainUnreadIsRefusedBeforeItsClientsDeadline() {
    ask("other", DEADLINE, 2 * DEADLINE);
    now += 400; // The node has stood still, and the request came at the start of that.
    assertThat(run(100, 0.9).refusals).isOne();
  }

  @Test
  void soIsOneThatIsReadJustAfterALateTick() {
    ask("other", DEADLINE, 2 * DEADLINE);
    now += 1500;
    admissionQueue.tick(1, now);
    assertThat(run(100, 0.9).refusals).isOne();
  }

  @Test
  void butAnIdleNodesRareTicksTakeNoTimeFromAQuery() {
    now += 400;
    ask("other", DEADLINE, 2 * DEADLINE);
    assertThat(run(100, 0.9).refusals).isZero();
  }

  @Test
  void aQueryThatHearsNothingIsLeftToNameThePeerThatFailed() {
    Client client = ask("auditor", DEADLINE, 2 * DEADLINE);
    for (; now < DEADLINE; now += 25) {
      admissionQueue.tick(100, now);
    }
    assertThat(client.confirmations).isOne();
    assertThat(client.refusals).isZero();
  }

  @Test
  @KnownBug(
      id = "B118",
      cause = "A queue of six seconds is taken for an overload, even if it has stopped growing.")
  void askersWhoEachAwaitTheirAnswerAreNeverRefusedIfATurnComesInTime() {
    var open = new ArrayList<Client>();
    for (int i = 0; i < 300; i++) {
      open.add(ask(i, DEADLINE, 0));
    }
    while (now < 6 * DEADLINE) {
      pass(10);
      for (int i = 0; i < open.size(); i++) {
        if (open.get(i).wasAdmitted() && open.get(i).endsAt <= now) {
          open.set(i, ask(i, DEADLINE, 0));
        }
      }
    }
    assertThat(clients).allMatch(client -> client.refusals == 0);
  }

  private AdmissionQueue startedAMinuteAgo(int sites) {
    var started = new AdmissionQueue(forecast, 4, -60_000);
    for (long at = -60_000; at <= 0; at += 25) {
      started.tick(sites, at);
    }
    return started;
  }

  /**
   * One query that never ends, among so many others, which spends this share of its time queued.
   */
  private Client run(int others, double queuedShare) {
    Client client = ask("auditor", DEADLINE, 2 * DEADLINE);
    for (; now < DEADLINE; now += 25) {
      long queued = (long) (now * queuedShare);
      client.tickets.getFirst().progress(new Load(queued, now - queued));
      admissionQueue.tick(others, now);
    }
    return client;
  }

  private void offer(int perSecond, long millis) {
    for (long end = now + millis; now < end; pass(1000 / perSecond)) {
      ask(clients.size() % 50, DEADLINE, 0);
    }
  }

  private Client ask(Object auditor, long millisLeft, long distance) {
    var client = new Client(auditor, millisLeft, distance);
    clients.add(client);
    admissionQueue.arrive(client.ticket, now);
    admissionQueue.admit(now);
    return client;
  }

  private void pass(long millis) {
    for (long end = now + millis; now < end; ) {
      now++;
      running.removeIf(
          client -> {
            if (client.endsAt > now) {
              return false;
            }
            client.tickets.getFirst().progress(new Load(client.queued, client.worked));
            admissionQueue.finish(client.tickets.getFirst(), now);
            return true;
          });
      if (now % 25 == 0) {
        forecast.needed(IntSet.of(BOTTLENECK));
        long backlog = isBacklogReported ? Math.max(0, busyUntil - now) : 0;
        forecast.hear(BOTTLENECK, new LoadNote((int) backlog, 0, 0), now);
        admissionQueue.tick(running.size(), now);
      }
      admissionQueue.admit(now);
    }
  }
}
