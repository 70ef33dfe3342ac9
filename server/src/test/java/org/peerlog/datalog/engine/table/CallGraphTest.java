package org.peerlog.datalog.engine.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.peerlog.datalog.engine.evaluation.ExpansionCache;
import org.peerlog.datalog.engine.evaluation.Workspace;
import org.peerlog.datalog.fairness.Asker;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.memory.MemoryBudget;
import org.peerlog.datalog.memory.MemoryLimitException;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;

class CallGraphTest {
  private static final int FUEL = 1000;
  private static final long HUB = -1;
  private static final long MATERIAL = -2;

  private final MemoryAccount memory = new MemoryBudget(16 << 20).open(new Asker(0, "tester"));
  private final Agenda agenda =
      new Agenda(new Workspace(new ExpansionCache(0, 0)), memory, () -> 0);
  private final Set<String> found = new HashSet<>();
  private final CallGraph graph =
      new CallGraph(
          agenda,
          memory,
          0,
          true,
          (seed, answer) -> found.add(seed + " " + answer.values()[0]),
          _ -> {});

  @Test
  void thousandsOfSeedsPassThroughAWideHubInLittleMemory() {
    shareTheHub(2000);
    leadFromTheHubToOneMaterial(2000);
    finish();
    assertThat(found).hasSize(2 * 2000);
  }

  /** All seeds have reached the hub, and one late answer makes all of its parts fruitful. */
  @Test
  void aLateAnswerBelowAHubTakesNoMoreThanASlice() {
    shareTheHub(2000);
    long before = agenda.spent();
    leadFromTheHubToOneMaterial(2000);
    assertThat(agenda.spent() - before).isLessThan(FUEL);
  }

  @Test
  void answersAtAHubAreGivenToItsSeedsInSlices() {
    shareTheHub(2000);
    for (int answer = 0; answer < 100; answer++) {
      graph.answer(HUB, Row.of(Value.of(answer)));
    }
    assertThat(found).hasSize(2000);
    while (!agenda.isEmpty()) {
      int before = found.size();
      work(FUEL);
      assertThat(found.size() - before).isLessThan(2 * FUEL);
    }
    assertThat(found).hasSize(101 * 2000);
  }

  @Test
  void aGraphThatIsTooLargeEndsItsQueryAndNotTheNode() {
    shareTheHub(10_000);
    leadFromTheHubToOneMaterial(10_000);
    assertThatThrownBy(this::finish).isInstanceOf(MemoryLimitException.class);
  }

  /** Seeds, edges and answers come in any order, also in the middle of a vertex's turn. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("randomSeeds")
  void eachSeedGetsExactlyTheAnswersThatItReaches(int randomSeed) {
    var random = new Random(randomSeed);
    int vertices = 2 + random.nextInt(40);
    List<int[]> seeds = new ArrayList<>();
    List<int[]> edges = new ArrayList<>();
    List<int[]> answers = new ArrayList<>();
    for (int event = random.nextInt(200); event > 0; event--) {
      int vertex = random.nextInt(vertices);
      int kind = random.nextInt(8);
      if (kind < 4) {
        seeds.add(new int[] {random.nextInt(300), vertex});
        graph.seed(seeds.getLast()[0], vertex);
      } else if (kind < 7) {
        edges.add(new int[] {vertex, random.nextInt(vertices)});
        graph.edge(vertex, edges.getLast()[1]);
      } else {
        answers.add(new int[] {vertex, random.nextInt(30)});
        graph.answer(vertex, Row.of(Value.of(answers.getLast()[1])));
      }
      work(random.nextInt(20));
    }
    finish();

    Set<String> expected = new HashSet<>();
    for (int[] seed : seeds) {
      Set<Integer> reached = reachable(seed[1], edges);
      answers.stream()
          .filter(answer -> reached.contains(answer[0]))
          .forEach(answer -> expected.add(seed[0] + " " + answer[1]));
    }
    assertThat(found).isEqualTo(expected);
  }

  static IntStream randomSeeds() {
    return IntStream.range(0, 200);
  }

  private static Set<Integer> reachable(int start, List<int[]> edges) {
    Set<Integer> reached = new HashSet<>(Set.of(start));
    var next = new ArrayDeque<>(reached);
    while (next.poll() instanceof Integer vertex) {
      edges.stream()
          .filter(edge -> edge[0] == vertex && reached.add(edge[1]))
          .forEach(edge -> next.add(edge[1]));
    }
    return reached;
  }

  private void shareTheHub(int assemblies) {
    graph.answer(HUB, Row.of(Value.of("DE")));
    for (int seed = 0; seed < assemblies; seed++) {
      graph.seed(seed, HUB);
    }
    finish();
  }

  private void leadFromTheHubToOneMaterial(int parts) {
    for (int part = 0; part < parts; part++) {
      graph.edge(HUB, part);
      graph.edge(part, MATERIAL);
    }
    graph.answer(MATERIAL, Row.of(Value.of("US")));
  }

  private void work(int fuel) {
    agenda.refuel(fuel);
    while (agenda.hasFuel() && !agenda.isEmpty()) {
      agenda.runNext();
    }
  }

  private void finish() {
    while (!agenda.isEmpty()) {
      work(FUEL);
    }
  }
}
