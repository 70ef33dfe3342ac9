package org.peerlog.datalog.engine.collection;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.datalog.fairness.Asker;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.memory.MemoryBudget;
import org.peerlog.datalog.memory.MemoryLimitException;
import org.peerlog.datalog.memory.SpillSpace;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;

/** Collections that are several times as large as their node's memory. */
class PagingTest {
  private static final int LENGTH = 300_000;

  private final Disk disk = new Disk();
  private final MemoryBudget budget = new MemoryBudget(2 << 20, disk);
  private final MemoryAccount memory = budget.open(new Asker(0, "tester"));

  PagingTest() {
    memory.allowPaging();
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(ints = {1, 2})
  void arraysThatEvictEachOtherHoldWhatPlainOnesDo(int seed) {
    var random = new SplittableRandom(seed);
    var longs = new Longs(memory);
    var ints = new Ints(memory, LENGTH / 100);
    var bytes = new Bytes(memory);
    var model = new long[LENGTH];
    for (int step = 1; step < LENGTH; step++) {
      int index = random.nextInt(4) == 0 ? random.nextInt(LENGTH) : random.nextInt(step);
      if (random.nextBoolean()) {
        model[index] = random.nextLong();
        longs.set(index, model[index]);
        ints.set(index, (int) model[index]);
        bytes.set(index, (byte) model[index]);
      }
      assertThat(longs.get(index)).isEqualTo(model[index]);
      assertThat(ints.get(index)).isEqualTo((int) model[index]);
      assertThat(bytes.get(index)).isEqualTo((byte) model[index]);
    }
    assertThat(disk.extents).isNotEmpty();
    longs.discard();
    ints.discard();
    bytes.discard();
    assertThat(memory.reservedBytes()).isZero();
  }

  @Test
  void aSetStaysExactAndItsViewsStayValid() {
    var random = new SplittableRandom(1);
    var set = new RowSet(memory);
    Map<Integer, Integer> numbers = new HashMap<>();
    Map<Integer, Row> views = new HashMap<>();
    for (int step = 0; step < LENGTH; step++) {
      int key = random.nextInt(LENGTH / 2);
      Integer known = numbers.putIfAbsent(key, numbers.size());
      int added = set.add(0, row(key));
      assertThat(added).isEqualTo(known == null ? numbers.size() - 1 : ~known);
      if (key % 100 == 1) {
        views.put(key, set.row(RowSet.numberOf(added)));
      }
    }
    numbers.forEach((key, number) -> assertThat(set.row(number)).isEqualTo(row(key)));
    views.forEach((key, view) -> assertThat(view).isEqualTo(row(key)));
  }

  @Test
  void whatFitsInMemoryNeverTouchesTheDisk() {
    fill(new Longs(memory), 50_000);
    assertThat(disk.extents).isEmpty();
  }

  @Test
  void pagesLeaveWhenOthersNeedTheMemory() {
    var longs = new Longs(memory);
    fill(longs, LENGTH);
    long alone = memory.reservedBytes();
    budget.open(new Asker(1, "other")).reserve(budget.limitBytes() / 2);
    fill(longs, LENGTH);
    assertThat(memory.reservedBytes()).isLessThan(alone / 3);
  }

  @Test
  void pagesAloneNeverMakeMemoryShortForOthers() {
    MemoryAccount other = budget.open(new Asker(1, "other"));
    other.reserve(budget.limitBytes() / 4);
    var longs = new Longs(memory);
    for (int index = 0; index < LENGTH; index++) {
      longs.set(index, index);
      assertThat(other.isMemoryShort()).isFalse();
    }
  }

  /** A name of a part and its maker's take 18 bytes, and a walk meets them again in any order. */
  @Test
  void aSetIsNotReadFromDiskWhileTwiceItsRowsBytesFit() {
    var random = new SplittableRandom(1);
    var large = new MemoryBudget(64 << 20, disk);
    MemoryAccount account = large.open(new Asker(0, "tester"));
    account.allowPaging();
    var set = new RowSet(account);
    for (int number = 0; number < 0.4 * large.limitBytes() / (2 * 18); number++) {
      assertThat(set.add(0, part(number))).isEqualTo(number);
      int earlier = random.nextInt(number + 1);
      assertThat(set.find(0, part(earlier))).isEqualTo(earlier);
    }
    assertThat(disk.reads).isZero();
  }

  private static Row part(int number) {
    return Row.of(Value.of(Long.toString(100_000_000_000L + number)), Value.of("m123"));
  }

  @ParameterizedTest(name = "one read in {0} steps")
  @ValueSource(ints = {3, 1000, 100_000})
  void deferredWritesGiveWhatPlainOnesDo(int stepsForARead) {
    var random = new SplittableRandom(stepsForARead);
    var longs = new DeferredLongs(memory);
    var model = new long[LENGTH];
    for (int step = 0; step < LENGTH; step++) {
      int index = random.nextInt(LENGTH);
      assertThat(longs.isZero(index)).isEqualTo(model[index] == 0);
      if (random.nextInt(stepsForARead) == 0) {
        assertThat(longs.get(index)).isEqualTo(model[index]);
      }
      long bits = random.nextBoolean() ? random.nextLong() : 1L << random.nextInt(Long.SIZE);
      longs.add(index, bits);
      model[index] |= bits;
    }
    assertThat(IntStream.range(0, LENGTH).mapToLong(longs::get).toArray()).isEqualTo(model);
  }

  @Test
  void deferredWritesReadNothingFromTheDisk() {
    var random = new SplittableRandom(1);
    var longs = new DeferredLongs(memory);
    for (int step = 0; step < LENGTH; step++) {
      int index = LENGTH + random.nextInt(LENGTH);
      if (longs.isZero(index)) {
        longs.add(index, index);
      }
    }
    assertThat(disk.extents).isNotEmpty();
    assertThat(disk.reads).isZero();
  }

  @Test
  void oneAccountsLogLeavesTheRoomToThePagesThatAnotherUses() {
    var large = new MemoryBudget(64 << 20, disk);
    MemoryAccount logging = large.open(new Asker(0, "tester"));
    MemoryAccount working = large.open(new Asker(0, "tester"));
    logging.allowPaging();
    working.allowPaging();
    var random = new SplittableRandom(1);
    var log = Ints.forLog(logging);
    var table = new Ints(working);
    for (int size = 1; size < large.limitBytes() / 3 / Integer.BYTES; size++) {
      log.set(size, size);
      table.set(size, table.get(random.nextInt(size)) + 1);
    }
    assertThat(disk.reads).isZero();
    assertThat(log.get(LENGTH)).isEqualTo(LENGTH);
  }

  @Test
  void manyTablesThatEachFitDoNotFillTheMemoryTogether() {
    for (int table = 0; table < 40; table++) {
      new Ints(memory, 16_384).set(0, 1);
    }
    assertThat(memory.isMemoryShort()).isFalse();
  }

  @Test
  void aFullDiskEndsTheWorkAsTooLarge() {
    disk.mostExtents = 10;
    assertThatThrownBy(() -> fill(new Longs(memory), LENGTH))
        .isInstanceOfSatisfying(
            MemoryLimitException.class, lack -> assertThat(lack.isTooLargeAlone()).isTrue());
  }

  @Test
  void aPageThatTheDiskHasChangedIsNeverUsed() {
    var longs = new Longs(memory);
    fill(longs, LENGTH);
    disk.extents.forEach(extent -> extent[77]++);
    assertThatThrownBy(() -> longs.get(LENGTH / 10)).isInstanceOf(MemoryLimitException.class);
  }

  private static void fill(Longs longs, int length) {
    for (int index = 0; index < length; index++) {
      longs.set(index, index);
    }
  }

  private static Row row(int key) {
    return Row.of(Value.of(key), Value.of("x".repeat(key % 5000 == 1 ? 20_000 : key % 40)));
  }

  private static final class Disk implements SpillSpace, SpillSpace.Area {
    final List<byte[]> extents = new ArrayList<>();
    int mostExtents = Integer.MAX_VALUE;
    int reads;

    @Override
    public Area open() {
      return this;
    }

    @Override
    public @Nullable Extent store(ByteBuffer bytes) {
      if (extents.size() == mostExtents) {
        return null;
      }
      var stored = new byte[bytes.remaining()];
      bytes.get(stored);
      extents.add(stored);
      return new Extent() {
        @Override
        public void read(int offset, ByteBuffer into) {
          reads++;
          into.put(stored, offset, into.remaining());
        }

        @Override
        public void write(int offset, ByteBuffer changed) {
          changed.get(stored, offset, changed.remaining());
        }
      };
    }

    @Override
    public void close() {}
  }
}
