package org.peerlog.peer.copy;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.peerlog.peer.replication.ReplicationLimits.MOST_KEPT_VERSIONS;
import static org.peerlog.peer.replication.ReplicationLimits.MOST_READERS;
import static org.peerlog.peer.replication.ReplicationLimits.MOST_READER_LOSSES;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.peerlog.datalog.store.LossAges;
import org.peerlog.datalog.store.OpenQuery;
import org.peerlog.datalog.store.Pin;
import org.peerlog.datalog.store.QueryReader;

class ReadersTest {
  private long nowMillis;
  private final Readers readers = new Readers(() -> nowMillis);

  @Test
  void aLongQueryKeepsItsVersionWhileShortOnesComeAndGo() {
    for (long version = 1; version <= 2 * MOST_READERS; version++) {
      readers.keep(List.of(query(0), query(version)), version);
    }

    assertThat(readers.add(new QueryReader(query(0)))).isEqualTo(new Pin.Served(1));
    assertThat(readers.add(new QueryReader(query(1)))).isEqualTo(new Pin.Latest());
  }

  @Test
  void aMemberThatUsesAQuerysIdCannotTakeItOffTheList() {
    var _ = readers.add(new QueryReader(query(7)));
    var impostor = new QueryReader(query(7));
    var _ = readers.add(impostor);
    assertThat(readers.list(1)).containsExactly(query(7));
    readers.remove(impostor);
    readers.remove(impostor);
    impostor.release();
    readers.remove(new QueryReader(query(8)));

    assertThat(readers.list(1)).containsExactly(query(7));
  }

  @Test
  void openQueriesAreListedOldestFirstHoweverManyHaveBeenReleased() {
    for (long id = 0; id < 1000; id++) {
      var reader = new QueryReader(query(id));
      var _ = readers.add(reader);
      if (id % 400 != 0) {
        reader.release();
      }
    }

    assertThat(readers.list(1)).containsExactly(query(0), query(400), query(800));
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

    assertThat(readers.add(new QueryReader(new OpenQuery(0, 0, 5)))).isEqualTo(new Pin.Served(1));
    assertThat(disk).isEqualTo(readers.versions()).hasSizeLessThanOrEqualTo(MOST_KEPT_VERSIONS);
  }

  @Test
  void versionsOfQueriesThatAreOverMakeRoomWithNoLoss() {
    startLongAgo();
    for (long version = 1; version <= 3 * MOST_READERS; version++) {
      readers.keep(List.of(query(version)), version);
    }

    assertThat(readers.losses().before(3 * MOST_READERS, 0)).isEqualTo(LossAges.NONE);
  }

  @Test
  void aRestartWithBothCopiesTablesFullIsNoFurtherLoss() {
    startLongAgo();
    readers.replaceVersions(keptAtFirstVersion(0));
    readers.adopt(keptAtFirstVersion(MOST_KEPT_VERSIONS));
    for (long version = 5; version < 9; version++) {
      readers.keep(List.of(query(-version)), version);
    }

    assertThat(readers.versions()).hasSizeLessThanOrEqualTo(MOST_KEPT_VERSIONS);
    assertThat(readers.losses().before(9, 0)).isEqualTo(LossAges.NONE);
  }

  @Test
  void anOpenQueryThatIsPushedOutIsALossForItsOriginAlone() {
    startLongAgo();
    readers.keep(List.of(), 1);
    readers.keep(List.copyOf(keptAtFirstVersion(0).keySet()), 2);
    readers.keep(List.of(query(-1)), 2);
    nowMillis += 40;

    assertThat(readers.losses().before(3, 0)).isEqualTo(new LossAges(40, 40));
    assertThat(readers.losses().before(2, 0)).isEqualTo(LossAges.NONE);
    assertThat(readers.losses().before(3, 9)).isEqualTo(LossAges.NONE);
  }

  @Test
  void aFullCopyDropsQueriesThatEndedLongAgoAndKeepsAnOlderOneThatIsStillOpen() {
    startLongAgo();
    readers.keep(List.copyOf(keptAtFirstVersion(0).keySet()), 1);
    readers.keep(List.of(query(0)), 2);
    readers.keep(List.of(query(0)), 3);
    nowMillis += 3_600_000;

    assertThat(readers.keep(List.of(query(-1)), 4).dropped())
        .isNotEmpty()
        .noneMatch(readers.versions()::containsKey);
    assertThat(readers.versions()).containsEntry(query(0), 1L).hasSizeLessThan(MOST_KEPT_VERSIONS);
    assertThat(readers.losses().before(5, 0)).isEqualTo(LossAges.NONE);
  }

  @Test
  void aFloodOfLossesStaysSmallAndHidesNone() {
    startLongAgo();
    for (int i = 1; i <= 20_000; i++) {
      nowMillis += 1000;
      readers.forget(new OpenQuery(i, i % 5000, 1), i);
    }

    assertThat(readers.losses().takeNews(true)).hasSizeLessThanOrEqualTo(MOST_READER_LOSSES);
    for (int i = 1; i <= 20_000; i++) {
      assertThat(readers.losses().before(i + 1, i % 5000).ownMillis())
          .isLessThanOrEqualTo(1000L * (20_000 - i));
    }
  }

  private void startLongAgo() {
    nowMillis = LossAges.NEVER;
  }

  private static Map<OpenQuery, Long> keptAtFirstVersion(long firstId) {
    return LongStream.range(firstId, firstId + MOST_KEPT_VERSIONS)
        .boxed()
        .collect(toMap(ReadersTest::query, _ -> 1L));
  }

  private static OpenQuery query(long id) {
    return new OpenQuery(id, 0, 1);
  }
}
