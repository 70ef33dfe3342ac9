package org.peerlog.peer.store.rocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.peerlog.peer.store.rocks.Fixtures.add;
import static org.peerlog.peer.store.rocks.Fixtures.install;
import static org.peerlog.peer.store.rocks.Fixtures.latest;
import static org.peerlog.peer.store.rocks.Fixtures.read;
import static org.peerlog.peer.store.rocks.Fixtures.row;
import static org.peerlog.peer.store.rocks.Fixtures.write;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Objects;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.datalog.store.Reading;
import org.peerlog.datalog.store.Store;
import org.peerlog.datalog.store.StoreDamagedException;
import org.peerlog.datalog.store.StoreFailedException;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.peer.store.rocks.database.MetadataKeys;

/** A date that does not exist stands for rules that an earlier release accepted. */
class RefusedRulesTest {
  private static final String RULES = ".decl e(x: text).";

  private final RocksStores stores = new RocksStores(Fixtures.SMALL);
  private final Path folder;
  private final RocksStore store;

  RefusedRulesTest(@TempDir Path root) {
    folder = root.resolve("a");
    store = (RocksStore) stores.open(folder);
    install(store, RULES + " due(2027-12-31).");
    write(store, add("e", row("kept")));
    byte[] key = MetadataKeys.SCHEMA.at(1);
    byte[] refused =
        new String(Objects.requireNonNull(store.database().get(key)), StandardCharsets.ISO_8859_1)
            .replace("2027-12-31", "2027-12-32")
            .getBytes(StandardCharsets.ISO_8859_1);
    store.database().write(batch -> batch.put(key, refused));
  }

  @AfterEach
  void close() {
    stores.close();
  }

  @Test
  void aStoreWhoseRulesAreRefusedStopsAndIsNotTakenForCorrupt() {
    store.close();
    assertThatThrownBy(() -> stores.open(folder))
        .isInstanceOf(StoreFailedException.class)
        .isNotInstanceOf(StoreDamagedException.class)
        .hasMessageContaining("run the release that wrote it");
  }

  @Test
  void aCheckpointWhoseRulesAreRefusedChangesNothing() {
    Store other = stores.open(folder.resolveSibling("b"));
    assertThatThrownBy(() -> Fixtures.replace(other, store))
        .isInstanceOf(MalformedException.class)
        .hasMessageContaining("rules");
    assertThatThrownBy(() -> Fixtures.restore(other, store))
        .isInstanceOf(MalformedException.class)
        .hasMessageContaining("rules");
    assertThat(install(other, RULES)).isEqualTo(1);
  }

  @Test
  void refusedRulesThatHaveBeenReplacedCostOnlyTheirOwnVersions() {
    install(store, RULES);
    store.close();
    Store reopened = stores.open(folder);
    assertThat(read(latest(reopened), "e")).hasSize(1);
    assertThat(reopened.snapshot(2, 3)).isInstanceOf(Reading.VersionGone.class);

    Store other = stores.open(folder.resolveSibling("b"));
    Fixtures.replace(other, reopened);
    assertThat(read(latest(other), "e")).hasSize(1);
    assertThat(other.snapshot(2, 3)).isInstanceOf(Reading.VersionGone.class);
  }
}
