package org.peerlog.server.http;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The thread that judges a small write also takes the copy's turn for it. */
class HelpedWriteTest {
  private static final FactChange PIN = FactChange.of("part,PIN");

  @Test
  void thatTurnIsNotInterruptedAndDoesNotHoldUpTheReply(@TempDir Path folder) throws Exception {
    var wasInterrupted = new CompletableFuture<Boolean>();
    var disk = new CompletableFuture<Boolean>();
    try (var acme = new StoredPeer(folder)) {
      acme.api.copy.onHelp =
          helper -> {
            helper.execute(
                () -> {
                  wasInterrupted.complete(Thread.currentThread().isInterrupted());
                  var _ = disk.join();
                });
            Thread.currentThread().interrupt();
          };

      assertThat(acme.post("", PIN).status()).isEqualTo(200);
      assertThat(wasInterrupted.get(1, MINUTES)).isFalse();
    } finally {
      disk.complete(true);
    }
  }

  @Test
  void aStaleWriteIsJudgedAgainUnderAHold(@TempDir Path folder) throws Exception {
    try (var acme = new StoredPeer(folder)) {
      var other = new FutureTask<>(() -> acme.post("", FactChange.of("part,NUT")));
      acme.onStep =
          () -> {
            if (acme.api.copy.writes.size() == 1) {
              other.run();
            }
          };

      assertThat(acme.post("", PIN).status()).isEqualTo(200);
      assertThat(acme.api.copy.holds).containsExactly(Set.of("part"));
      assertThat(acme.facts()).contains("part,PIN", "part,NUT");
    }
  }
}
