package org.peerlog.datalog.engine.origin;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.NodeAddress;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.value.Value;

class TwinLoadsTest {
  private static final Directory TWINS = placed(4, id -> List.of(id, id ^ 1));

  @Test
  void onlyATwinIsAvoidedAndNeverTogetherWithTheOtherOrWhileThatIsTroubled() {
    var random = new SplittableRandom(1);
    int avoidedInAll = 0;
    for (int round = 0; round < 300; round++) {
      Directory directory =
          placed(
              40,
              id ->
                  switch (random.nextInt(12)) {
                    case 0 -> List.of(id, (id + random.nextInt(1, 40)) % 40);
                    case 1 -> List.of(id, id ^ 1, id ^ 2);
                    default -> List.of(id, id ^ 1);
                  });
      TwinLoads loads = following(directory);
      for (int now = 1; now < 9000; now += 30) {
        loads.heard(random.nextInt(40), random.nextInt(101), now);
      }
      loads.cameBack(random.nextInt(40), directory, 9000);
      int troubled = random.nextInt(40);

      IntList avoided =
          loads.avoided(round, /* isOverload= */ false, directory, node -> node == troubled, 9000);

      avoidedInAll += avoided.size();
      for (int node : avoided) {
        List<Peer> held = directory.peers().stream().filter(peer -> peer.livesOn(node)).toList();
        int other = held.getFirst().othersThan(node).getFirst();
        assertThat(directory.peers()).filteredOn(peer -> peer.livesOn(other)).isEqualTo(held);
        assertThat(held).noneMatch(Peer::hasThreeCopies);
        assertThat(other == troubled || avoided.contains(other)).isFalse();
      }
    }
    assertThat(avoidedInAll).isGreaterThan(300);
  }

  @Test
  void aQueryKeepsToParityUnlessANodeIsBusyAndItsTwinHasTimeToSpare() {
    assertThat(shareAvoidingFirst(loaded(35, 0), 0)).isZero();
    assertThat(shareAvoidingFirst(loaded(60, 70), 0)).isZero();
    assertThat(shareAvoidingFirst(loaded(100, 95), 0)).isZero();
    assertThat(shareAvoidingFirst(loaded(80, 30), 0)).isBetween(0.85, 0.95);
  }

  @Test
  void inAnOverloadOnlyATwinWithMuchToSpareTakesMore() {
    for (int query = 0; query < 100; query++) {
      assertThat(loaded(100, 75).avoided(query, true, TWINS, _ -> false, 0).size()).isZero();
    }
    assertThat(loaded(100, 30).avoided(1, true, TWINS, _ -> false, 0).size()).isOne();
  }

  @Test
  void aNodeThatIsNotHeardFromIsTriedAgain() {
    assertThat(shareAvoidingFirst(loaded(100, 0), 180_000)).isZero();
  }

  @Test
  void aNodeThatIsBackTakesItsReadsLittleByLittleThoughItIsIdle() {
    TwinLoads loads = loaded(0, 30);
    loads.cameBack(0, TWINS, 0);
    loads.heard(0, 0, 1000);

    assertThat(shareAvoidingFirst(loads, 1000)).isBetween(0.9, 1.0);
    assertThat(shareAvoidingFirst(loads, 25_000)).isBetween(0.2, 0.7);
    assertThat(shareAvoidingFirst(loads, 40_000)).isZero();
  }

  /**
   * Each of 400 origins asks every two seconds on average, and hears only from the twin that it
   * uses. By parity alone, the slow one would have half of the 200 audits a second.
   */
  @ParameterizedTest(name = "they can serve {0} and {1} a second")
  @CsvSource({"30, 300", "70, 210", "125, 125"})
  void originsTogetherKeepBothTwinsShortOfFull(double first, double second) {
    var random = new SplittableRandom(2);
    List<TwinLoads> origins = Stream.generate(() -> following(TWINS)).limit(400).toList();
    double[] millisEach = {1000 / first, 1000 / second};
    double[] backlog = new double[2];
    double[] busy = new double[2];
    double longest = 0;
    for (int now = 0; now < 120_000; now += 5) {
      int origin = random.nextInt(origins.size());
      TwinLoads loads = origins.get(origin);
      int usual = origin % 2;
      int used =
          loads
                  .avoided(random.nextLong(), /* isOverload= */ false, TWINS, _ -> false, now)
                  .contains(usual)
              ? 1 - usual
              : usual;
      backlog[used] += millisEach[used];
      for (int node = 0; node < 2; node++) {
        double worked = Math.min(5, backlog[node]);
        backlog[node] -= worked;
        busy[node] += (worked / 5 - busy[node]) * 5 / 200;
      }
      loads.heard(used, (int) (100 * busy[used]), now);
      longest = now < 30_000 ? 0 : Math.max(longest, Math.max(backlog[0], backlog[1]));
    }

    assertThat(longest).isLessThan(1000);
  }

  /** Until time 0, the first nodes have long had these loads. */
  private static TwinLoads loaded(int... percents) {
    TwinLoads loads = following(TWINS);
    for (int now = -10_000; now <= 0; now += 500) {
      for (int node = 0; node < percents.length; node++) {
        loads.heard(node, percents[node], now);
      }
    }
    return loads;
  }

  private static TwinLoads following(Directory directory) {
    var loads = new TwinLoads();
    assertThat(loads.avoided(0, /* isOverload= */ false, directory, _ -> false, 0).size()).isZero();
    return loads;
  }

  private static double shareAvoidingFirst(TwinLoads loads, long now) {
    return LongStream.range(0, 2000)
            .filter(
                query ->
                    loads
                        .avoided(query, /* isOverload= */ false, TWINS, _ -> false, now)
                        .contains(0))
            .count()
        / 2000.0;
  }

  private static Directory placed(int nodes, IntFunction<List<Integer>> nodesOfPeer) {
    return new Directory(
        1,
        IntStream.range(0, nodes).mapToObj(id -> new NodeAddress(id, "n" + id, "", 0, "")).toList(),
        IntStream.range(0, nodes)
            .mapToObj(id -> Peer.on(id, Value.of("p" + id), nodesOfPeer.apply(id)))
            .toList());
  }
}
