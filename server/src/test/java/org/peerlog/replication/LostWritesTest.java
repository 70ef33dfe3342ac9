package org.peerlog.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerlog.replication.Pair.latest;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.replication.SimulatedStore.Image;

/** Two copies whose nodes remember a write that neither store has. */
class LostWritesTest {
  private final Pair pair = new Pair();

  @ParameterizedTest(name = "the primary''s disk is {0}, the replica''s {1}; {2} forgot")
  @CsvSource({
    "old, empty, primary", "old, empty, replica",
    "empty, old, primary", "empty, old, replica",
    "old, old, primary", "backup, empty, replica"
  })
  void aRestoreServesAndReportsItsLossUntilTheOwnerSigns(
      String primarys, String replicas, String forgetful) {
    pair.save("kept");
    Image old = pair.primary.disk();
    pair.save("lost");
    (forgetful.equals("primary") ? pair.primary : pair.replica).reached = Reached.NOTHING;
    pair.restartBoth(disk(primarys, old), disk(replicas, old));
    assertReportsLoss("had reached version 2", "--go-on-from 1-");
    pair.save("new");
    pair.restartBoth(pair.primary.disk(), pair.replica.disk());
    assertReportsLoss("had reached version 2");

    pair.signToGoOn();
    assertNoLoss();
    assertThat(latest(pair.replica)).containsExactly("kept", "new");
  }

  @ParameterizedTest(name = "the primary was damaged: {0}")
  @ValueSource(booleans = {true, false})
  void anOldDiskDoesNotServeBesideACopyThatDamageHasEmptied(boolean atPrimary) {
    pair.save("first");
    Image old = pair.primary.disk();
    pair.save("second");
    Image right = pair.replica.disk();
    Image unreadable = Image.EMPTY.setAside(0);
    pair.restartBoth(atPrimary ? unreadable : old, atPrimary ? old : unreadable);
    pair.settle();
    assertThat(List.of(pair.primary, pair.replica)).noneMatch(node -> node.status().serving());
    assertThat(pair.primary.status().reason()).contains("had reached version 2");

    pair.restart(atPrimary ? pair.replica : pair.primary, right);
    pair.settle();
    assertThat(latest(pair.primary)).containsExactly("first", "second");
    assertNoLoss();
  }

  @ParameterizedTest(name = "at the primary: {0}")
  @ValueSource(booleans = {true, false})
  void oneLostDiskIsRebuiltWithNoSignatureThoughBothNodesRestart(boolean atPrimary) {
    pair.save("first", "second");
    pair.restartBoth(
        atPrimary ? Image.EMPTY : pair.primary.disk(),
        atPrimary ? pair.replica.disk() : Image.EMPTY);
    pair.settle();
    pair.save("third");
    assertThat(latest(pair.replica)).containsExactly("first", "second", "third");
    assertNoLoss();
  }

  @Test
  void aSignatureDoesNotGiveUpWritesThatCameAfterIt() {
    pair.save("kept");
    pair.signToGoOn();
    Image old = pair.primary.disk();
    pair.save("later");
    pair.restartBoth(old, Image.EMPTY);
    assertReportsLoss("had reached version 2");
  }

  @Test
  void anOperatorsChoiceOfHistoryIsFinalOnceThatIsWrittenTo() {
    pair.save("one", "two");
    Image real = pair.primary.disk();
    pair.beginAfresh("rival");
    Image rival = pair.replica.disk();
    pair.restart(pair.primary, real);
    pair.settle();
    assertThat(pair.primary.status().state()).isEqualTo(CopyState.CONFLICT);

    pair.restartBoth(Image.EMPTY, rival);
    pair.settle();
    pair.restartBoth(real, Image.EMPTY);
    pair.settle();
    pair.save("three");
    assertNoLoss();
    pair.restartBoth(Image.EMPTY, rival);
    assertReportsLoss("had reached version 3");
  }

  private void assertReportsLoss(String... words) {
    pair.settle();
    for (SimulatedNode node : List.of(pair.primary, pair.replica)) {
      assertThat(node.status().serving()).isTrue();
      assertThat(node.status().lostWrites()).contains(words);
    }
  }

  private void assertNoLoss() {
    assertThat(List.of(pair.primary, pair.replica))
        .allMatch(node -> node.status().lostWrites().isEmpty());
  }

  private static Image disk(String kind, Image old) {
    return switch (kind) {
      case "old" -> old;
      case "backup" -> old.asBackup();
      default -> Image.EMPTY;
    };
  }
}
