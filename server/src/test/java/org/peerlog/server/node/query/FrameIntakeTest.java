package org.peerlog.server.node.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FrameIntakeTest {
  @Test
  void aFloodFromOneNodeKeepsItsOrderAndDoesNotHoldUpAnother() {
    List<Integer> taken = new ArrayList<>();
    var intake = new FrameIntake<Integer>(() -> taken.size() * FrameIntake.ROUND_NANOS / 10);
    IntStream.range(0, 1000).forEach(n -> intake.add(1, n));
    intake.add(2, -1);

    intake.takeRound(0, true, taken::add);
    assertThat(taken).hasSize(11).endsWith(-1);

    while (!intake.isEmpty()) {
      intake.takeRound(0, true, taken::add);
    }
    assertThat(taken).filteredOn(n -> n >= 0).hasSize(1000).isSorted();
  }

  @Test
  void afterALongRoundAFewFramesAllGetTheirTurnButAFloodGainsNothing() {
    List<Integer> taken = new ArrayList<>();
    var intake = new FrameIntake<Integer>(() -> taken.size() * FrameIntake.ROUND_NANOS);
    IntStream.range(0, 1000).forEach(n -> intake.add(1, n));
    intake.takeRound(Long.MAX_VALUE, true, taken::add);
    assertThat(taken).hasSize(100);

    IntStream.range(0, 20).forEach(_ -> intake.add(2, -1));
    intake.takeRound(50 * FrameIntake.ROUND_NANOS, true, taken::add);
    assertThat(taken).hasSize(121).filteredOn(n -> n < 0).hasSize(20);
  }

  @Test
  void withNoTimeToSpareAFloodHasAFifthOfTheWorker() {
    List<Integer> taken = new ArrayList<>();
    long[] otherMillis = {0};
    var intake =
        new FrameIntake<Integer>(() -> (taken.size() + otherMillis[0]) * FrameIntake.ROUND_NANOS);
    IntStream.range(0, 10_000).forEach(n -> intake.add(1, n));
    for (; otherMillis[0] < 4000; otherMillis[0]++) {
      intake.takeRound(0, /* hasSpareTime= */ false, taken::add);
    }
    assertThat(taken).as("its first credit, and a fifth").hasSizeBetween(1090, 1110);
  }
}
