package org.peerlog.datalog.engine.path;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.peerlog.datalog.engine.path.MappingStep.Probe;
import org.peerlog.datalog.value.Row;
import org.peerlog.datalog.value.Value;

class ProbeQueueTest {
  @Test
  void aFloodOfShallowProbesPushesOutNoDeepOne() {
    var queue = new ProbeQueue(4);
    assertThat(queue.add(probe(0, 5))).isTrue();
    assertThat(queue.add(probe(0, 5))).isTrue();
    long dropped = IntStream.range(0, 100).filter(i -> !queue.add(probe(i, 1))).count();
    assertThat(queue.add(probe(0, 9))).isFalse();

    assertThat(dropped).isEqualTo(97);
    assertThat(Stream.generate(queue::poll).takeWhile(Objects::nonNull))
        .containsExactly(probe(0, 9), probe(0, 5), probe(98, 1), probe(99, 1));
  }

  private static Probe probe(int key, int depth) {
    return new Probe(0, 1, Row.of(Value.of(key)), depth, 0);
  }
}
