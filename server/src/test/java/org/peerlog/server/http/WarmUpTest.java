package org.peerlog.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class WarmUpTest {
  private static final int REPLY_MILLIS = 100;
  private static final int LIMIT_MILLIS = 1500;

  private final AtomicInteger requests = new AtomicInteger();

  /** It counts requests and not time, so a busy machine can't make it fail. */
  @Test
  void aSlowRehearsalStopsAfterASecondAndAHalf() throws IOException {
    try (var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Thread.ofPlatform().daemon().start(() -> replySlowly(server));
      WarmUp.run(server.getLocalPort());
    }

    assertThat(requests).hasValueBetween(1, LIMIT_MILLIS / REPLY_MILLIS);
  }

  private void replySlowly(ServerSocket server) {
    while (!server.isClosed()) {
      try (Socket client = server.accept()) {
        requests.incrementAndGet();
        Thread.sleep(REPLY_MILLIS);
        client.shutdownOutput();
        var _ = client.getInputStream().readAllBytes();
      } catch (IOException | InterruptedException _) {
        return;
      }
    }
  }
}
