package org.peerlog.datalog.engine;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.peerlog.datalog.engine.api.Missing;
import org.peerlog.datalog.engine.wire.Message;

/** A failure holds up the negations and aggregates that rest on it, and no others. */
class FailedCallsTest {
  private static final int SEEDS = 150;
  private static final int ITEMS = 5;
  private static final String HOLDERS = "cde";

  private static final String ASKER =
      """
      .export total, bare, start.
      total(K, N) :- start(K, I, S), N = count { X : has@S(I, X) }.
      bare(K) :- start(K, I, S), not has@S(I, _).
      """;

  private static final List<String> WAYS_ON =
      List.of(
          "has(I, X) :- link(I, J, S), has@S(J, X).",
          "has(I, X) :- link(I, J, S), has@S(J, Y), X = Y + 0.",
          "has(I, X) :- via(I, X), X != 99. via(I, X) :- link(I, J, S), has@S(J, X).");

  private static final List<String> WAYS_TO_FAIL =
      List.of(
          "has(I, X) :- broken(I, _), secret@f(I, X).",
          "has(I, X) :- broken(I, _), absent@f(I, X).",
          "has(I, X) :- broken(I, _), has@nobody(I, X).",
          "has(I, X) :- broken(I, _), X = count { Y : secret@f(I, Y) }.",
          "has(I, X) :- broken(I, Zero), X = 1 / Zero.");

  private record Item(char peer, int number) {}

  private record Reach(Set<Integer> marks, boolean fails) {}

  /** Items that link to each other, some with a mark, and some that can't be read in full. */
  private static final class World {
    final Map<Item, List<Item>> links = new HashMap<>();
    final Map<Item, Integer> marks = new HashMap<>();
    final Set<Item> broken = new HashSet<>();
    final List<Item> starts = new ArrayList<>();
    final List<String> rules = new ArrayList<>();

    World(SplittableRandom random) {
      var asker = new StringBuilder(ASKER);
      for (int key = 0; key < 8; key++) {
        Item start = any(random);
        starts.add(start);
        asker.append("start(%d, %d, %c).".formatted(key, start.number, start.peer));
      }
      rules.addAll(List.of("", asker.toString()));
      for (int i = 0; i < HOLDERS.length(); i++) {
        rules.add(holder(HOLDERS.charAt(i), random));
      }
      rules.add("secret(0, 0).");
    }

    private String holder(char peer, SplittableRandom random) {
      var text = new StringBuilder(".export has. has(I, X) :- mark(I, X).");
      text.append("mark(-1, 0). broken(-1, 0). link(-1, -1, c).");
      text.append(WAYS_ON.get(random.nextInt(WAYS_ON.size())));
      text.append(WAYS_TO_FAIL.get(random.nextInt(WAYS_TO_FAIL.size())));
      for (int number = 0; number < ITEMS; number++) {
        var item = new Item(peer, number);
        links.put(item, new ArrayList<>());
        while (random.nextInt(100) < 45) {
          Item next = any(random);
          requireNonNull(links.get(item)).add(next);
          text.append("link(%d, %d, %c).".formatted(number, next.number, next.peer));
        }
        if (random.nextInt(3) == 0) {
          marks.put(item, marks.size());
          text.append("mark(%d, %d).".formatted(number, marks.get(item)));
        }
        if (random.nextInt(5) == 0) {
          broken.add(item);
          text.append("broken(%d, 0).".formatted(number));
        }
      }
      return text.toString();
    }

    private static Item any(SplittableRandom random) {
      return new Item(HOLDERS.charAt(random.nextInt(HOLDERS.length())), random.nextInt(ITEMS));
    }

    Reach from(Item start) {
      Set<Item> seen = new HashSet<>(Set.of(start));
      Set<Integer> found = new HashSet<>();
      for (var due = new ArrayDeque<>(seen); due.poll() instanceof Item item; ) {
        requireNonNull(links.get(item)).stream().filter(seen::add).forEach(due::add);
        if (marks.containsKey(item)) {
          found.add(marks.get(item));
        }
      }
      return new Reach(found, seen.stream().anyMatch(broken::contains));
    }

    /** For each query, the rows that hold whatever the broken items have. */
    Map<String, List<String>> sureRows() {
      List<String> totals = new ArrayList<>();
      List<String> bare = new ArrayList<>();
      List<String> marked = new ArrayList<>();
      for (int key = 0; key < starts.size(); key++) {
        Reach reach = from(starts.get(key));
        if (!reach.fails) {
          totals.add(key + " " + reach.marks.size());
        }
        if (!reach.marks.isEmpty()) {
          marked.add("" + key);
        } else if (!reach.fails) {
          bare.add("" + key);
        }
      }
      return Map.of(
          "?- start@b(K, _I, _S), N = count { X : has@_S(_I, X) }.", totals,
          "?- total@b(K, N).", totals,
          "?- start@b(K, _, _), N = max { T : total@b(K, T) }.", totals,
          "?- bare@b(K).", bare,
          "?- start@b(K, _, _), not bare@b(K).", marked);
    }
  }

  @Test
  void anIncompleteAnswerHasEveryRowThatRestsOnNoFailure() {
    int mixed = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      var random = new SplittableRandom(seed);
      var world = new World(random);
      for (var each : world.sureRows().entrySet()) {
        var peers = new Peers(world.rules.toArray(String[]::new));
        var answer = ask(seed % 3 == 0 ? peers.onSharedNodes() : peers, each.getKey(), seed);
        assertThat(answer.rows())
            .as("seed %d: %s", seed, each.getKey())
            .containsExactlyInAnyOrderElementsOf(each.getValue());
        assertThat(answer.verdict().missing()).noneMatch(Missing::isHeldUp);
        if (world.starts.stream().noneMatch(start -> world.from(start).fails)) {
          assertThat(answer.missing()).isEmpty();
        }
        mixed += answer.missing().isEmpty() || answer.rows().isEmpty() ? 0 : 1;
      }
    }
    assertThat(mixed).isGreaterThan(SEEDS);
  }

  @Test
  void amongNodesThatCannotBeToldNoRowRestsOnAFailure() {
    for (int seed = 0; seed < SEEDS / 5; seed++) {
      var world = new World(new SplittableRandom(seed));
      for (var each : world.sureRows().entrySet()) {
        var peers = new Peers(world.rules.toArray(String[]::new)).withoutVisits();
        var answer = ask(peers, each.getKey(), seed);
        assertThat(answer.rows()).as("seed %d", seed).isSubsetOf(each.getValue());
        assertThat(answer.verdict().missing()).noneMatch(Missing::isHeldUp);
      }
    }
  }

  @Test
  void aMemberThatReportsNoFailureCannotHoldBackARowOfACompleteAnswer() {
    var peers =
        new Peers(
            "",
            ".export total. total(N) :- N = count { X : has@c(X) }.",
            ".export has. has(X) :- has@nobody(X).");
    peers.tamper(
        message -> message instanceof Message.Report report ? withOnlyHeldUp(report) : message);
    var answer = peers.asAuditor("?- total@b(N).");
    assertThat(answer.rows()).isEmpty();
    assertThat(answer.verdict().missing())
        .singleElement()
        .satisfies(missing -> assertThat(missing.detail()).containsPattern("node n[45],"));
  }

  private static Peers.Answer ask(Peers peers, String query, int seed) {
    var order = new SplittableRandom(seed);
    peers.hold((_, _) -> true);
    var answer = peers.start(query, false, false);
    while (!answer.isOver()) {
      peers.pass(1);
      peers.releaseAny(order);
    }
    return answer;
  }

  private static Message.Report withOnlyHeldUp(Message.Report report) {
    return new Message.Report(
        report.query(),
        report.attempt(),
        report.site(),
        report.sequence(),
        report.criticalPath(),
        report.consumed(),
        report.produced(),
        report.waiting(),
        report.peers(),
        report.failures().stream().filter(failure -> failure.missing().isHeldUp()).toList(),
        report.messages(),
        report.bytes(),
        report.batch(),
        report.sealedBatches(),
        report.paths(),
        report.visited(),
        report.rows());
  }
}
