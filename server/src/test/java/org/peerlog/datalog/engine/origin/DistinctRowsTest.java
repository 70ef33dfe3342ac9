package org.peerlog.datalog.engine.origin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.peerlog.datalog.fairness.Asker;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.memory.MemoryBudget;
import org.peerlog.datalog.memory.NativeSpillSpace;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;

class DistinctRowsTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void passesEachRowOnceThoughTheyTakeManyTimesItsMemory() {
    try (MemoryAccount memory =
        new MemoryBudget(1 << 20, new NativeSpillSpace()).open(new Asker(0, "a"))) {
      memory.allowPaging();
      var distinct = new DistinctRows(memory);
      Set<Row> seen = new HashSet<>();
      for (int batch = 0; batch < 3000; batch++) {
        boolean hasHugeRows = batch > 1000 && batch % 500 == 0;
        List<Row> rows =
            Stream.generate(() -> row(hasHugeRows)).limit(hasHugeRows ? 5 : 100).toList();
        assertThat(distinct.addAll(rows, false))
            .isEqualTo(rows.stream().filter(seen::add).toList());
      }
      assertThat(seen).hasSizeBetween(100_000, 250_000);
    }
  }

  @Test
  void knowsWhetherAnAttemptHasFoundEachEarlierRowOnTheHeapAndOnDisk() {
    try (MemoryAccount memory =
        new MemoryBudget(1 << 20, new NativeSpillSpace()).open(new Asker(0, "a"))) {
      memory.allowPaging();
      var distinct = new DistinctRows(memory);
      int count = 20_000;
      addAllBut(distinct, count, -1);
      for (int lacking : new int[] {0, 19_999, 100}) {
        distinct.startAttempt();
        addAllBut(distinct, count, lacking);
        count *= 2; // So the tables grow, with rows of both kinds in them.
        addAllBut(distinct, count, lacking);
        assertThat(distinct.areAllOfThisAttempt()).isFalse();
        assertThat(distinct.addAll(List.of(Row.of(Value.of(lacking))), false)).isEmpty();
        assertThat(distinct.areAllOfThisAttempt()).isTrue();
      }
    }
  }

  private static void addAllBut(DistinctRows distinct, int count, int lacking) {
    for (int number = 0; number < count; number++) {
      if (number != lacking) {
        distinct.addAll(List.of(Row.of(Value.of(number))), false);
      }
    }
  }

  private Row row(boolean isHuge) {
    int number = random.nextInt(isHuge ? 4 : 200_000);
    return Row.of(Value.of(number), Value.of("x".repeat(isHuge ? 8 << 10 : number % 40)));
  }
}
