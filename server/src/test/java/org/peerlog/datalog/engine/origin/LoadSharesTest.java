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

class LoadSharesTest {
  private static final Directory TWINS = placed(4, id -> List.of(id, id ^ 1));
  private static final Directory RING = ring(64);

  @Test
  void noNodeIsAvoidedTogetherWithAPartnerOrBesideOneThatIsTroubled() {
    var random = new SplittableRandom(1);
    int avoidedInAll = 0;
    for (int round = 0; round < 300; round++) {
      Directory directory =
          placed(40, id -> List.of(id, id < 20 ? id ^ 1 : 20 + (id + random.nextInt(1, 20)) % 20));
      LoadShares shares = following(directory);
      for (int now = 1; now < 9000; now += 30) {
        shares.heard(random.nextInt(40), random.nextInt(101), now);
      }
      shares.cameBack(random.nextInt(40), 9000);
      int troubled = random.nextInt(40);

      IntList avoided = shares.avoided(round, directory, node -> node == troubled, 9000);

      avoidedInAll += avoided.size();
      for (Peer peer : directory.peers()) {
        assertThat(peer.nodes().stream().filter(n -> n == troubled || avoided.contains((int) n)))
            .hasSizeLessThan(2);
      }
    }
    assertThat(avoidedInAll).isGreaterThan(300);
  }

  @Test
  void aQueryKeepsToParityUnlessANodeIsBusyAndItsPartnersAreLessSo() {
    assertThat(shareAvoiding(0, loaded(TWINS, 35, 0), TWINS, 0)).isZero();
    assertThat(shareAvoiding(0, loaded(TWINS, 100, 100), TWINS, 0)).isZero();
    assertThat(shareAvoiding(0, loaded(TWINS, 90, 30), TWINS, 0)).isBetween(0.9, 0.99);
    assertThat(shareAvoiding(1, loaded(RING, 30, 90, 30), RING, 0)).isBetween(0.8, 0.95);
    assertThat(shareAvoiding(1, loaded(RING, 30, 90, 88), RING, 0)).isZero();
    assertThat(shareAvoiding(1, loaded(RING, 0, 55, 0), RING, 0)).isZero();
  }

  @Test
  void neitherAChainOfAFewNodesNorAPrimaryOfThreeCopiesIsRelieved() {
    Directory few = ring(16);
    Directory threes = placed(64, id -> List.of(id, (id + 1) % 64, (id + 2) % 64));

    assertThat(shareAvoiding(0, loaded(few, 100), few, 0)).isZero();
    assertThat(shareAvoiding(0, loaded(threes, 100), threes, 0)).isZero();
  }

  @Test
  void aNodeThatIsNotHeardFromIsTriedAgain() {
    assertThat(shareAvoiding(0, loaded(TWINS, 100, 0), TWINS, 180_000)).isZero();
  }

  @Test
  void aNodeThatIsBackTakesItsReadsLittleByLittleThoughItIsIdle() {
    LoadShares shares = loaded(TWINS, 0, 30);
    shares.cameBack(0, 0);
    shares.heard(0, 0, 1000);

    assertThat(shareAvoiding(0, shares, TWINS, 1000)).isBetween(0.9, 0.99);
    assertThat(shareAvoiding(0, shares, TWINS, 25_000)).isBetween(0.2, 0.7);
    assertThat(shareAvoiding(0, shares, TWINS, 40_000)).isZero();
  }

  /**
   * Each of 400 origins asks every two seconds on average, and hears only from the twin that it
   * uses. By parity alone, the slow one would have half of the 200 audits a second.
   */
  @ParameterizedTest(name = "they can serve {0} and {1} a second")
  @CsvSource({"30, 300", "70, 210", "125, 125"})
  void originsTogetherKeepBothTwinsShortOfFull(double first, double second) {
    var random = new SplittableRandom(2);
    List<LoadShares> origins = Stream.generate(() -> following(TWINS)).limit(400).toList();
    double[] millisEach = {1000 / first, 1000 / second};
    double[] backlog = new double[2];
    double[] busy = new double[2];
    double longest = 0;
    for (int now = 0; now < 120_000; now += 5) {
      int origin = random.nextInt(origins.size());
      LoadShares shares = origins.get(origin);
      int usual = origin % 2;
      int used =
          shares.avoided(random.nextLong(), TWINS, _ -> false, now).contains(usual)
              ? 1 - usual
              : usual;
      backlog[used] += millisEach[used];
      for (int node = 0; node < 2; node++) {
        double worked = Math.min(5, backlog[node]);
        backlog[node] -= worked;
        busy[node] += (worked / 5 - busy[node]) * 5 / 200;
      }
      shares.heard(used, (int) (100 * busy[used]), now);
      longest = now < 30_000 ? 0 : Math.max(longest, Math.max(backlog[0], backlog[1]));
    }

    assertThat(longest).isLessThan(1000);
  }

  /** Until time 0, the first nodes have long had these loads. */
  private static LoadShares loaded(Directory directory, int... percents) {
    LoadShares shares = following(directory);
    for (int now = -10_000; now <= 0; now += 500) {
      for (int node = 0; node < percents.length; node++) {
        shares.heard(node, percents[node], now);
      }
    }
    return shares;
  }

  private static LoadShares following(Directory directory) {
    var shares = new LoadShares();
    assertThat(shares.avoided(0, directory, _ -> false, 0).size()).isZero();
    return shares;
  }

  private static double shareAvoiding(int node, LoadShares shares, Directory directory, long now) {
    return LongStream.range(0, 2000)
            .filter(query -> shares.avoided(query, directory, _ -> false, now).contains(node))
            .count()
        / 2000.0;
  }

  private static Directory ring(int nodes) {
    return placed(nodes, id -> List.of(id, (id + 1) % nodes));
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
