package org.peerlog.http.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.peerlog.fairness.Asker;
import org.peerlog.memory.MemoryAccount;
import org.peerlog.memory.MemoryBudget;
import org.peerlog.memory.MemoryLimitException;
import org.peerlog.memory.NativeSpillSpace;
import org.peerlog.value.Row;
import org.peerlog.value.Value;

class SpoolTest {
  private static final int MEMORY_BYTES = 1 << 20;
  private static final int ROWS = 500_000;

  @Test
  void linesThatAClientHasNotReadSpillAndAreSentInOrder() {
    List<ByteBuffer> sent = new ArrayList<>();
    try (MemoryAccount memory =
        new MemoryBudget(MEMORY_BYTES, new NativeSpillSpace()).open(new Asker(0, "a"))) {
      Spool spool = filled(memory);
      assertThat(spool.unsentBytes()).isGreaterThan(4L * MEMORY_BYTES);
      assertThat(spool.repeatedBytes()).isLessThanOrEqualTo(0);
      while (spool.poll() instanceof Spool.Part part) {
        sent.addAll(part.bytes());
      }
    }
    var text = new StringBuilder();
    sent.forEach(bytes -> text.append(UTF_8.decode(bytes)));
    var numbers = Pattern.compile("\\[(\\d+)]").matcher(text).results();
    assertThat(numbers.mapToInt(found -> Integer.parseInt(found.group(1))).toArray())
        .isEqualTo(IntStream.range(0, ROWS).toArray());
  }

  @Test
  void withNoRoomOnDiskTheyMeetTheMemoryLimit() {
    assertThatThrownBy(() -> filled(new MemoryBudget(MEMORY_BYTES).open(new Asker(0, "a"))))
        .isInstanceOf(MemoryLimitException.class);
  }

  private static Spool filled(MemoryAccount memory) {
    var spool = new Spool(List.of("N"), memory);
    IntStream.range(0, ROWS).forEach(n -> spool.add(List.of(Row.of(Value.of(n)))));
    spool.cut();
    return spool;
  }
}
