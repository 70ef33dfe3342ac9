package org.peerlog.datalog.engine.path;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.peerlog.datalog.engine.wire.Heights;

class LineHeightsTest {
  @ParameterizedTest
  @CsvSource({"8000000, 100000, 90", "65536, 100000, 10", "4096, 300, 95"})
  void itGivesTheLatestLessonOrNoneWithinItsMemory(long bytes, int keys, int leastPercent) {
    var heights = new LineHeights(bytes);
    var random = new SplittableRandom(bytes);
    int[] pool = random.ints(keys).map(Heights::keyIn).toArray();
    Map<Integer, Integer> latest = new HashMap<>();
    for (int turn = 0; turn < 3 * keys; turn++) {
      int key = pool[random.nextInt(keys)];
      int code = random.nextInt(1, 16);
      heights.learn(Heights.lesson(key, code));
      latest.put(key, code);
    }

    int known = 0;
    for (int key : pool) {
      assertThat(heights.codeOf(key)).isIn(Heights.UNKNOWN, latest.get(key));
      known += heights.codeOf(key) == Heights.UNKNOWN ? 0 : 1;
    }
    assertThat(100 * known / latest.size()).isGreaterThanOrEqualTo(leastPercent);
    assertThat(heights.memoryBytes()).isLessThanOrEqualTo(bytes);
  }
}
