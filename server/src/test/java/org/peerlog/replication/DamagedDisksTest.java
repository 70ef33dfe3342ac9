package org.peerlog.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerlog.replication.Pair.latest;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.replication.SimulatedStore.Image;

/** One damaged disk is made good. Where two have lost the same writes, neither copy serves. */
class DamagedDisksTest {
  private final Pair pair = new Pair();

  @BeforeEach
  void writeAndBeginAnotherEpoch() {
    pair.save("a", "b", "c");
    pair.restart(pair.replica, pair.replica.disk());
    pair.settle();
  }

  @Test
  void aPrimaryThatLostEntriesFromBeforeItsEpochTakesThemFromTheReplica() {
    pair.restart(pair.primary, pair.primary.disk().withoutLast(1));
    pair.settle();
    assertThat(latest(pair.primary)).containsExactly("a", "b", "c");
  }

  @Test
  void twoLogsThatLostTheSameEntryDoNotServeUntilASoundDiskComesBack() {
    Image sound = pair.replica.disk();
    pair.restartBoth(pair.primary.disk().withoutLast(1), sound.withoutLast(2));
    assertNeitherServes();
    assertThat(pair.primary.status().reason())
        .contains("reached version 3", "This one goes up to version 2 and the other up to 1");

    pair.restart(pair.replica, sound);
    pair.settle();
    assertThat(latest(pair.primary)).containsExactly("a", "b", "c");
  }

  @ParameterizedTest(name = "at the primary: {0}")
  @ValueSource(booleans = {true, false})
  void anUnreadableStoreBesideAnEmptyDiskDoesNotPassForANewPeer(boolean atPrimary) {
    Image damaged = pair.primary.disk().withoutMetadata().setAside(0);
    pair.restartBoth(atPrimary ? damaged : Image.EMPTY, atPrimary ? Image.EMPTY : damaged);
    assertNeitherServes();
  }

  private void assertNeitherServes() {
    pair.settle();
    assertThat(List.of(pair.primary, pair.replica))
        .allMatch(node -> node.status().state() == CopyState.CONFLICT);
  }
}
