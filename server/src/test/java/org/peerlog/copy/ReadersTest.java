package org.peerlog.copy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.peerlog.replication.ReplicationLimits.MOST_KEPT_VERSIONS;
import static org.peerlog.replication.ReplicationLimits.MOST_READERS;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.peerlog.store.OpenQuery;
import org.peerlog.store.Pin;

class ReadersTest {
  private final Readers readers = new Readers();

  @Test
  void aLongQueryKeepsItsVersionWhileShortOnesComeAndGo() {
    for (long version = 1; version <= 2 * MOST_READERS; version++) {
      readers.keep(List.of(query(0), query(version)), version);
    }

    assertThat(readers.add(query(0))).isEqualTo(new Pin.Served(1));
    assertThat(readers.add(query(1))).isEqualTo(new Pin.Latest());
  }

  @Test
  void aMemberThatUsesAQuerysIdCannotTakeItOffTheList() {
    var _ = readers.add(query(7));
    var _ = readers.add(query(7));
    readers.remove(query(7));
    readers.remove(query(8));

    assertThat(readers.list()).containsExactly(query(7));
  }

  @ParameterizedTest(name = "origin {0}, sender {1}")
  @CsvSource({"9, 9", "9, 1", "0, 9"})
  void aFloodPushesOutOnlyItsOwnVersionsHereAndOnTheDisk(int origin, int sender) {
    Map<OpenQuery, Long> disk = new HashMap<>(readers.keep(List.of(query(0)), 1).added());
    for (long id = 1; id <= 3 * MOST_READERS; id++) {
      Readers.Changes changes = readers.keep(List.of(new OpenQuery(id, origin, sender)), 2);
      disk.putAll(changes.added());
      changes.dropped().forEach(disk::remove);
    }

    assertThat(readers.add(new OpenQuery(0, 0, 5))).isEqualTo(new Pin.Served(1));
    assertThat(disk).isEqualTo(readers.versions()).hasSizeLessThanOrEqualTo(MOST_KEPT_VERSIONS);
  }

  private static OpenQuery query(long id) {
    return new OpenQuery(id, 0, 1);
  }
}
