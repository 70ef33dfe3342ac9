package org.peerlog.peer.copy;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.Proxy;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.store.Checkpoint;
import org.peerlog.datalog.store.Store;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.replication.UnavailableException;

class InterruptedBackupTest {
  private static final Peer ACME = new Peer(1, Value.of("acme"), 0, 1);

  @Test
  void aCopyThatStopsServingAfterItsCheckpointGivesNoBackup(@TempDir Path folder) {
    try (var rack = new Rack(ACME)) {
      rack.standIn = store -> afterCheckpoints(() -> rack.stop(0), store);
      rack.start(0, folder.resolve("n0"));
      rack.start(1, folder.resolve("n1"));
      rack.awaitPaired();
      Copy copy = rack.copy(0, ACME);
      var _ = copy.write(Rack.RULES).join();

      assertThatThrownBy(copy::backUp).isInstanceOf(UnavailableException.class);
    }
  }

  private static Store afterCheckpoints(Runnable action, Store store) {
    return (Store)
        Proxy.newProxyInstance(
            Store.class.getClassLoader(),
            new Class<?>[] {Store.class},
            (self, method, arguments) -> {
              Object result =
                  method.getName().equals("equals")
                      ? System.identityHashCode(self) == System.identityHashCode(arguments[0])
                      : method.invoke(store, arguments);
              if (result instanceof Checkpoint) {
                action.run();
              }
              return result;
            });
  }
}
