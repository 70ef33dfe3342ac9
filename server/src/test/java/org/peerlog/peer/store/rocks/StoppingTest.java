package org.peerlog.peer.store.rocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.peerlog.peer.store.rocks.Fixtures.add;
import static org.peerlog.peer.store.rocks.Fixtures.fact;
import static org.peerlog.peer.store.rocks.Fixtures.install;
import static org.peerlog.peer.store.rocks.Fixtures.latest;
import static org.peerlog.peer.store.rocks.Fixtures.read;
import static org.peerlog.peer.store.rocks.Fixtures.row;
import static org.peerlog.peer.store.rocks.Fixtures.write;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.datalog.store.Store;
import org.peerlog.datalog.store.StoreFailedException;

class StoppingTest {
  private static final String RULES = ".decl f(a: int, b: int).";
  private static final String INDEXED = RULES + " .index f(b).";

  @Test
  void aNodeThatStopsBuildsNoMoreIndexesButFinishesOtherWrites(@TempDir Path folder) {
    try (var stores = new RocksStores(Fixtures.SMALL)) {
      Store store = stores.open(folder);
      install(store, RULES);
      stores.abandonLongAppends();

      assertThat(write(store, add("f", row(1, 2)))).isEqualTo(2);
      assertThatThrownBy(() -> install(store, INDEXED)).isInstanceOf(StoreFailedException.class);
    }
    try (var stores = new RocksStores(Fixtures.SMALL)) {
      Store store = stores.open(folder);
      assertThat(install(store, INDEXED)).isEqualTo(3);
      assertThat(read(latest(store), "f")).containsExactly(fact(1, 2));
    }
  }
}
