package org.peerlog.datalog.engine.origin;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.datalog.engine.RejoinedRows;
import org.peerlog.datalog.engine.api.AnswerListener;
import org.peerlog.datalog.engine.api.KeyedRows;
import org.peerlog.datalog.engine.api.Verdict;
import org.peerlog.datalog.engine.collection.RowSet;
import org.peerlog.datalog.fairness.Asker;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.memory.MemoryBudget;
import org.peerlog.datalog.memory.NativeSpillSpace;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;

/** The model is three plain sets: all rows, those of the walk, and those of this attempt. */
class SentRowsTest {
  private static final class Listener implements AnswerListener {
    final List<Row> heard = new ArrayList<>();
    @Nullable KeyedRows keyed;

    @Override
    public void rows(List<Row> rows) {
      heard.addAll(rows);
    }

    @Override
    public void verdict(Verdict verdict) {}

    @Override
    public @Nullable KeyedRows keyedRows() {
      return keyed;
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void eachRowPassesOnceInWhateverWaysAndAttemptsItComes(boolean takesKeys) {
    int complete = 0;
    for (int seed = 0; seed < 2000; seed++) {
      complete += run(seed, takesKeys, 60, 3, new MemoryBudget(1 << 24));
    }
    assertThat(complete).isBetween(10_000, 110_000);
  }

  @Test
  void soItDoesThoughTheRowsTakeManyTimesItsMemory() {
    var _ = run(1, false, 200_000, 100_000, new MemoryBudget(1 << 20, new NativeSpillSpace()));
  }

  /** Returns after how many steps the attempt had every row. */
  private static int run(int seed, boolean takesKeys, int steps, int names, MemoryBudget budget) {
    var random = new SplittableRandom(seed);
    try (MemoryAccount memory = budget.open(new Asker(0, "a"))) {
      memory.allowPaging();
      var listener = new Listener();
      listener.keyed = takesKeys ? new RejoinedRows(listener) : null;
      var sent = new SentRows(memory, listener);
      Row kind = seed % 2 == 0 ? Row.EMPTY : Row.of(Value.of(1));
      int walkBegins = random.nextInt(6);
      RowSet keys = null;
      Set<Row> all = new HashSet<>();
      Set<Row> ofWalk = new HashSet<>();
      Set<Row> ofAttempt = new HashSet<>();
      int complete = 0;
      for (int step = 0; step < steps; step++) {
        keys = step >= walkBegins ? sent.keysOfWalk(2, kind) : null;
        if (random.nextInt(steps / 3) == 0) {
          sent.startAttempt();
          ofAttempt.clear();
          if (random.nextBoolean()) {
            sent.forgetWalk();
            ofWalk.clear();
          }
        }
        Row key = Row.of(Value.of("part " + random.nextInt(names)), Value.of("b"));
        Row rest = Row.of(Value.of("x".repeat(random.nextInt(3) * 70)));
        int way = random.nextInt(keys == null ? 2 : 6);
        Row row =
            (way == 0 && kind.length() > 0 ? Row.of(Value.of(2)) : kind).concat(key).concat(rest);
        if (keys == null
            || way < 3
            || !sent.addByKey(RowSet.numberOf(keys.add(0, key)), rest, new IntArrayList())) {
          sent.add(List.of(row), way >= 2);
        }
        all.add(row);
        (way >= 2 ? ofWalk : ofAttempt).add(row);
        if (steps < 1000 || step % 20_000 == 0) {
          boolean hasAll =
              all.stream().allMatch(each -> ofWalk.contains(each) || ofAttempt.contains(each));
          assertThat(sent.areAllOfThisAttempt()).as("seed %d", seed).isEqualTo(hasAll);
          complete += hasAll ? 1 : 0;
        }
      }
      sent.flush();
      assertThat(listener.heard.size()).as("seed %d", seed).isEqualTo(all.size());
      assertThat(new HashSet<>(listener.heard).equals(all)).as("seed %d", seed).isTrue();
      assertThat(sent.count()).isEqualTo(all.size());
      return complete;
    }
  }
}
