package org.peerlog.datalog.engine.collection;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.peerlog.datalog.fairness.Asker;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.memory.MemoryBudget;
import org.peerlog.datalog.memory.MemoryLimitException;
import org.peerlog.datalog.memory.NativeSpillSpace;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.RowBlock;
import org.peerlog.datalog.value.Value;

class RowBufferTest {
  private static final int MEMORY_BYTES = 1 << 20;

  /** About 7 MB, with a few that are long and a few that are empty. */
  private static final List<Row> ROWS =
      IntStream.range(0, 500_000)
          .mapToObj(
              n ->
                  n % 1000 == 1
                      ? Row.EMPTY
                      : Row.of(Value.of(n), Value.of("x".repeat(n % 1000 == 0 ? 8000 : 0))))
          .toList();

  @Test
  void rowsThatAClientHasNotReadSpillAndAreTakenInOrder() {
    try (MemoryAccount memory = withDisk()) {
      var buffer = new RowBuffer(memory);
      List<Row> taken = new ArrayList<>();
      for (int n = 0; n < ROWS.size(); n++) {
        buffer.add(ROWS.get(n));
        if (n < 100 && n % 7 == 0) {
          taken.addAll(buffer.take().toList());
        }
      }
      while (!buffer.isEmpty()) {
        taken.addAll(buffer.take().toList());
      }
      assertThat(taken).isEqualTo(ROWS);
    }
  }

  @Test
  void blocksOfRowsSpillAndAreTakenInOrderWithTheirCounts() {
    try (MemoryAccount memory = withDisk()) {
      var buffer = new RowBuffer(memory);
      for (int n = 0; n < ROWS.size(); n += 500) {
        var block = new ByteWriter(0);
        ROWS.subList(n, n + 500).forEach(block::putRow);
        buffer.addAll(new RowBlock(block.array(), block.size(), 500), this);
      }
      List<Row> taken = new ArrayList<>();
      while (!buffer.isEmpty()) {
        RowBlock block = buffer.take();
        assertThat(block.toList()).hasSize(block.count());
        taken.addAll(block.toList());
      }
      assertThat(taken).isEqualTo(ROWS);
    }
  }

  @Test
  void aRowIsFoundAtItsLocationOnTheHeapAndOnDisk() {
    try (MemoryAccount memory = withDisk()) {
      var buffer = new RowBuffer(memory);
      List<Long> locations = ROWS.stream().map(buffer::add).toList();

      assertThat(locations.stream().map(buffer::get).toList()).isEqualTo(ROWS);
    }
  }

  @Test
  void withNoRoomOnDiskTheyMeetTheMemoryLimit() {
    var buffer = new RowBuffer(new MemoryBudget(MEMORY_BYTES).open(new Asker(0, "a")));

    assertThatThrownBy(() -> ROWS.forEach(buffer::add)).isInstanceOf(MemoryLimitException.class);
  }

  private static MemoryAccount withDisk() {
    return new MemoryBudget(MEMORY_BYTES, new NativeSpillSpace()).open(new Asker(0, "a"));
  }
}
