package org.peerlog.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.peerlog.engine.table.DedupSet;
import org.peerlog.memory.MemoryBudget;
import org.peerlog.value.Text;
import org.peerlog.value.Value;

class DedupSetTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void passesExactlyTheRowsThatASetWouldCallNew() {
    var dedupSet = new DedupSet(new MemoryBudget(1L << 30).open(0, "tester"));
    Set<List<Object>> seen = new HashSet<>();
    for (int group = 0; group < 10_000; group++) {
      long expected = 0;
      int count = random.nextInt(DedupSet.MOST_WAITING + 1);
      for (int i = 0; i < count; i++) {
        int kind = random.nextInt(3);
        long tag = random.nextLong(2) << (21 * random.nextInt(4));
        Value[] row = {nearlyBlank(), nearlyBlank()};
        dedupSet.put(kind, tag, row, kind);
        List<Object> identity = new ArrayList<>(List.of(kind, tag));
        identity.addAll(List.of(row).subList(0, kind));
        expected |= seen.add(identity) ? 1L << i : 0;
      }
      assertThat(dedupSet.sift()).isEqualTo(expected);
    }
    assertThat(dedupSet.size()).isEqualTo(seen.size());
  }

  /** Values that differ in their type, their length or one byte, on both sides of every limit. */
  private Value nearlyBlank() {
    if (random.nextInt(8) == 0) {
      return Value.of(random.nextLong(-2, 70));
    }
    var bytes = new byte[random.nextInt(random.nextBoolean() ? 18 : 70)];
    if (bytes.length > 0) {
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt(-1, 2);
    }
    return new Text(bytes);
  }
}
