package org.peerlog.datalog.engine.origin;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.NodeAddress;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.value.Value;

class BackloggedNodesTest {
  private static final int NODES = 64;
  private static final Directory RING = ring(NODES);

  private final BackloggedNodes backlogged = new BackloggedNodes();

  @Test
  void aNodeWithABacklogIsAvoidedForAWhile() {
    backlogged.heard(5, 200, RING, 0);
    backlogged.heard(9, 24, RING, 0);

    assertThat(avoided(backlogged, 900)).containsExactly(5);
    assertThat(avoided(backlogged, 3000)).isEmpty();
  }

  @Test
  void ofTwoPartnersOnlyOneThatIsFarFurtherBehindIsAvoided() {
    backlogged.heard(5, 200, RING, 0);
    backlogged.heard(6, 150, RING, 0);
    backlogged.heard(20, 900, RING, 0);
    backlogged.heard(21, 100, RING, 0);

    assertThat(avoided(backlogged, 1)).containsExactly(20);
  }

  @Test
  void anOriginThatHasFoundBothPartnersFullStopsFlippingBetweenThem() {
    backlogged.heard(5, 900, RING, 0);
    backlogged.heard(6, 600, RING, 500);
    backlogged.heard(5, 2000, RING, 20_000);

    assertThat(avoided(backlogged, 20_001)).isEmpty();
  }

  @Test
  void aNodeWhosePartnerHasGivenTroubleIsUsed() {
    backlogged.heard(5, 200, RING, 0);
    IntSet shunned = new IntOpenHashSet(List.of(4));
    backlogged.addAvoided(shunned, NODES, 1);

    assertThat(List.copyOf(shunned)).containsExactly(4);
  }

  @Test
  void inAnOverloadOfAllOnlyTheFewWorstAreAvoided() {
    IntStream.range(0, NODES / 2).forEach(i -> backlogged.heard(2 * i, 100 + i, RING, 0));

    assertThat(avoided(backlogged, 1)).containsExactlyInAnyOrder(56, 58, 60, 62);
  }

  @Test
  void amongAFewNodesNoneIsAvoided() {
    backlogged.heard(5, 2000, ring(16), 0);

    assertThat(avoided(backlogged, 1)).isEmpty();
  }

  /** Each of 200 origins asks every two seconds, and the node can serve 30 audits a second. */
  @Test
  void originsTogetherSendASlowNodeAboutWhatItCanServe() {
    List<BackloggedNodes> origins = Stream.generate(BackloggedNodes::new).limit(200).toList();
    double backlogMillis = 0;
    double longest = 0;
    int served = 0;
    for (int now = 0; now < 180_000; now += 10) {
      BackloggedNodes origin = origins.get(now / 10 % origins.size());
      backlogMillis = Math.max(0, backlogMillis - 10);
      if (avoided(origin, now).isEmpty()) {
        origin.heard(5, (int) backlogMillis, RING, now);
        backlogMillis += 1000.0 / 30;
        served += now >= 120_000 ? 1 : 0;
      }
      longest = now >= 120_000 ? Math.max(longest, backlogMillis) : 0;
    }

    assertThat(served / 60).isBetween(15, 30);
    assertThat(longest).isLessThan(500);
  }

  private static List<Integer> avoided(BackloggedNodes of, long now) {
    IntSet shunned = new IntOpenHashSet();
    of.addAvoided(shunned, NODES, now);
    return List.copyOf(shunned);
  }

  private static Directory ring(int nodes) {
    return new Directory(
        1,
        IntStream.range(0, nodes).mapToObj(id -> new NodeAddress(id, "n" + id, "", 0, "")).toList(),
        IntStream.range(0, nodes)
            .mapToObj(id -> new Peer(id, Value.of("p" + id), id, (id + 1) % nodes))
            .toList());
  }
}
