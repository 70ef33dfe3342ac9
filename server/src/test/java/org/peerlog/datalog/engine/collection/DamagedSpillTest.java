package org.peerlog.datalog.engine.collection;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.peerlog.datalog.fairness.Asker;
import org.peerlog.datalog.memory.MemoryBudget;
import org.peerlog.datalog.memory.MemoryLimitException;
import org.peerlog.datalog.memory.NativeSpillSpace;
import org.peerlog.datalog.memory.SpillSpace;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;

class DamagedSpillTest {
  private record Stored(SpillSpace.Extent extent, int length) {}

  @Test
  void aRowThatHasWaitedOnDiskComesBackAsItWasOrNotAtAll() {
    for (int seed = 0; seed < 20; seed++) {
      var random = new SplittableRandom(seed);
      List<Stored> disk = new ArrayList<>();
      var buffer = new RowBuffer(new MemoryBudget(1 << 20, noting(disk)).open(new Asker(0, "a")));
      List<Row> rows = new ArrayList<>();
      List<Long> locations = new ArrayList<>();
      for (int i = 0; i < 2000; i++) {
        rows.add(Row.of(Value.of(i + "x".repeat(random.nextInt(600)))));
        locations.add(buffer.add(rows.getLast()));
      }
      flipOneBit(disk.get(random.nextInt(disk.size())), random);

      int lost = 0;
      for (int i = 0; i < rows.size(); i++) {
        try {
          assertThat(buffer.get(locations.get(i))).isEqualTo(rows.get(i));
        } catch (MemoryLimitException _) {
          lost++;
        }
      }
      assertThat(lost).isBetween(1, 100);
      assertThatThrownBy(() -> buffer.forEach(_ -> {})).isInstanceOf(MemoryLimitException.class);
    }
  }

  private static void flipOneBit(Stored stored, SplittableRandom random) {
    int offset = random.nextInt(stored.length);
    var one = new byte[1];
    stored.extent.read(offset, ByteBuffer.wrap(one));
    one[0] = (byte) (one[0] ^ (1 << random.nextInt(Byte.SIZE)));
    stored.extent.write(offset, ByteBuffer.wrap(one));
  }

  private static SpillSpace noting(List<Stored> disk) {
    SpillSpace.Area area = new NativeSpillSpace().open();
    return () ->
        new SpillSpace.Area() {
          @Override
          public SpillSpace.Extent store(ByteBuffer bytes) {
            int length = bytes.remaining();
            disk.add(new Stored(requireNonNull(area.store(bytes)), length));
            return disk.getLast().extent;
          }

          @Override
          public void close() {}
        };
  }
}
