package org.peerlog.datalog.value;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class KeyedHashTest {
  @Test
  void aRowsHashDependsOnItsLengthAndOnEveryBitWhateverTheSeed() {
    for (long seed : new long[] {0, -1, 1, SecretSeed.VALUE}) {
      List<Long> hashes = new ArrayList<>();
      for (int length = 0; length < 100; length++) {
        var bytes = new byte[length + 2];
        Arrays.fill(bytes, (byte) 'x');
        var row = new Row(bytes, 1, length + 1);
        assertThat(row.hash(seed)).isEqualTo(row.copy().hash(seed));
        hashes.add(row.hash(seed));
        for (int bit = 0; bit < length * Byte.SIZE; bit++) {
          bytes[1 + bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
          hashes.add(row.hash(seed));
          bytes[1 + bit / Byte.SIZE] = 'x';
        }
      }
      assertThat(hashes.stream().distinct().count()).isEqualTo(hashes.size());
    }
  }

  @Test
  void textsThatCollideAsStringsDoNotAsValues() {
    List<String> texts =
        IntStream.range(0, 4096)
            .mapToObj(
                n ->
                    IntStream.range(0, 12)
                        .mapToObj(bit -> (n >> bit & 1) == 0 ? "Aa" : "BB")
                        .collect(joining()))
            .toList();
    assertThat(texts.stream().map(String::hashCode).distinct()).hasSize(1);
    assertThat(texts.stream().map(text -> Value.of(text).hashCode()).distinct().count())
        .isGreaterThan(4000);
    assertThat(texts.stream().map(text -> (int) KeyedHash.of(text)).distinct().count())
        .isGreaterThan(4000);
  }
}
