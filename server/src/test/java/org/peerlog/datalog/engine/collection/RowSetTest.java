package org.peerlog.datalog.engine.collection;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.peerlog.datalog.fairness.Asker;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.memory.MemoryBudget;
import org.peerlog.datalog.memory.MemoryLimitException;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Text;
import org.peerlog.datalog.value.Value;

class RowSetTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void numbersExactlyTheRowsThatASetWouldCallNew() {
    var set = new RowSet(new MemoryBudget(1L << 30).open(new Asker(0, "tester")));
    Map<List<Object>, Integer> seen = new HashMap<>();
    for (int i = 0; i < 300_000; i++) {
      int width = random.nextInt(3);
      long tag = random.nextLong(2) << (2 + 20 * random.nextInt(4)) | width;
      Value[] values = Arrays.copyOf(new Value[] {nearlyBlank(), nearlyBlank()}, width);
      if (width > 0 && i % 1000 == 0) {
        values[0] = Value.of("larger than a chunk".repeat(4000 + random.nextInt(3)));
      }
      Row row = Row.of(values);
      Integer known = seen.putIfAbsent(List.of(tag, List.of(values)), seen.size());
      assertThat(set.find(tag, row)).isEqualTo(known == null ? -1 : known);
      int added = set.add(tag, row);
      assertThat(added).isEqualTo(known == null ? seen.size() - 1 : ~known);
      assertThat(set.row(RowSet.numberOf(added)).values()).isEqualTo(values);
    }
    assertThat(set.size()).isEqualTo(seen.size());
  }

  /** Rows end on both sides of a page's end, and memory runs out now and then. */
  @Test
  void keepsEachRowThatItHasTakenWhateverItsLength() {
    var budget = new MemoryBudget(1L << 30);
    MemoryAccount memory = budget.open(new Asker(0, "tester"));
    var set = new RowSet(memory);
    List<Row> rows = new ArrayList<>();
    Map<List<Object>, Integer> indexed = new HashMap<>();
    int refused = 0;
    for (int i = 0; i < 60_000; i++) {
      var bytes = new byte[i / 100 % 4 == 0 ? random.nextInt(8175, 8200) : random.nextInt(4)];
      random.nextBytes(bytes);
      Row row = new Row(bytes, 0, bytes.length);
      long tag = bytes.length == 8191 ? 0 : bytes.length; // Rows of one tag must be of one width.
      tag = bytes.length == 0 ? -1 : tag;
      long crowding = random.nextInt(5) == 0 ? budget.limitBytes() - memory.reservedBytes() : 0;
      memory.reserve(crowding);
      try {
        if (random.nextBoolean()) {
          assertThat(set.addUnindexed(row)).isEqualTo(rows.size());
          rows.add(row);
        } else if (indexed.get(List.of(tag, row)) instanceof Integer known) {
          assertThat(set.add(tag, row)).isEqualTo(~known);
        } else {
          assertThat(set.add(tag, row)).isEqualTo(rows.size());
          indexed.put(List.of(tag, row), rows.size());
          rows.add(row);
        }
      } catch (MemoryLimitException _) {
        refused++;
      }
      memory.release(crowding);
    }
    assertThat(refused).isPositive();
    assertThat(IntStream.range(0, set.size()).mapToObj(set::row).toList().equals(rows)).isTrue();
    indexed.forEach(
        (key, number) ->
            assertThat(set.find((long) key.getFirst(), (Row) key.getLast())).isEqualTo(number));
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
