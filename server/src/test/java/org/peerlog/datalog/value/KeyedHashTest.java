package org.peerlog.datalog.value;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class KeyedHashTest {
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
