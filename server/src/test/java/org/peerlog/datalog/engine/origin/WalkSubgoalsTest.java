package org.peerlog.datalog.engine.origin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.peerlog.datalog.engine.wire.WalkEntry;
import org.peerlog.datalog.fairness.Asker;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.memory.MemoryBudget;
import org.peerlog.datalog.memory.NativeSpillSpace;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;

class WalkSubgoalsTest {
  private static final byte[] SHAPE = {1};

  @Test
  void aNewAttemptTakesUpExactlyWhatIsNotDoneThoughMostOfItIsOnDisk() {
    try (MemoryAccount memory =
        new MemoryBudget(2 << 20, new NativeSpillSpace()).open(new Asker(0, "a"))) {
      var subgoals = new WalkSubgoals(memory);
      assertThat(subgoals.startAttempt(SHAPE)).isTrue();
      Map<Row, Integer> undone = new HashMap<>();
      var group = new EntryGroup();
      for (int part = 0; part < 200_000; part++) {
        byte[] entry =
            WalkEntry.write(
                    new ByteWriter(32),
                    WalkSubgoals.BOTH,
                    part % 400,
                    Row.of(Value.of("part number " + part)))
                .toArray();
        assertThat(group.read(new WalkEntry(entry, entry.length, 1))).isTrue();
        subgoals.number(group);
        int done = part % 4;
        subgoals.advance(group.numbers[0], WalkSubgoals.BOTH, WalkSubgoals.BOTH, done);
        if (done != WalkSubgoals.BOTH) {
          undone.put(new Row(entry, 1, entry.length), WalkSubgoals.BOTH & ~done);
        }
      }
      assertThat(subgoals.hasUntaken()).isFalse();

      assertThat(subgoals.startAttempt(SHAPE)).isTrue();
      Map<Row, Integer> visited = new HashMap<>();
      subgoals.forEachUntaken(
          (subgoal, each) -> visited.put(subgoal.copy(), subgoals.takeForVisit(each)));

      assertThat(visited.equals(undone)).isTrue();
      assertThat(subgoals.hasUntaken()).isFalse();
    }
  }
}
