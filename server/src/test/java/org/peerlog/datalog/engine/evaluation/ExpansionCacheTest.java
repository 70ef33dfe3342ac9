package org.peerlog.datalog.engine.evaluation;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.peerlog.datalog.value.ByteWriter;

class ExpansionCacheTest {
  /** The ring is so small that writers keep overwriting what the readers are copying. */
  @Test
  void aReaderGetsWhatWasWrittenOrNothingWhileOthersOverwriteIt() {
    var cache = new ExpansionCache(8 << 10, 1);
    long hits =
        IntStream.range(0, 4)
            .parallel()
            .mapToLong(
                thread -> {
                  var random = new SplittableRandom(thread);
                  return IntStream.range(0, 500_000)
                      .filter(_ -> getOrPut(cache, random.nextInt(100)))
                      .count();
                })
            .sum();
    assertThat(hits).isBetween(100_000L, 1_900_000L);
  }

  @Test
  void anEntryThatIsInUseOutlastsManyThatAreNot() {
    var cache = new ExpansionCache(1 << 20, 1);
    getOrPut(cache, 0);
    getOrPut(cache, 1);
    for (int key = 2; key < 100_000; key++) {
      getOrPut(cache, key);
      assertThat(key % 500 != 0 || getOrPut(cache, 0)).isTrue();
    }
    assertThat(getOrPut(cache, 1)).isFalse();
  }

  /** Returns whether the key was there. */
  private static boolean getOrPut(ExpansionCache cache, int key) {
    var expected = new byte[20 + key % 100 * 3];
    Arrays.fill(expected, (byte) key);
    long hash = HashCommon.murmurHash3(key + 1L);
    var found = new ByteWriter(16);
    if (cache.get(hash, found)) {
      assertThat(Arrays.equals(found.toArray(), expected)).as("the entry of %s", key).isTrue();
      return true;
    }
    cache.put(hash, new ByteWriter(16).putRaw(expected, 0, expected.length));
    return false;
  }
}
