package org.peerlog.datalog.engine.kept;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.peerlog.datalog.value.Row;

class KeptStoreTest {
  private static final int BUDGET = 1 << 20;

  /** With its head, such a record takes 256 bytes, so the budget holds 4,096. */
  private static final String PADDING = "x".repeat(240);

  private final MemoryFiles files = new MemoryFiles();
  private KeptStore store = open(BUDGET);

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void withRoomItGivesWhatAMapWouldAcrossErasuresAndRestarts(int seed) {
    store = open(64L * BUDGET);
    var dice = new SplittableRandom(seed);
    Map<Integer, String> model = new HashMap<>();
    for (int step = 0; step < 30_000; step++) {
      int key = dice.nextInt(3000);
      int choice = dice.nextInt(2000);
      if (choice < 900) {
        model.put(key, step + "-".repeat(dice.nextInt(step % 500 == 0 ? 9000 : 90)));
        keep(key % 2, /* isNight= */ false, key, key % 7, model.get(key));
      } else if (choice < 1000) {
        store.maintain();
      } else if (choice == 1000) {
        store.erase(key % 2, key % 7);
        settle();
        model.keySet().removeIf(each -> each % 14 == key % 14);
      } else if (choice == 1001) {
        settle();
        store = open(64L * BUDGET);
        settle();
      }
      assertThat(find(key)).isEqualTo(model.get(key));
    }
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void damageAndAFullDiskBreakNeitherItNorItsBudget(int seed) {
    var dice = new SplittableRandom(seed);
    for (int step = 0; step < 30_000; step++) {
      int key = dice.nextInt(9000);
      keep(key % 2, key % 3 == 0, key, key % 7, step + PADDING);
      var _ = find(dice.nextInt(9000));
      switch (dice.nextInt(400)) {
        case 0, 1, 2, 3 -> files.damage(dice::nextInt);
        case 4 -> files.isFull = dice.nextInt(10) == 0;
        case 5 -> store.erase(key % 2, key % 7);
        case 6 -> store = open(BUDGET);
        default -> store.maintain();
      }
      assertThat(store.diskBytes()).isLessThanOrEqualTo(BUDGET);
    }
    files.isFull = false;
    store = open(BUDGET);
    settle();
    fill(false, 0, 100, 1);
    assertThat(found(0, 100)).isEqualTo(100);
    assertThat(onDisk().length()).isLessThanOrEqualTo(BUDGET);
  }

  @Test
  void auditsNeverPushOutANight() {
    fill(true, 0, 3000, 8);
    fill(false, 3000, 20_000, 8);

    assertThat(found(0, 3000)).isEqualTo(3000);
    assertThat(found(19_500, 20_000)).isEqualTo(500);
  }

  @Test
  void otherLongWalksNeverPushOutANightAndKeepWhatFits() {
    fill(true, 0, 2000, 8);
    for (int key = 2000; key < 20_000; key++) {
      keep(Tenure.EXTRA, key, PADDING, new DiskReads(true));
      settle();
    }
    store = open(BUDGET);
    settle();

    assertThat(found(0, 2000)).isEqualTo(2000);
    assertThat(found(2000, 20_000)).isGreaterThan(2000);
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void auditsReadNoColdPageAndLeaveTheNightItsRecords(int seed) {
    store = open(64L * BUDGET);
    var dice = new SplittableRandom(seed);
    Map<Integer, String> ofNight = new HashMap<>();
    Map<Integer, String> newest = new HashMap<>();
    int hits = 0;
    for (int step = 0; step < 30_000; step++) {
      int key = dice.nextInt(6000);
      String record = dice.nextInt(3) + PADDING;
      if (step < 6000 || dice.nextInt(10) == 0) {
        key = step < 6000 ? step : key;
        keep(Tenure.NIGHT, key, record, new DiskReads(true));
        ofNight.put(key, record);
        newest.put(key, record);
      } else if (dice.nextInt(100) == 0) {
        int salt = dice.nextInt();
        files.isCold = (name, page) -> (HashCommon.mix(name.hashCode() + page + salt) & 1) == 0;
        store.maintain();
      } else {
        int coldReads = files.coldReads;
        String found = find(key, new DiskReads(false));
        assertThat(found).isIn(null, newest.get(key));
        hits += found == null ? 0 : 1;
        keep(Tenure.DAY, key, record, new DiskReads(false));
        newest.put(key, record);
        assertThat(files.coldReads).isEqualTo(coldReads);
        assertThat(find(key)).isEqualTo(ofNight.get(key));
      }
      if (step % 500 == 0) {
        store.maintain();
      }
    }
    assertThat(hits).isGreaterThan(10_000);
  }

  @Test
  void anAuditOfScatteredRecordsLooksAtFewBlocksAndThenHasThemTogether() {
    store = open(64L * BUDGET);
    fill(true, 0, 32_000, 8);
    var first = new DiskReads(false);
    for (int key = 0; key < 32_000; key += 32) {
      if (find(key, first) == null) {
        keep(Tenure.DAY, key, PADDING, first);
      }
    }
    settle();
    assertThat(files.looks).isLessThan(200);

    var second = new DiskReads(false);
    assertThat(IntStream.range(0, 1000).filter(i -> find(32 * i, second) != null).count())
        .isGreaterThan(950);
  }

  @Test
  void aMakerThatFloodsItMakesRoomFromItsOwnRecords() {
    fill(true, 0, 2000, 8);
    IntStream.range(2000, 30_000).forEach(key -> keepNow(true, key, 99));

    assertThat(found(0, 2000)).isGreaterThan(1950);
  }

  @Test
  void aNightThatIsTooLargeStillFindsPartOfTheLast() {
    fill(true, 0, 5500, 8);
    int found = 0;
    for (int key = 0; key < 5500; key++) {
      found += find(key) == null ? 0 : 1;
      keepNow(true, key, key % 8);
    }

    assertThat(found).isGreaterThan(2000);
  }

  @Test
  void anErasedMakerOrAskerLeavesNoByteOnTheDisk() {
    keep(1, false, 1, 10, "withdrawn");
    keep(1, true, 2, 11, "stays");
    keep(1, true, 3, 12, "has left");
    keep(2, true, 4, 11, "moved away");
    keep(3, false, 5, 10, "for another asker");
    settle();
    keep(1, true, 6, 10, "withdrawn, and unwritten");

    store.erase(1, 10);
    store.retain(asker -> asker != 2, maker -> maker != 12);
    settle();

    assertThat(onDisk())
        .contains("stays", "for another asker")
        .doesNotContain("withdrawn", "has left", "moved away");
  }

  @Test
  void aFullDiskGetsRoomBack() {
    fill(true, 0, 1000, 8);
    files.isFull = true;
    fill(false, 1000, 1100, 8);

    assertThat(files.files).isEmpty();
  }

  @Test
  void aRecordThatIsGivenAgainIsNotWrittenAgain() {
    fill(false, 0, 100, 8);
    long bytes = store.diskBytes();
    fill(false, 0, 100, 8);

    assertThat(store.diskBytes()).isEqualTo(bytes);
  }

  private KeptStore open(long diskBytes) {
    return new KeptStore(new KeptStore.Settings(diskBytes, 8 << 20, 1, Map.of()), files);
  }

  private void settle() {
    IntStream.range(0, 3).forEach(_ -> store.maintain());
  }

  private void fill(boolean isNight, int from, int to, int makers) {
    IntStream.range(from, to).forEach(key -> keepNow(isNight, key, key % makers));
  }

  private void keepNow(boolean isNight, int key, int maker) {
    keep(0, isNight, key, maker, PADDING);
    settle();
  }

  private void keep(int asker, boolean isNight, int key, int maker, String record) {
    byte[] bytes = record.getBytes(ISO_8859_1);
    store.keep(
        asker,
        isNight ? Tenure.NIGHT : Tenure.DAY,
        keyOf(key),
        maker,
        new Row(bytes, 0, bytes.length),
        new DiskReads(true));
  }

  private void keep(Tenure tenure, int key, String record, DiskReads reads) {
    byte[] bytes = record.getBytes(ISO_8859_1);
    store.keep(0, tenure, keyOf(key), key % 8, new Row(bytes, 0, bytes.length), reads);
  }

  private @Nullable String find(int key) {
    return find(key, new DiskReads(true));
  }

  private @Nullable String find(int key, DiskReads reads) {
    return store.find(keyOf(key), 0, reads) instanceof byte[] bytes
        ? new String(bytes, ISO_8859_1)
        : null;
  }

  private long found(int from, int to) {
    return IntStream.range(from, to).filter(key -> PADDING.equals(find(key))).count();
  }

  private String onDisk() {
    return files.files.values().stream().map(it -> new String(it, ISO_8859_1)).collect(joining());
  }

  private static long keyOf(int number) {
    return HashCommon.murmurHash3(1L + number);
  }
}
