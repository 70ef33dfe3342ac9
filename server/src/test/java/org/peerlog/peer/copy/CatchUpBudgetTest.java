package org.peerlog.peer.copy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.peerlog.peer.replication.SendWindow;

class CatchUpBudgetTest {
  private final CatchUpBudget budget = new CatchUpBudget();
  private final List<String> woken = new ArrayList<>();

  @Test
  void copiesShareOneWindowAndTakeTurnsSoThatALargeFrameIsNotStarved() {
    SendWindow first = budget.open(() -> woken.add("first"));
    SendWindow large = budget.open(() -> woken.add("large"));
    assertThat(first.tryTake(1)).isTrue();
    assertThat(large.tryTake(2 * CatchUpBudget.BYTES)).isFalse();
    assertThat(first.tryTake(1)).isFalse();

    first.release(1);
    assertThat(woken).containsExactly("large");
    assertThat(large.tryTake(2 * CatchUpBudget.BYTES)).isTrue();
    assertThat(first.tryTake(1)).isFalse();

    large.close();
    assertThat(woken).containsExactly("large", "first");
    assertThat(first.tryTake(1)).isTrue();
  }

  @Test
  void aCatchUpThatHangsLeavesRoomForTheOthers() {
    long frame = 2 << 20;
    SendWindow hanging = budget.open(() -> woken.add("hanging"));
    while (hanging.tryTake(frame)) {
      // Nothing is ever confirmed.
    }
    SendWindow other = budget.open(() -> woken.add("other"));
    for (int i = 0; i < 20; i++) {
      assertThat(other.tryTake(frame)).isTrue();
      other.release(frame);
    }
  }
}
