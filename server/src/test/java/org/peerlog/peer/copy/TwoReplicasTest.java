package org.peerlog.peer.copy;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.store.LossAges;
import org.peerlog.datalog.store.Write;
import org.peerlog.datalog.value.Value;

class TwoReplicasTest {
  private static final Peer ACME = new Peer(1, Value.of("acme"), 0, 1, 2);

  @Test
  void eachCopyTellsARetryTheAgeOfTheVersionThatItReads(@TempDir Path folder) {
    try (var rack = new Rack(ACME)) {
      ACME.nodes().forEach(node -> rack.start(node, folder.resolve("n" + node)));
      ACME.nodes().forEach(node -> Rack.await(() -> rack.copy(node, ACME).status().paired()));
      long held = save(rack, Rack.RULES);
      ACME.nodes().forEach(node -> Rack.await(() -> ageOf(rack, node, held) >= 100));
      long latest = save(rack, Rack.add(0, 1));

      for (int node : ACME.nodes()) {
        long younger = ageOf(rack, node, latest);
        assertThat(ageOf(rack, node, held)).isBetween(younger + 100, LossAges.NEVER - 1);
      }
    }
  }

  @Test
  void replicasConfirmAReadWhileTheirStoresAreBusy(@TempDir Path folder) {
    var isBusy = new AtomicBoolean();
    var busy = new Semaphore(0);
    try (var rack = new Rack(ACME)) {
      rack.start(0, folder.resolve("n0"));
      Rack.await(() -> !rack.copy(0, ACME).status().others().isEmpty());
      rack.standIn = store -> Rack.beforeAppends(() -> busy.acquire(isBusy.get() ? 1 : 0), store);
      List.of(1, 2).forEach(node -> rack.start(node, folder.resolve("n" + node)));
      ACME.nodes().forEach(node -> Rack.await(() -> rack.copy(node, ACME).status().paired()));
      isBusy.set(true);
      try {
        var _ = rack.copy(0, ACME).write(Rack.RULES);
        Rack.await(() -> busy.getQueueLength() == 2);
        rack.cutOff.add(0);

        assertThat(rack.copy(1, ACME).confirmLatest().join()).isTrue();
      } finally {
        isBusy.set(false);
        busy.release(2);
      }
    }
  }

  private static long save(Rack rack, Write write) {
    long version = rack.copy(ACME.primary(), ACME).write(write).join();
    for (int node : ACME.nodes()) {
      Rack.await(() -> rack.copy(node, ACME).status().version() == version);
    }
    return version;
  }

  private static long ageOf(Rack rack, int node, long version) {
    return rack.node(node).lossesBefore(ACME, version, /* originNode= */ 5).skippedMillis();
  }
}
