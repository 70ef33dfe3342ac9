package org.peerlog.datalog.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.datalog.engine.wire.Visit;

/** Real engines on random bills in tiers: what holding calls back saves, and what it can cost. */
class HeldCallsTest {
  private static final int PEERS = 25;
  private static final int TIERS = 7;
  private static final int PARTS_IN_A_TIER = 12;
  private static final int MOST_HELD_ROUNDS = 4;
  private static final String RULES =
      """
      .export source, status.
      .mode status(+, ?).
      source(A, P, M) :- component(A, P, M).
      source(A, P, M) :- component(A, C, S), source@S(C, P, M).
      status(_P, ok).
      """;

  private final Map<Part, List<Part>> bills = new HashMap<>();
  private SplittableRandom random = new SplittableRandom(1);
  private Peers peers = new Peers("");
  private int visits;

  private record Part(int maker, String name) {
    String peer() {
      return Character.toString('a' + maker);
    }
  }

  private record Cost(int visits, int rounds) {
    Cost plus(Cost other) {
      return new Cost(visits + other.visits, rounds + other.rounds);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void anOriginThatHasSeenSuchBillsMakesFewerVisitsInAsManyRounds(long seed) {
    drawTiers(seed);
    Cost untrained = new Cost(0, 0);
    for (int subject = 0; subject < 6; subject++) {
      start();
      untrained = untrained.plus(audit(top(subject)));
    }

    start();
    train();
    Cost trained = new Cost(0, 0);
    for (int subject = 0; subject < 6; subject++) {
      trained = trained.plus(audit(top(subject)));
    }
    assertThat(trained.visits).isLessThan(untrained.visits * 95 / 100);
    assertThat(trained.rounds).isLessThanOrEqualTo(untrained.rounds + 1);
  }

  @Test
  void aBillThatBeliesAllItHasSeenLosesOnlyAFewRounds() {
    Part subject = drawWithALongChainBelowManyForks();
    start();
    int usual = audit(subject).rounds;

    start();
    train();
    assertThat(audit(subject).rounds).isBetween(usual + 1, usual + MOST_HELD_ROUNDS);
  }

  @Test
  void anAuditWithLittleTimeHoldsNothingBack() {
    Part subject = drawWithALongChainBelowManyForks();
    start();
    Cost usual = audit(subject);

    start();
    train();
    peers.deadline = Duration.ofSeconds(2);
    assertThat(audit(subject)).isEqualTo(usual);
  }

  @ParameterizedTest
  @ValueSource(longs = {11, 12, 13})
  void faultsWhileCallsAreHeldCostNoRow(long seed) {
    drawTiers(seed);
    start();
    train();
    for (int turn = 0; turn < 30; turn++) {
      Part subject = top(random.nextInt(PARTS_IN_A_TIER));
      Peers.Answer answer = ask(subject);
      peers.pass(random.nextInt(12));
      int node = 2 * random.nextInt(1, PEERS);
      if (random.nextBoolean()) {
        peers.restart(node);
      } else {
        peers.hold((from, to) -> from == node || to == node);
        peers.pass(random.nextInt(300));
        peers.release();
      }
      check(subject, peers.finish(answer));
    }
  }

  private void drawTiers(long seed) {
    random = new SplittableRandom(seed);
    for (int maker = 0; maker < PEERS; maker++) {
      for (int tier = 1; tier < TIERS; tier++) {
        for (int index = 0; index < PARTS_IN_A_TIER; index++) {
          Set<Part> bill = new HashSet<>();
          for (int line = random.nextInt(2, 5); line > 0; line--) {
            int supplier = random.nextBoolean() ? maker : random.nextInt(1, PEERS);
            bill.add(part(supplier, tier - 1, random.nextInt(PARTS_IN_A_TIER)));
          }
          bills.put(part(maker, tier, index), List.copyOf(bill));
        }
      }
    }
  }

  /** The chain is where short ones usually are, and other calls keep the rounds going. */
  private Part drawWithALongChainBelowManyForks() {
    drawTiers(4);
    var subject = new Part(0, "odd");
    Part last = new Part(0, "fork0");
    bills.put(subject, List.of(top(0), last));
    for (int fork = 1; fork <= 5; fork++) {
      Part next = new Part(0, "fork" + fork);
      bills.put(last, List.of(next, part(0, 0, fork)));
      last = next;
    }
    for (int link = 1; link <= 10; link++) {
      Part next = new Part(PEERS - link, "link");
      bills.put(last, List.of(next));
      last = next;
    }
    return subject;
  }

  private static Part part(int maker, int tier, int index) {
    return new Part(maker, "t%d_%d".formatted(tier, index));
  }

  private static Part top(int index) {
    return part(0, TIERS - 1, index);
  }

  /** With engines that have learnt nothing. */
  private void start() {
    var programs = new StringBuilder[PEERS];
    Arrays.setAll(programs, _ -> new StringBuilder(RULES));
    bills.forEach(
        (part, bill) ->
            bill.forEach(
                line ->
                    programs[part.maker].append(
                        "component(%s, %s, %s).%n".formatted(part.name, line.name, line.peer()))));
    peers = new Peers(Arrays.stream(programs).map(String::valueOf).toArray(String[]::new));
    peers.tamper(
        message -> {
          visits += message instanceof Visit ? 1 : 0;
          return message;
        });
  }

  /** On other subjects than the first six. */
  private void train() {
    for (int turn = 0; turn < 18; turn++) {
      var _ = audit(top(6 + turn % 6));
    }
  }

  private Peers.Answer ask(Part subject) {
    return peers.start("?- source(%s, P, M), status@M(P, S).".formatted(subject.name), false, false);
  }

  /** Frames move only once all the engines are idle, so each round takes two steps. */
  private Cost audit(Part subject) {
    visits = 0;
    int steps = 0;
    Peers.Answer answer = ask(subject);
    for (; !answer.isOver(); steps++) {
      peers.hold((_, _) -> true);
      peers.pass(4);
      peers.release();
      peers.deliver();
    }
    check(subject, answer);
    return new Cost(visits, steps / 2);
  }

  private void check(Part subject, Peers.Answer answer) {
    Set<Part> reached = new HashSet<>();
    for (var due = new ArrayDeque<>(List.of(subject)); !due.isEmpty(); ) {
      bills.getOrDefault(due.remove(), List.of()).stream().filter(reached::add).forEach(due::add);
    }
    List<String> expected = new ArrayList<>();
    reached.forEach(part -> expected.add("%s %s ok".formatted(part.name, part.peer())));
    assertThat(answer.verdict().isComplete()).isTrue();
    assertThat(answer.rows()).containsExactlyInAnyOrderElementsOf(expected);
  }
}
