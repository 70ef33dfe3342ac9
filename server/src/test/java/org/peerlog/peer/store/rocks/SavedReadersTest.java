package org.peerlog.peer.store.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.datalog.store.OpenQuery;
import org.peerlog.datalog.store.ReaderLoss;
import org.peerlog.peer.store.rocks.database.Database;
import org.peerlog.peer.store.rocks.database.MetadataKeys;

/** The versions that are kept for queries outlive the process. */
class SavedReadersTest {
  private static final OpenQuery QUERY = new OpenQuery(-7, 1, 2);

  private final RocksStores stores = new RocksStores(Fixtures.SMALL);
  private final Path folder;
  private RocksStore store;

  SavedReadersTest(@TempDir Path folder) {
    this.folder = folder;
    this.store = (RocksStore) stores.open(folder);
    Fixtures.install(store, ".decl n(a: int).");
  }

  @AfterEach
  void close() {
    stores.close();
  }

  private void reopen() {
    store.close();
    store = (RocksStore) stores.open(folder);
  }

  @Test
  void whatIsReadIsWhatTheChangesAddUpToAndTheRecordsStayFew() {
    var random = new Random(1);
    Map<OpenQuery, Long> expected = new HashMap<>();
    for (int step = 1; step <= 600; step++) {
      Map<OpenQuery, Long> added = new HashMap<>();
      for (int left = 1 + random.nextInt(40); left > 0; left--) {
        added.put(new OpenQuery(random.nextLong(), random.nextInt(400), 3), (long) step);
      }
      expected.putAll(added);
      List<OpenQuery> dropped =
          expected.keySet().stream().limit(Math.max(0, expected.size() - 200)).toList();
      dropped.forEach(expected::remove);
      boolean waits = random.nextBoolean();
      store.saveKeptVersions(added, dropped, waits);
      if (waits) {
        Fixtures.write(store, Fixtures.add("n", Fixtures.row(step)));
      }
      if (step % 290 == 0) {
        reopen();
      }
      assertThat(store.keptVersions()).isEqualTo(expected);
      assertThat(store.database().numbers(MetadataKeys.READERS)).hasSizeLessThan(100);
    }
  }

  @Test
  void whatTheLastReleaseSavedIsReadAndCanBeDropped() {
    byte[] prefix = MetadataKeys.READER.prefix();
    ByteBuffer key = ByteBuffer.allocate(prefix.length + 16).put(prefix);
    key.putLong(QUERY.id()).putInt(QUERY.originNode()).putInt(QUERY.senderNode());
    store.database().write(batch -> batch.put(key.array(), Database.number(1)));
    var other = new OpenQuery(8, 1, 1);

    assertThat(store.keptVersions()).isEqualTo(Map.of(QUERY, 1L));
    store.saveKeptVersions(Map.of(other, 1L), List.of(), /* mayWaitForEntry= */ false);
    assertThat(store.keptVersions()).isEqualTo(Map.of(QUERY, 1L, other, 1L));
    store.saveKeptVersions(Map.of(), List.of(QUERY), /* mayWaitForEntry= */ false);
    reopen();
    assertThat(store.keptVersions()).isEqualTo(Map.of(other, 1L));
  }

  @Test
  void theLastReleaseIsToldThatItHasLostEveryReaderAndThisOneIsNot() {
    var real = new ReaderLoss(true, 3, 1000, 1);
    var ofAll = new ReaderLoss(true, ReaderLoss.ANY_ORIGIN, Long.MAX_VALUE, 0);
    store.saveKeptVersions(Map.of(QUERY, 1L), List.of(), /* mayWaitForEntry= */ false);
    assertThat(lossesAsStored()).containsExactly(ofAll, ofAll.forPartner());

    store.saveReaderLosses(List.of(real));
    assertThat(lossesAsStored()).containsExactly(real, ofAll, ofAll.forPartner());
    assertThat(store.readerLosses()).containsExactly(real);
  }

  private List<ReaderLoss> lossesAsStored() {
    List<ReaderLoss> losses = new ArrayList<>();
    if (store.database().get(MetadataKeys.READER_LOSSES.prefix()) instanceof byte[] saved) {
      for (ByteBuffer in = ByteBuffer.wrap(saved); in.hasRemaining(); ) {
        losses.add(new ReaderLoss(in.get() == 1, in.getInt(), in.getLong(), in.getLong()));
      }
    }
    return losses;
  }
}
