package org.peerlog.peer.store.rocks.read;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.peerlog.datalog.value.Type;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.rocks.facts.Events;
import org.peerlog.peer.store.rocks.facts.StoredIndex;

/** The change feed keeps its last events whole, and so must count their bytes. */
class LargeEventsTest {
  private static final StoredIndex INDEX =
      new StoredIndex(1, "note", List.of(0, 1), List.of(Type.INT, Type.TEXT));

  private final ChangeFeed feed = new ChangeFeed(() -> 1 << 20);

  @Test
  void largeEventsAreForgottenAndNeverLeftOutOfAnAnswer() {
    for (int version = 1; version <= 100; version++) {
      write(version, 50_000);
    }
    assertThat(feed.eventsBetween(99, 100)).hasSize(1);
    assertThat(feed.eventsBetween(90, 100)).isNull();

    write(101, 4 << 20);
    write(102, 10);
    assertThat(feed.eventsBetween(100, 102)).isNull();
    assertThat(feed.eventsBetween(101, 102)).hasSize(1);
  }

  private void write(long version, int bytes) {
    byte[] fact =
        Events.prefix(INDEX.id(), new Value[] {Value.of(version), Value.of("x".repeat(bytes))});
    var event = ByteBuffer.allocate(fact.length + Long.BYTES);
    event.put(fact).putLong(Events.stamp(version, true));
    feed.add(Map.of(INDEX, List.of(event.array())), version);
  }
}
