package org.peerlog.supply.form;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;

class NameOrderTest {
  private static final String[] PIECES = {"", "\0", "a", "b", "é", "K-7731-", "K-7731-00"};

  @Test
  void partsAreSortedAsTheirValuesAre() {
    for (int seed = 0; seed < 60; seed++) {
      var random = new Random(seed);
      var parts = new Parts(JudgementTest.memory(1 << 22));
      for (int i = 0; i < 50 * seed; i++) {
        var name = new StringBuilder();
        random.ints(4, 0, PIECES.length).forEach(piece -> name.append(PIECES[piece]));
        parts.number(Row.of(Value.of(name.toString()), Value.of("m" + random.nextInt(20))));
      }
      if (seed % 5 == 0) {
        parts.number(
            Row.of(seed % 2 == 0 ? Value.of(7) : Value.of("a".repeat(200)), Value.of("m")));
      }
      int[] numbers = IntStream.range(0, parts.size()).toArray();

      NameOrder.sort(parts, numbers);

      assertThat(IntStream.of(numbers).distinct().count()).isEqualTo(parts.size());
      assertThat(IntStream.of(numbers).mapToObj(part -> parts.row(part).values()).toList())
          .isSortedAccordingTo(Arrays::compare);
    }
  }
}
