package org.peerlog.datalog.engine.origin;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.NodeAddress;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.collection.RowSet;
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
  private static final Directory DIRECTORY =
      new Directory(
          1,
          IntStream.range(0, 2).mapToObj(i -> new NodeAddress(i, "n" + i, "", 0, "")).toList(),
          IntStream.range(0, 400).mapToObj(i -> new Peer(i, Value.of("p" + i), 0, 1)).toList());

  @Test
  void aNewAttemptTakesUpExactlyWhatIsNotDoneThoughMostOfItIsOnDisk() {
    try (MemoryAccount memory =
        new MemoryBudget(2 << 20, new NativeSpillSpace()).open(new Asker(0, "a"))) {
      memory.allowPaging();
      var subgoals = new WalkSubgoals(memory);
      var keys = new RowSet(memory);
      assertThat(subgoals.startAttempt(SHAPE, 1, keys, DIRECTORY)).isTrue();
      Map<Row, Integer> undone = new HashMap<>();
      var numbers = new IntArrayList();
      for (int part = 0; part < 200_000; part++) {
        Row binding = Row.of(Value.of("part number " + part));
        byte[] entry =
            WalkEntry.write(new ByteWriter(32), WalkSubgoals.BOTH, part % 400, binding).toArray();
        subgoals.number(part % 400, binding, numbers);
        subgoals.finishNumbering(numbers);
        int done = part % 4;
        subgoals.advance(numbers.getInt(part), WalkSubgoals.BOTH, WalkSubgoals.BOTH, done);
        if (done != WalkSubgoals.BOTH) {
          undone.put(new Row(entry, 1, entry.length), WalkSubgoals.BOTH & ~done);
        }
      }
      assertThat(subgoals.hasUntaken()).isFalse();

      assertThat(subgoals.startAttempt(SHAPE, 1, keys, DIRECTORY)).isTrue();
      Map<Row, Integer> visited = new HashMap<>();
      subgoals.forEachUntaken(
          each -> visited.put(subgoals.subgoal(each).copy(), subgoals.takeForVisit(each)));

      assertThat(visited.equals(undone)).isTrue();
      assertThat(subgoals.hasUntaken()).isFalse();
    }
  }
}
