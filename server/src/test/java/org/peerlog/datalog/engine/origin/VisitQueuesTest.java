package org.peerlog.datalog.engine.origin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.NodeAddress;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.api.EngineLimits;
import org.peerlog.datalog.engine.collection.RowSet;
import org.peerlog.datalog.engine.wire.CriticalPath;
import org.peerlog.datalog.engine.wire.SubgoalId;
import org.peerlog.datalog.engine.wire.Visit;
import org.peerlog.datalog.fairness.Asker;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.memory.MemoryBudget;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;

class VisitQueuesTest implements VisitQueues.Sender {
  private static final int NODES = 50;
  private static final int ORIGIN = 0;
  private static final long AUDIT_MILLIS = 30_000;
  private static final long NIGHT_MILLIS = 3_600_000;
  private static final int TABLES = -1;

  private final MemoryAccount memory = new MemoryBudget(1L << 30).open(new Asker(0, "test"));
  private final WalkSubgoals subgoals = new WalkSubgoals(memory);
  private final List<Sent> sent = new ArrayList<>();
  private final Set<Integer> older = new HashSet<>();
  private final Set<Integer> congested = new HashSet<>();
  private final LongWalks longWalks = new LongWalks();
  private VisitQueues queues = queues(AUDIT_MILLIS, Long.MIN_VALUE);
  private long parts;

  private record Sent(int node, int id, SentCalls calls, int checks, boolean isLong) {}

  VisitQueuesTest() {
    var directory =
        new Directory(
            1,
            IntStream.range(0, NODES)
                .mapToObj(id -> new NodeAddress(id, "n" + id, "", 0, ""))
                .toList(),
            IntStream.range(0, NODES)
                .mapToObj(id -> new Peer(id, Value.of("p" + id), id, (id + 1) % NODES))
                .toList());
    var _ = subgoals.startAttempt(new byte[0], 1, new RowSet(memory), directory);
  }

  @Test
  void aHubGetsOneVisitForAllThatARoundFound() {
    IntStream.range(1, 5).forEach(node -> call(node, 1, 0));
    List<Sent> first = send(0);
    for (Sent visit : first) {
      assertThat(send(40)).isEmpty();
      reply(visit, 1024, 40);
      call(9, 1, 40);
    }

    assertThat(send(40)).extracting(each -> each.calls.size()).containsExactly(4);
  }

  @Test
  void aRoundLeavesWithoutItsStragglerWhoseCallsWaitForItsReply() {
    IntStream.range(1, 5).forEach(node -> call(node, 1, 0));
    List<Sent> first = send(0);
    first.subList(1, 4).forEach(visit -> reply(visit, 1024, 40));
    call(1, 1, 40);
    call(2, 1, 40);

    assertThat(queues.dueAt()).isEqualTo(60);
    assertThat(send(60)).extracting(Sent::node).containsExactly(2);
    reply(first.getFirst(), 1024, 500);
    assertThat(send(500)).extracting(Sent::node).containsExactly(1);
  }

  @Test
  void anAuditsFullVisitsDoNotWaitForTheRoundOrForOneAnother() {
    call(1, 1, 0);
    call(2, 1, 0);
    send(0);
    call(2, 2500, 1);

    assertThat(send(1)).extracting(each -> each.calls.size()).containsExactly(1024, 1024, 452);
  }

  @Test
  void aNarrowRoundLetsItsCallsJoinThoseThatWait() {
    queues = queues(AUDIT_MILLIS, 150);
    List.of(1, 2, ORIGIN).forEach(node -> call(node, 1, 0));
    for (int node : List.of(ORIGIN, 1)) {
      List<Sent> round = send(0);
      assertThat(round).extracting(Sent::node).containsExactly(node);
      reply(round.getFirst(), 1024, 0);
      call(2, 1, 0);
    }

    assertThat(send(1)).extracting(each -> each.calls.size()).containsExactly(3);
  }

  @Test
  void aSilentNodeHoldsUpTheOthersOnlyWhileRoundsAreNarrow() {
    queues = queues(AUDIT_MILLIS, 150);
    IntStream.range(1, 5).forEach(node -> call(node, 1, 140));
    assertThat(send(140)).hasSize(1);

    assertThat(queues.dueAt()).isEqualTo(150);
    assertThat(send(150)).hasSize(3);
  }

  @ParameterizedTest
  @CsvSource({"3600000, 5000, 1, true", "30000, 5000, 5, false", "3600000, 2000, 2, false"})
  void onlyALargeWalkWithMinutesLeftIsLong(long millis, int calls, int visits, boolean isLong) {
    queues = queues(millis, Long.MIN_VALUE);
    call(1, calls, 0);

    assertThat(send(0)).hasSize(visits).allMatch(each -> each.isLong == isLong);
  }

  @Test
  void aLongWalkSendsWhatTheLastReplyAllowed() {
    queues = queues(NIGHT_MILLIS, Long.MIN_VALUE);
    call(1, 9000, 0);
    Sent last = send(0).getFirst();
    for (int credit : List.of(100, 2000, 1)) {
      assertThat(queues.dueAt()).isEqualTo(Long.MAX_VALUE);
      reply(last, credit, 1);
      last = send(1).getFirst();
      assertThat(last.calls.size()).isEqualTo(credit);
    }
  }

  @ParameterizedTest
  @CsvSource({"4000, 2", "16384, 8"})
  void aLongWalkSpreadsALargeCreditOverVisitsThatLeaveOneStepAtATime(int credit, int visits) {
    queues = queues(NIGHT_MILLIS, Long.MIN_VALUE);
    call(1, 40_000, 0);
    reply(send(0).getFirst(), credit, 1);

    assertThat(steps(1)).allMatch(calls -> calls <= 4096);
    assertThat(sent).hasSize(visits).allMatch(each -> each.calls.size() == credit / visits);
    reply(sent.getFirst(), credit, 2);
    assertThat(send(2)).hasSize(1);
  }

  @Test
  void aLongWalksRoundLeavesInShortSteps() {
    queues = queues(NIGHT_MILLIS, Long.MIN_VALUE);
    IntStream.range(0, NODES).forEach(node -> call(node, 500, 0));

    assertThat(steps(1000)).allMatch(calls -> calls <= 2500);
    assertThat(sent).hasSize(NODES);
  }

  @Test
  void aYoungLongWalksFewCallsWaitASecondForMoreUnlessNothingIsOut() {
    queues = queues(NIGHT_MILLIS, Long.MIN_VALUE);
    IntStream.range(1, 6).forEach(node -> call(node, 1000, 0));
    List<Sent> out = send(0);
    call(7, 10, 5);
    assertThat(queues.dueAt()).isEqualTo(1000);
    out.addAll(send(1000));

    call(8, 1, 1010);
    out.forEach(visit -> reply(visit, 1024, 1010));
    assertThat(send(1010)).extracting(Sent::node, Sent::isLong).containsExactly(tuple(8, false));
  }

  @Test
  void aSlowSuppliersTrickleDoesNotBreakTheOthersVisitsIntoCrumbs() {
    queues = queues(NIGHT_MILLIS, Long.MIN_VALUE);
    call(1, 61_024, 0);
    Sent slow = send(0).getFirst();
    int visits = 0;
    for (long now = 1000; now <= 600_000; now += 1000) {
      reply(slow, 100, now);
      for (int node = 2; node < NODES; node++) {
        call(node, 2, now);
      }
      for (Sent each : send(now)) {
        if (each.node == 1) {
          slow = each;
        } else {
          visits++;
          reply(each, 1024, now);
        }
      }
    }

    assertThat(visits / (NODES - 2)).isBetween(5, 25);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 6})
  void longWalksShareOneWindowWhichSilentNodesDoNotKeepShut(int walks) {
    List<VisitQueues> all = new ArrayList<>();
    for (int walk = 0; walk < walks; walk++) {
      queues = queues(NIGHT_MILLIS, Long.MIN_VALUE);
      all.add(queues);
      IntStream.range(0, NODES).forEach(node -> call(node, 1024, 0));
    }
    int callsOut = 0;
    for (VisitQueues each : all) {
      queues = each;
      List<Sent> first = send(0);
      callsOut += first.stream().mapToInt(visit -> visit.calls.size()).sum();
      assertThat(queues.dueAt()).isEqualTo(1000);
      reply(first.getFirst(), 1024, 1);
      assertThat(send(1)).hasSize(1);
    }
    assertThat(callsOut).isEqualTo(LongWalks.WINDOW_CALLS);

    all.subList(0, walks - 1).forEach(VisitQueues::close);
    assertThat(send(1000)).hasSize(LongWalks.WINDOW_CALLS / 1024);
  }

  @Test
  void nothingWaitsForAVisitThatHadOnlyChecks() {
    queues.addCheck(1, new Visit.Check(0, new SubgoalId(1, 7)), CriticalPath.START);
    assertThat(send(0)).extracting(Sent::checks).containsExactly(1);
    assertThat(queues.isIdle()).isTrue();

    call(1, 1, 1);
    assertThat(send(200)).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"1, 30000", "2, 30000", "3, 3600000", "4, 3600000"})
  void everyCallLeavesOnceWhateverTheRepliesCreditsAndLinks(long seed, long millis) {
    var random = new Random(seed);
    queues = queues(millis, 100);
    older.addAll(List.of(3, 4));
    List<Sent> out = new ArrayList<>();
    List<Integer> numbers = new ArrayList<>();
    for (long now = 0; now < 2000 || !queues.isIdle(); now++) {
      assertThat(now).isLessThan(AUDIT_MILLIS);
      if (now < 2000) {
        call(random.nextInt(NODES), random.nextInt(10) == 0 ? random.nextInt(600) : 1, now);
      }
      congested.clear();
      congested.add(random.nextInt(5));
      for (Sent each : send(now)) {
        IntStream.range(0, each.calls.size()).map(each.calls::number).forEach(numbers::add);
        assertThat(each.id == TABLES).isEqualTo(older.contains(each.node));
        assertThat(each.isLong && out.stream().anyMatch(it -> it.node == each.node)).isFalse();
        out.addAll(each.id == TABLES ? List.of() : List.of(each));
      }
      if (!out.isEmpty()) {
        reply(out.remove(random.nextInt(out.size())), 1 + random.nextInt(500), now);
      }
    }

    assertThat(out).isEmpty();
    assertThat(numbers.stream().sorted().toList())
        .isEqualTo(IntStream.range(0, (int) parts).boxed().toList());
  }

  private VisitQueues queues(long deadline, long narrowUntil) {
    EngineLimits limits = EngineLimits.usual(0);
    LongWalks joint = deadline > limits.longWalkMillis() ? longWalks : null;
    var pace = new VisitQueues.Pace(ORIGIN, true, narrowUntil, deadline, joint, limits);
    return new VisitQueues(this, subgoals, new WalkOutline(), pace);
  }

  private void call(int node, int count, long now) {
    var numbers = new IntArrayList();
    for (int i = 0; i < count; i++) {
      subgoals.number(node, Row.of(Value.of(parts++)), numbers);
    }
    subgoals.finishNumbering(numbers);
    for (int number : numbers) {
      subgoals.advance(number, WalkSubgoals.BOTH, 0, 0);
      queues.add(node, number, CriticalPath.START, now);
    }
  }

  private List<Sent> send(long now) {
    sent.clear();
    while (queues.dueAt() <= now) {
      queues.sendDue(now);
    }
    return new ArrayList<>(sent);
  }

  /** How many calls leave in each. */
  private List<Integer> steps(long now) {
    sent.clear();
    List<Integer> steps = new ArrayList<>();
    while (queues.dueAt() <= now) {
      int before = sent.size();
      queues.sendDue(now);
      steps.add(sent.stream().skip(before).mapToInt(each -> each.calls.size()).sum());
    }
    return steps;
  }

  private void reply(Sent visit, int credit, long now) {
    assertThat(queues.callsOf(visit.node, visit.id)).isSameAs(visit.calls);
    queues.replied(visit.id, credit);
    queues.heardFrom(visit.node, now);
  }

  @Override
  public boolean takesVisits(int node) {
    return !older.contains(node);
  }

  @Override
  public boolean hasGuessesFor(int node) {
    return false;
  }

  @Override
  public boolean isCongested(int node) {
    return congested.contains(node);
  }

  @Override
  public void visit(
      int node,
      int id,
      SentCalls calls,
      List<Visit.Check> checks,
      CriticalPath path,
      boolean isLong) {
    sent.add(new Sent(node, id, calls, checks.size(), isLong));
  }

  @Override
  public void callTables(int node, SentCalls calls, CriticalPath path) {
    assertThat(congested).doesNotContain(node);
    sent.add(new Sent(node, TABLES, calls, 0, false));
  }
}
