package org.peerlog.server.node.query;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DisplacementTest {
  private static final long MILLISECOND = 1_000_000;

  private long now;
  private long threadTime;
  private long processTime;
  private final Displacement displacement =
      new Displacement(() -> now, () -> threadTime, () -> processTime);

  @Test
  void timeThatUploadsTakeFromAWorkerIsLoad() {
    turns(1000, /* lost= */ 3, /* usedByOthers= */ 3, true);
    assertThat(displacement.millis()).isBetween(2800L, 3000L);
  }

  @Test
  void workOnOtherCoresIsNot() {
    turns(1000, 0, 3, true);
    assertThat(displacement.millis()).isZero();
  }

  @Test
  void norAreOtherPrograms() {
    turns(1000, 3, 0, true);
    assertThat(displacement.millis()).isZero();
  }

  @Test
  void norIsTimeInWhichTheWorkerHadNothingToDo() {
    turns(1000, 3, 3, false);
    assertThat(displacement.millis()).isZero();
  }

  /** Each has the core for a millisecond. */
  private void turns(int count, long lost, long usedByOthers, boolean hasMoreWork) {
    for (int i = 0; i < count; i++) {
      displacement.beginTurn();
      now += (1 + lost) * MILLISECOND;
      threadTime += MILLISECOND;
      processTime += (1 + usedByOthers) * MILLISECOND;
      displacement.endTurn(hasMoreWork);
    }
  }
}
