package org.peerlog.datalog.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.peerlog.datalog.fairness.Asker;

class SharedMemoryTest {
  private static final long COMMON_BYTES = 40 << 20;

  private record Hold(MemoryAccount holder, Object common) {}

  @Test
  void aCommonPartIsChargedOnceForAsLongAsAnyRequestKeepsIt() {
    var budget = new MemoryBudget(1 << 30);
    var random = new SplittableRandom(1);
    List<Object> programs = List.of(new Object(), new Object(), new Object());
    List<Hold> holds = new ArrayList<>();
    for (int step = 0; step < 2000; step++) {
      if (holds.isEmpty() || random.nextBoolean()) {
        var hold = new Hold(budget.open(new Asker(0, "auditor")), programs.get(random.nextInt(3)));
        var replaced = new SharedMemory(0, hold.common, () -> COMMON_BYTES);
        replaced.hold(hold.holder, random.nextInt(100));
        replaced.abandon();
        holds.add(hold);
      } else {
        holds.remove(random.nextInt(holds.size())).holder.close();
      }
      Set<Object> kept = new HashSet<>();
      holds.forEach(hold -> kept.add(hold.common));
      assertThat(budget.heldBytes() / COMMON_BYTES).isEqualTo(kept.size());
    }
    assertThat(budget.revocations()).isZero();
  }
}
