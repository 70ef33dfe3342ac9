package org.peerlog.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class WarmUpTest {
  private static final int REPLY_MILLIS = 300;
  private static final int LIMIT_MILLIS = 1500;
  private static final int CLIENTS_IN_A_WAVE = 8;

  private final AtomicInteger connections = new AtomicInteger();

  /** It counts connections and not time, so a busy machine can't make it fail. */
  @Test
  void aSlowRehearsalStopsAtItsLimit() throws IOException {
    try (var server = new ServerSocket(0, CLIENTS_IN_A_WAVE, InetAddress.getLoopbackAddress())) {
      Thread.ofPlatform().daemon().start(() -> replySlowly(server));
      WarmUp.run(server.getLocalPort(), Duration.ofMillis(LIMIT_MILLIS));
    }

    assertThat(connections).hasValueBetween(1, CLIENTS_IN_A_WAVE * LIMIT_MILLIS / REPLY_MILLIS);
  }

  private void replySlowly(ServerSocket server) {
    try {
      while (true) {
        Socket client = server.accept();
        connections.incrementAndGet();
        Thread.ofVirtual().start(() -> replySlowly(client));
      }
    } catch (IOException _) {
      // The test is over.
    }
  }

  private static void replySlowly(Socket client) {
    try (client) {
      Thread.sleep(REPLY_MILLIS);
      client.shutdownOutput();
      var _ = client.getInputStream().readAllBytes();
    } catch (IOException | InterruptedException _) {
      // The rehearsal has hung up.
    }
  }
}
