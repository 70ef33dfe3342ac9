package org.peerlog.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.peerlog.peer.access.UnauthenticatedException;
import org.peerlog.peer.copy.WriteOutcome;

class RevokedWritesTest {
  private final OpenWrites writes = new OpenWrites();
  private boolean isRevoked;

  @Test
  void aRevocationWithdrawsQueuedWritesAndWaitsForOneThatHasBegun() {
    var begun = new WriteOutcome();
    var queued = new WriteOutcome();
    var anothers = new WriteOutcome();
    var _ = writes.submit(this::checkToken, () -> begun);
    var _ = writes.submit(this::checkToken, () -> queued);
    var _ = writes.submit(() -> {}, () -> anothers);
    assertThat(begun.begin()).isTrue();

    isRevoked = true;
    CompletableFuture<?> confirmation = writes.withdrawUnauthorized();

    assertThat(queued).isCompletedExceptionally();
    assertThat(queued.begin()).isFalse();
    assertThat(anothers.begin()).isTrue();
    assertThat(confirmation).isNotDone();
    begun.complete(8L);
    assertThat(confirmation).isCompleted();
  }

  @Test
  void aRequestThatWasLetInBeforeTheRevocationSubmitsNothingAfterIt() {
    isRevoked = true;
    assertThat(writes.submit(this::checkToken, () -> CompletableFuture.completedFuture(8L)))
        .isCompletedExceptionally();
  }

  private void checkToken() {
    if (isRevoked) {
      throw new UnauthenticatedException("revoked");
    }
  }
}
