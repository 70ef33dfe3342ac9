package org.peerlog.peer.copy;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.store.StoreSettings;
import org.peerlog.datalog.transport.FrameQuota;
import org.peerlog.datalog.transport.PerfectLinks;
import org.peerlog.datalog.value.ByteWriter;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.store.rocks.RocksStores;

class PartnersFramesTest implements PerfectLinks {
  private static final Peer ACME = new Peer(1, Value.of("acme"), 0, 1);

  private final FrameQuota quota = new FrameQuota(1 << 20);

  @Test
  void aFrameBeyondTheQuotaEndsTheLinkSoThatItsSenderHearsOfIt(@TempDir Path folder) {
    var secret = new SecretKeySpec(new byte[1], "HmacSHA256");
    var self =
        new Copies.Identity(1, () -> secret, _ -> List.of(), () -> "key1", folder.resolve("home"));
    try (var stores = new RocksStores(StoreSettings.defaults());
        var copies = new Copies(self, folder, stores, this, new SimpleMeterRegistry())) {
      copies.follow(
          new Directory(1, List.of(), List.of(ACME), Map.of(0, "key0", 1, "key1"), Map.of()));
      byte[] frame =
          new ByteWriter(64).putBytes(ACME.name().utf8()).putBytes(new byte[1 << 20]).toArray();
      assertThatThrownBy(() -> copies.received(0, frame)).isInstanceOf(MalformedException.class);
    }
  }

  @Override
  public void send(int node, byte[] frame) {}

  @Override
  public FrameQuota quota() {
    return quota;
  }
}
