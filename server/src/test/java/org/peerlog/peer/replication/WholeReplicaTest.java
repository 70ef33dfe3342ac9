package org.peerlog.peer.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A replica has every write, and so may answer alone. It is cut off at each step of the change
 * after which the primary, node 0, may write without it.
 */
class WholeReplicaTest {
  private static final int STEPS = 40;

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void itAnswersNothingFromThePastOnceAStoppedPrimaryIsBack(int whole) {
    cutOffAtEachStep(
        whole,
        random -> {
          PlacedPeer peer = founded(random, List.of(0, 1, 2));
          peer.act(0, copy -> copy.suspect(3 - whole, true));
          peer.stop(0);
          peer.deliverAll();
          peer.start(0);
          return peer;
        });
  }

  @Test
  void norOnceASecondReplicaIsAdded() {
    cutOffAtEachStep(
        1,
        random -> {
          PlacedPeer peer = founded(random, List.of(0, 1));
          peer.place(List.of(0, 1, 2), false);
          peer.placement().forEach(peer::install);
          return peer;
        });
  }

  private static PlacedPeer founded(SplittableRandom random, List<Integer> placement) {
    var peer = new PlacedPeer(random, 5, placement);
    assertThat(peer.heal()).isTrue();
    assertThat(isWritten(peer)).isTrue();
    return peer;
  }

  private static void cutOffAtEachStep(int whole, Function<SplittableRandom, PlacedPeer> change) {
    int writesWithoutIt = 0;
    for (int seed = 0; seed < 20 * STEPS; seed++) {
      var random = new SplittableRandom(seed);
      PlacedPeer peer = change.apply(random);
      for (int step = 0; step < seed % STEPS; step++) {
        peer.tick(random.nextInt(3));
        peer.links.stream().filter(_ -> random.nextBoolean()).forEach(PlacedPeer.Link::step);
      }
      peer.link(0, whole).isStalled = true;
      peer.pass(5);
      peer.linksOf(whole).forEach(link -> link.isStalled = true);

      if (isWritten(peer)) {
        writesWithoutIt++;
        assertThat(peer.read(whole).getNow(false)).as("it answers, with seed %d", seed).isFalse();
      }
    }
    assertThat(writesWithoutIt).isGreaterThan(STEPS);
  }

  private static boolean isWritten(PlacedPeer peer) {
    var write = peer.write(0, 0);
    peer.pass(5);
    return write.isDone() && !write.isCompletedExceptionally();
  }
}
