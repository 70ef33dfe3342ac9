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
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.datalog.engine.path.PathSettings;
import org.peerlog.datalog.engine.wire.Heights;
import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.engine.wire.Visit;
import org.peerlog.datalog.engine.wire.VisitReply;
import org.peerlog.datalog.engine.wire.WalkShape;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;

/** Real engines on random bills in tiers: what holding calls back saves, and what it can cost. */
class HeldCallsTest {
  private static final int PEERS = 25;
  private static final int TIERS = 7;
  private static final int PARTS_IN_A_TIER = 12;
  private static final int MOST_ROUNDS_BY_HEIGHT = 8;
  private static final String RULES =
      """
      .export source, status.
      .mode status(+, ?).
      source(A, P, M) :- component(A, P, M).
      source(A, P, M) :- component(A, C, S), source@S(C, P, M).
      status(_P, ok).
      """;

  private final Map<Part, List<Part>> bills = new HashMap<>();
  private final Map<Integer, String> rules = new HashMap<>();
  private SplittableRandom random = new SplittableRandom(1);
  private Peers peers = new Peers("");
  private final List<Message> sent = new ArrayList<>();
  private UnaryOperator<byte[]> editHeights = UnaryOperator.identity();

  private record Part(int maker, String name) {
    String peer() {
      return Character.toString('a' + maker);
    }
  }

  private record Cost(int visits, int rounds) {}

  @Test
  void anAuditWithLittleTimeHoldsNothingBack() {
    drawTiers(4);
    Part subject = addALongChainBelowManyForks();
    start();
    Cost usual = audit(subject);

    startWithHeights();
    var _ = audit(subject);
    var _ = audit(subject);
    peers.deadline = Duration.ofSeconds(2);
    assertThat(audit(subject)).isEqualTo(usual);
  }

  @ParameterizedTest
  @ValueSource(longs = {11, 12, 13})
  void faultsWhileCallsAreHeldCostNoRow(long seed) {
    drawTiers(seed);
    startWithHeights();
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

  @ParameterizedTest
  @ValueSource(longs = {21, 22, 23})
  void eachBuyerIsTaughtTheTrueHeightsOfWhatItBuysOnce(long seed) {
    drawTiers(seed);
    startWithHeights();
    var _ = audit(top(0));
    var _ = audit(top(0));
    assertThat(lessonsSent()).isPositive();

    for (Part part : below(top(0))) {
      for (Part line : bills.getOrDefault(part, List.of())) {
        assertThat(taughtHeight(part, line))
            .isEqualTo(line.maker == part.maker ? -1 : trueHeight(line));
      }
    }
    var _ = audit(top(0));
    var _ = audit(top(0));
    assertThat(lessonsSent()).isZero();
  }

  @ParameterizedTest
  @ValueSource(longs = {31, 32, 33})
  void heightsSaveAnOriginVisitsInItsFirstAuditAndCostNoRound(long seed) {
    drawTiers(seed);
    startWithHeights();
    Cost untaught = audit(top(0));
    var _ = audit(top(0));
    peers.restartUnnoticed(0);

    Cost taught = audit(top(0));
    assertThat(taught.visits).isLessThan(untaught.visits * 9 / 10);
    assertThat(taught.rounds).isLessThanOrEqualTo(untaught.rounds);
  }

  @ParameterizedTest
  @ValueSource(longs = {41, 42, 43})
  void falseHeightsCostOnlyAFewRounds(long seed) {
    drawTiers(seed);
    Part subject = addALongChainBelowManyForks();
    startWithHeights();
    int usual = audit(subject).rounds;
    int most = 0;
    for (int turn = 0; turn < 30; turn++) {
      boolean isReversed = turn % 2 == 0;
      editHeights =
          told -> {
            var lies = new byte[isReversed ? told.length : random.nextInt(2 * told.length + 2)];
            random.nextBytes(lies);
            for (int i = 0; isReversed && i < lies.length; i++) {
              lies[i] = (byte) (12 - told[i]);
            }
            return lies;
          };
      most = Math.max(most, audit(subject).rounds);
    }
    assertThat(most).isBetween(usual + 1, usual + MOST_ROUNDS_BY_HEIGHT);
  }

  @Test
  void theChecksOfALoopWaitTooAndTheLoopStillTakesNoRoundsOfItsOwn() {
    drawTiers(7);
    startWithHeights();
    int withoutLoop = audit(top(0)).rounds;
    for (int maker = 1; maker < PEERS; maker++) {
      bills.put(new Part(maker, "scrap"), List.of(new Part(maker % (PEERS - 1) + 1, "scrap")));
    }
    var subject = new Part(0, "top");
    bills.put(subject, List.of(top(0), new Part(2, "scrap")));
    startWithHeights();
    assertThat(audit(subject).rounds).isGreaterThanOrEqualTo(PEERS - 1);
    peers.pass(5000);
    var _ = audit(subject);
    long atOnce = visitsWithOnlyChecks();
    var _ = audit(subject);

    assertThat(audit(subject).rounds).isLessThanOrEqualTo(withoutLoop + 1);
    assertThat(visitsWithOnlyChecks()).isLessThan(atOnce);
  }

  @Test
  void aHeightOwesNothingToAPeerThatExportsOnlyToSome() {
    var subject = new Part(0, "top");
    List<Part> chain = IntStream.rangeClosed(1, 6).mapToObj(maker -> new Part(maker, "p")).toList();
    bills.put(subject, List.of(chain.getFirst()));
    for (int i = 1; i < chain.size(); i++) {
      bills.put(chain.get(i - 1), List.of(chain.get(i)));
    }
    drawTiers(5);
    rules.put(
        3, RULES.replace(".export source, status.", ".export source to a, c. .export status."));
    startWithHeights();
    for (int turn = 0; turn < 4; turn++) {
      var _ = audit(subject);
    }

    assertThat(trueHeight(chain.get(1))).isEqualTo(4);
    assertThat(taughtHeight(chain.get(0), chain.get(1))).isBetween(0, 1);
  }

  @Test
  void aWalkThatAsksACertifierHoldsAndTeachesNothing() {
    drawTiers(8);
    for (int maker = 1; maker < PEERS - 1; maker += 2) {
      rules.put(maker, RULES.replace("status(_P, ok).", "status(P, ok) :- approved@y(P)."));
    }
    rules.put(PEERS - 1, RULES + ".export approved. .mode approved(+). approved(_P).\n");
    startWithHeights();
    var _ = peers.withSeals();
    var _ = audit(top(0));
    var _ = audit(top(0));

    assertThat(sent)
        .anyMatch(each -> each instanceof Visit visit && !visit.consults().asks().isEmpty());
    assertThat(lessonsSent()).isZero();
  }

  @Test
  void aNodeOfTheLastReleaseIsNeitherAskedNorTaught() {
    drawTiers(6);
    startWithHeights();
    var _ = audit(top(0));
    var _ = peers.speaking(Heights.FIRST_WIRE_VERSION - 1);
    var _ = audit(top(0));

    assertThat(sent)
        .noneMatch(each -> each instanceof Visit visit && visit.lessons() != null)
        .anyMatch(Visit.class::isInstance);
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
  private Part addALongChainBelowManyForks() {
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
    Arrays.setAll(programs, maker -> new StringBuilder(rules.getOrDefault(maker, RULES)));
    bills.forEach(
        (part, bill) ->
            bill.forEach(
                line ->
                    programs[part.maker].append(
                        "component(%s, %s, %s).%n".formatted(part.name, line.name, line.peer()))));
    peers = new Peers(Arrays.stream(programs).map(String::valueOf).toArray(String[]::new));
    peers.tamper(
        message -> {
          sent.add(message);
          return message instanceof VisitReply reply ? withEditedHeights(reply) : message;
        });
  }

  private void startWithHeights() {
    start();
    var _ = peers.withPaths(PathSettings.of(16 << 20, PathSettings.USUAL_DEEP));
  }

  private VisitReply withEditedHeights(VisitReply reply) {
    return new VisitReply(
        reply.query(),
        reply.attempt(),
        reply.visit(),
        reply.criticalPath(),
        reply.credit(),
        reply.peers(),
        reply.failures(),
        reply.messages(),
        reply.records(),
        reply.paths(),
        reply.confirmations(),
        reply.consults(),
        editHeights.apply(reply.heights()));
  }

  private long visitsWithOnlyChecks() {
    return sent.stream()
        .filter(each -> each instanceof Visit visit && visit.calls().length == 0)
        .count();
  }

  private long lessonsSent() {
    return sent.stream()
        .mapToLong(
            each ->
                each instanceof Visit visit && visit.lessons() instanceof int[] all
                    ? all.length
                    : 0)
        .sum();
  }

  /** As the buyer's node has been taught it, or -1. */
  private int taughtHeight(Part buyer, Part bought) {
    Visit any =
        sent.stream()
            .filter(Visit.class::isInstance)
            .map(Visit.class::cast)
            .findFirst()
            .orElseThrow();
    long seed = Heights.seedOf(WalkShape.decode(any.shape()).goal());
    int key = Heights.keyOf(seed, bought.maker, Row.of(Value.of(bought.name)));
    return Heights.heightOf(peers.hints(2 * buyer.maker).heights().codeOf(key));
  }

  /** How often the longest chain below it goes from one maker to another. */
  private int trueHeight(Part part) {
    return bills.getOrDefault(part, List.of()).stream()
        .mapToInt(line -> trueHeight(line) + (line.maker == part.maker ? 0 : 1))
        .max()
        .orElse(0);
  }

  private Set<Part> below(Part subject) {
    Set<Part> reached = new HashSet<>();
    for (var due = new ArrayDeque<>(List.of(subject)); !due.isEmpty(); ) {
      bills.getOrDefault(due.remove(), List.of()).stream().filter(reached::add).forEach(due::add);
    }
    return reached;
  }

  /** On other subjects than the first six. */
  private void train() {
    for (int turn = 0; turn < 18; turn++) {
      var _ = audit(top(6 + turn % 6));
    }
  }

  private Peers.Answer ask(Part subject) {
    return peers.start(
        "?- source(%s, P, M), status@M(P, S).".formatted(subject.name), false, false);
  }

  /** Frames move only once all the engines are idle, so each round takes two steps. */
  private Cost audit(Part subject) {
    sent.clear();
    int steps = 0;
    Peers.Answer answer = ask(subject);
    for (; !answer.isOver(); steps++) {
      peers.hold((_, _) -> true);
      peers.pass(4);
      peers.release();
      peers.deliver();
    }
    check(subject, answer);
    return new Cost((int) sent.stream().filter(Visit.class::isInstance).count(), steps / 2);
  }

  private void check(Part subject, Peers.Answer answer) {
    List<String> expected = new ArrayList<>();
    below(subject).forEach(part -> expected.add("%s %s ok".formatted(part.name, part.peer())));
    assertThat(answer.verdict().isComplete()).isTrue();
    assertThat(answer.rows()).containsExactlyInAnyOrderElementsOf(expected);
  }
}
