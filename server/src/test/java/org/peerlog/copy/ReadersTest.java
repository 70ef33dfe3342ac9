package org.peerlog.copy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerlog.replication.ReplicationLimits.MOST_READERS;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.peerlog.store.Pin;

class ReadersTest {
  private final Readers readers = new Readers();

  @Test
  void aLongQueryKeepsItsVersionWhileShortOnesComeAndGo() {
    for (long version = 1; version <= 2 * MOST_READERS; version++) {
      readers.keep(List.of(0L, version), version);
    }

    assertThat(readers.add(0)).isEqualTo(new Pin.Served(1));
    assertThat(readers.add(1)).isEqualTo(new Pin.Latest());
  }

  @Test
  void aMemberThatUsesAQuerysIdCannotTakeItOffTheList() {
    var _ = readers.add(7);
    var _ = readers.add(7);
    readers.remove(7);
    readers.remove(8);

    assertThat(readers.list()).containsExactly(7L);
  }
}
